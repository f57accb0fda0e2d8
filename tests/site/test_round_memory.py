"""A round retains no model. The garbage collector runs too rarely to free one."""

import dataclasses
import gc
import weakref

import pytest
from msgspec.structs import replace

from mtfed.updates.assignments import create_assignment
from tests.learning.cohort import TASKS, Cohort
from tests.masking.test_rounds import create_federation


@pytest.fixture
def federation(tmp_path):
    federation = create_federation(tmp_path, Cohort(4000, seed=1).split_sites(5))
    federation.run_round()
    gc.disable()
    yield federation
    gc.enable()


def run_round(federation, model, **options):
    assignment = create_assignment(federation.open_round(), "site-0", seconds_remaining=100)
    federation._trainers["site-0"].run_round(model, replace(assignment, target_seconds=1000), **options)


def copy_model(model):
    return dataclasses.replace(model, encoder=model.encoder.copy())


def test_a_round_with_an_early_upload_releases_its_base(federation):
    model, deltas = copy_model(federation.model), []
    reference = weakref.ref(model.encoder)
    run_round(federation, model, send_delta=deltas.append)
    del model
    assert len(deltas) == 1
    assert reference() is None


def test_an_anchor_is_released_before_the_next_one_is_read(federation):
    references, resident_counts = [], []

    def load_anchor(task):
        resident_counts.append(sum(reference() is not None for reference in references))
        model = copy_model(federation.model)
        references.append(weakref.ref(model.encoder))
        return {task: model}

    run_round(federation, federation.model, anchors=map(load_anchor, TASKS))
    assert resident_counts == [0] * len(TASKS)
