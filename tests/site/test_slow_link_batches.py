"""A large site on a slow link trains on smaller batches, but only if a round would wait for it."""

import numpy as np
import pytest

from mtfed.aggregation.planning import create_assignment
from mtfed.protocol.settings import Settings
from mtfed.simulation.in_process import InProcessFederation
from mtfed.site.configuration import Policy, SiteConfiguration
from mtfed.site.rounds.training import SiteTrainer, apply_policy
from tests.learning.cohort import TASKS, Cohort
from tests.model.training_setup import define_federation

pytestmark = pytest.mark.usefixtures("single_threaded_torch")


@pytest.mark.parametrize(
    ("pace", "subject_count", "is_limited"),
    [("continuous", 3000, True), ("continuous", 300, False), ("fixed", 3000, False)],
)
def test_a_slow_link_changes_only_a_large_sites_delta_at_continuous_pace(
    pace, subject_count, is_limited, tmp_path
):
    definition, model = define_federation(tmp_path)
    sites, settings = Cohort(subject_count, seed=1).split_sites(2), Settings(tasks=TASKS, pace=pace)
    plan = InProcessFederation(definition, model, settings=settings, datasets=sites).open_round()
    data = apply_policy(Policy(), sites["site-0"], TASKS, secret_seed=bytes(32))
    trainer = SiteTrainer(SiteConfiguration(data_directory=tmp_path), definition, data)
    assignment = create_assignment(plan, "site-0", seconds_remaining=100)

    full, result = (trainer.run_round(model, assignment, has_slow_link=value) for value in (False, True))

    assert (np.linalg.norm(result.coefficients) != np.linalg.norm(full.coefficients)) == is_limited
    assert np.corrcoef(result.coefficients, full.coefficients)[0, 1] > 0.5
    for task, terms in result.tasks.items():
        assert np.array_equal(terms["head"]["gradient"], full.tasks[task]["head"]["gradient"])
