"""The learner's state of release 0.5.0 resumes from every version of two cycles."""

import io
import os
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

from mtfed.admin import invariants
from mtfed.codec import parse_model
from mtfed.learning.state import read_state
from mtfed.protocol.base import decode
from mtfed.protocol.learning import CycleReason
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.settings import Settings
from tests.aggregation.federation import LAYOUT, SITE_IDS, TASKS
from tests.aggregation.test_schedule import ValidatingFederation

RELEASE_0_5_0_COMMIT = "811df008"
PROGRAM = """
from pathlib import Path
from mtfed.codec import serialize_model
from mtfed.protocol.base import encode
from mtfed.protocol.settings import Settings
from tests.aggregation.federation import SITE_IDS, TASKS
from tests.aggregation.test_schedule import ValidatingFederation

for name, round_count in (("plain", 68), ("outage", 32), ("removal", 32)):
    federation, versions = ValidatingFederation(), []
    for index in range(round_count):
        federation.retraining_count = int(index >= 32)
        if name == "removal" and index == 3:
            federation.settings = Settings(tasks={"common": TASKS["common"]})
        federation.run_rounds(1, site_ids=SITE_IDS[3 * (name == "outage" and index >= 3) :])
        versions.append((encode(federation.manifest), serialize_model(federation.model)))
    Path(name).write_bytes(encode(versions))
"""


@pytest.fixture(scope="module")
def restore_federations(tmp_path_factory):
    directory, command = tmp_path_factory.mktemp("released"), ["git", "archive", RELEASE_0_5_0_COMMIT]
    archive = subprocess.check_output([*command, "src", "tests"], cwd=Path(__file__).parents[2])
    with tarfile.open(fileobj=io.BytesIO(archive)) as source:
        source.extractall(directory, filter="data")
    environment = os.environ | {"PYTHONPATH": str(directory / "src")}
    subprocess.run([sys.executable, "-c", PROGRAM], cwd=directory, env=environment, check=True)

    def restore_federations(name):
        for manifest, model in decode((directory / name).read_bytes(), list[tuple[bytes, bytes]]):
            federation = ValidatingFederation()
            federation.manifest, federation.model = decode(manifest, Manifest), parse_model(LAYOUT, model)
            assert federation.manifest.learning_state["format_version"] == 1
            federation.retraining_count = read_state(federation.manifest).cycle.retraining_count
            yield federation

    return restore_federations


def test_a_cycle_continues_from_each_phase_and_ends_without_a_mark_or_another_cycle(restore_federations):
    phases = set()
    for federation in restore_federations("plain"):
        state = read_state(federation.manifest)
        phases.add((state.cycle.phase, state.cycle.reason))
        assert not list(invariants.check_round_heads(federation.manifest))
        if state.cycle.phase != "training" or federation.manifest.version % 8 == 1:
            assert federation.run_rounds(1) == [] and not federation.manifest.marked_tasks
            assert federation.finish_cycle() == []
            assert {head.state for head in federation.manifest.heads.values()} == {"converged"}
    assert len(phases) == 8


def test_outdated_heads_and_unfitted_sites_are_kept(restore_federations):
    *_, federation = restore_federations("outage")
    federation.run_rounds(1)
    mismatches = {task: head.mismatches for task, head in federation.manifest.heads.items()}
    assert mismatches == {"common": ("sites",), "rare": ("encoder",)}
    assert federation.finish_cycle() == [CycleReason.RETURN] and not federation.manifest.marked_tasks


def test_the_head_of_a_task_that_was_removed_in_its_cycle_returns_stale(restore_federations):
    *_, federation = restore_federations("removal")
    federation.settings = Settings(tasks=TASKS)
    assert federation.run_rounds(2, site_ids=SITE_IDS) == [CycleReason.NEW_TASK]
    assert federation.manifest.marked_tasks == ("rare",)
