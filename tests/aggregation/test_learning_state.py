import pytest
from msgspec.structs import replace
from mtfed.aggregation.normalization import MAXIMUM_LOSS_SCALE, MINIMUM_LOSS_SCALE, compute_loss_scales

from mtfed.aggregation.planning import create_assignment
from mtfed.protocol.learning import LearningState, TaskReport
from tests.aggregation.federation import DEFINITION, RARE_SITE_IDS, SITE_IDS, Federation


def create_reports(common_norm, rare_norm):
    return {
        "common": dict.fromkeys(SITE_IDS, TaskReport(squared_gradient_norm=common_norm**2)),
        "rare": dict.fromkeys(RARE_SITE_IDS, TaskReport(squared_gradient_norm=rare_norm**2)),
    }


def test_loss_scales_equalize_gradient_norms_and_reach_the_sites():
    plan = Federation().plan_round()
    scales = compute_loss_scales(plan, create_reports(1.0, 4.0))
    assert scales["common"] == pytest.approx(4 * scales["rare"])
    assert scales["common"] == pytest.approx(4 ** plan.task_weights["rare"])
    unscaled, scaled = (
        create_assignment(DEFINITION, variant, SITE_IDS[0], seconds_remaining=1).directive.loss_weights
        for variant in (plan, replace(plan, learning_state=LearningState(loss_scales=scales)))
    )
    assert scaled == pytest.approx({task: unscaled[task] * scales[task] for task in scales})


def test_loss_scales_are_bounded():
    scales = compute_loss_scales(Federation().plan_round(), create_reports(1e-12, 1e12))
    assert scales == {"common": MAXIMUM_LOSS_SCALE, "rare": MINIMUM_LOSS_SCALE}


def test_one_reported_gradient_norm_has_bounded_effect():
    plan, reports = Federation().plan_round(), create_reports(1.0, 1.0)
    reports["rare"][RARE_SITE_IDS[0]] = TaskReport(squared_gradient_norm=1e30)
    assert 0.6 < compute_loss_scales(plan, reports)["rare"] < 1


def test_a_task_without_a_positive_report_keeps_its_loss_scale():
    plan = replace(Federation().plan_round(), learning_state=LearningState(loss_scales={"rare": 2.0}))
    assert compute_loss_scales(plan, create_reports(1.0, 0.0)) == {"common": 1.0, "rare": 2.0}
    assert compute_loss_scales(plan, {}) == {"common": 1.0, "rare": 2.0}
