import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.learning.affinity import select_lending_tasks, update_affinity
from mtfed.learning.directive import get_state
from mtfed.learning.heads import WARMUP_ROUND_COUNT
from mtfed.learning.state import LearnerState
from mtfed.protocol.configuration import FederationConfiguration, format_toml, read_toml
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.settings import Settings
from tests.aggregation.directives import replace_directive
from tests.aggregation.federation import TASKS, Federation


def create_heads(**cosines):
    """Return heads whose weights have these cosines with the first axis. The bias must not count."""
    return {task: np.float32([3 * cosine, 3 * np.sqrt(1 - cosine**2), 9]) for task, cosine in cosines.items()}


def converge_affinity(plan, heads):
    for _ in range(300):
        plan = replace_directive(plan, state=LearnerState(affinity=update_affinity(plan, heads)))
    return get_state(plan).affinity


def declare_relation(value):
    return Settings(tasks=TASKS | {"rare": TaskSettings(type="binary", related={"common": value})})


def test_affinity_converges_to_the_cosine_of_the_heads():
    heads = create_heads(a=1, b=0.7, negative=-0.5)
    tasks = dict.fromkeys(["a", "b", "negative", "untrained"], TASKS["common"])
    plan = Federation(Settings(tasks=tasks)).plan_round()
    affinity = converge_affinity(replace(plan, total_label_counts=dict.fromkeys(tasks, 10**6)), heads)
    assert affinity["a"] == pytest.approx({"a": 1, "b": 0.7, "negative": -0.5, "untrained": 0}, abs=1e-3)
    assert all(
        value == affinity[other][task] for task, row in affinity.items() for other, value in row.items()
    )


def test_a_correlation_from_few_labels_selects_no_lender():
    plan = Federation().plan_round()
    counts = plan.total_label_counts | {"rare": 20, "common": 10_000}
    heads = create_heads(rare=1, common=0.7)
    affinity = converge_affinity(replace(plan, total_label_counts=counts), heads)
    assert affinity["rare"]["common"] > 0
    assert select_lending_tasks("rare", affinity, counts) == ()


def test_affinity_is_unchanged_while_one_head_of_a_pair_is_stale():
    affinity = {"a": {"a": 1.0, "b": 0.4}, "b": {"a": 0.4, "b": 1.0}}
    plan = Federation(Settings(tasks=dict.fromkeys(affinity, TASKS["common"]))).plan_round()
    plan = replace_directive(plan, state=LearnerState(affinity=affinity))
    assert update_affinity(plan, create_heads(a=1)) == affinity


def test_lenders_are_related_with_either_sign_and_have_over_half_the_labels():
    affinity = {"scarce": {"scarce": 1, "related": 0.8, "negative": -0.6, "unrelated": 0.1, "small": 0.9}}
    counts = {"scarce": 300, "related": 9000, "negative": 9000, "unrelated": 9000, "small": 150}
    assert select_lending_tasks("scarce", affinity, counts) == ("negative", "related")


def test_two_related_tasks_of_one_size_lend_each_other_strength():
    affinity = {"a": {"a": 1, "b": 0.9}, "b": {"a": 0.9, "b": 1}}
    lenders = [select_lending_tasks(task, affinity, {"a": 300, "b": 300}) for task in affinity]
    assert lenders == [("b",), ("a",)]


def test_a_declared_relation_is_the_first_affinity_and_lends_once_the_lender_is_fitted():
    federation = Federation(declare_relation(-0.8))
    assert get_state(federation.plan_round()).affinity == {
        "common": {"common": 1, "rare": -0.8},
        "rare": {"common": -0.8, "rare": 1},
    }
    for _ in range(WARMUP_ROUND_COUNT + 2):
        heads = federation.commit_round().manifest.heads
    assert (heads["rare"].lending_tasks, heads["common"].lending_tasks) == (("common",), ())


def test_a_relation_can_be_declared_changed_and_withdrawn_in_a_running_federation():
    federation = Federation()
    for value in (0.8, -0.5, None):
        federation.commit_round()
        federation.settings = declare_relation(value) if value else Settings(tasks=TASKS)
        assert get_state(federation.plan_round()).affinity["common"]["rare"] == (value or 0)


@pytest.mark.parametrize(("label_count", "expected"), [(1, 0.8), (10**6, -0.2)])
def test_measurements_override_a_declaration_only_with_many_labels(label_count, expected):
    plan = Federation(declare_relation(0.8), {"a": {"common": 10**6, "rare": label_count}}).plan_round()
    affinity = converge_affinity(plan, create_heads(rare=1, common=-0.2))
    assert affinity["rare"]["common"] == pytest.approx(expected, abs=0.02)


@pytest.mark.parametrize("other", ["comon", "rare"])
def test_a_relation_to_an_unknown_task_or_to_the_task_itself_is_refused(other, tmp_path):
    document = {
        "name": "test",
        "features": "features.csv",
        "tasks": {"common": {"type": "binary"}, "rare": {"type": "binary", "related": {other: 0.5}}},
    }
    (tmp_path / "federation.toml").write_bytes(format_toml(document))
    with pytest.raises(ConfigurationError, match=f"tasks.rare.related.*{other}"):
        read_toml(tmp_path / "federation.toml", FederationConfiguration)
