"""Open bugs in the weights and the noise of the encoder's sum."""

import dataclasses

import pytest

from mtfed.aggregation.planning import create_assignment
from mtfed.protocol.learning import TrainingSettings
from mtfed.protocol.settings import Settings
from mtfed.site.configuration import Policy
from tests.learning.cohort import TASKS, Cohort, create_federation
from tests.masking.test_shared_protection import COMMON_TASK, create_mixed_federation

pytestmark = pytest.mark.usefixtures("single_threaded_torch")


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="a task with an untrained head adds to its site's weight"
)
def test_tasks_below_their_quorum_do_not_get_the_encoder_withheld(tmp_path):
    single_site_tasks = {f"days_{index}": TASKS["days"] for index in range(5)}
    site = Cohort(4000, seed=2).split_sites(1)["site-0"]
    training, validation = (
        dataclasses.replace(part, labels=part.labels | dict.fromkeys(single_site_tasks, part.labels["days"]))
        for part in (site.training, site.validation)
    )
    sites = Cohort(600, seed=1).split_sites(4)
    sites["large"] = dataclasses.replace(site, training=training, validation=validation)
    federation = create_federation(tmp_path, sites, tasks=COMMON_TASK | single_site_tasks, policy=Policy())
    manifests = [federation.run_round() for _ in range(4)]
    assert any(update.weight for update in manifests[-1].updates)


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="the plan assigns shares of the noise to sites that omit them"
)
def test_the_consent_of_other_sites_does_not_lower_the_noise_of_a_default_site(tmp_path):
    def compute_variance(other_policy):
        federation = create_mixed_federation(tmp_path, other_policy)
        federation.apply_settings(Settings(tasks=COMMON_TASK, training=TrainingSettings(encoder_noise=0)))
        directive = create_assignment(federation.open_round(), "site-0", seconds_remaining=0).directive
        return Policy().select_noise_variances(directive)["common"]

    expected = compute_variance(Policy(minimum_subject_count=0))
    assert compute_variance(Policy(allows_reduced_encoder_noise=True)) >= 0.99 * expected
