"""`InProcessFederation` leaves out the tasks that a running site leaves out."""

import pytest

from mtfed.protocol.settings import Settings
from mtfed.simulation.in_process import InProcessFederation
from mtfed.site.configuration import Policy
from tests.model.training_setup import TASKS, create_site_dataset, define_federation


@pytest.mark.parametrize("initial_tasks", [TASKS, {"level": TASKS["level"]}], ids=["at the start", "added"])
def test_a_site_trains_no_misscaled_forbidden_or_too_small_task(tmp_path, initial_tasks):
    datasets = {site_id: create_site_dataset(200) for site_id in ("correct", "hours", "forbidden")}
    datasets["hours"].training.labels["days"][:] *= 24
    datasets["too-small"] = create_site_dataset(10)
    federation = InProcessFederation(
        *define_federation(tmp_path), settings=Settings(tasks=initial_tasks), datasets=datasets
    )
    federation.set_dataset("forbidden", datasets["forbidden"], Policy(allowed_tasks=("level",)))
    federation.apply_settings(Settings(tasks=TASKS))
    updates = federation.run_round().updates
    assert [update.receipt.site_id for update in updates if "days" in update.receipt.summary.tasks] == [
        "correct"
    ]
    assert {"hours", "forbidden"} < {update.receipt.site_id for update in updates}
