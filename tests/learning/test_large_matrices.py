"""The large matrices of "40m" are used: a small version of the benchmarks `40m-reset` and `40m-frozen`."""

import functools
from statistics import fmean

from benchmarks.quality.federation import BenchmarkFederation, Run
from mtfed.model.encoders.architectures import WideEncoder
from mtfed.model.encoders.factories import BUILTIN_FACTORIES
from mtfed.protocol.definition import DEFINITION_VERSION
from mtfed.simulation.synthetic import synthesize_cohort

LARGE_MATRICES = WideEncoder.adapted_names


def train_federation(cohort_directory, **options):
    federation = BenchmarkFederation(Run(encoder="40m", **options), cohort_directory)
    assert federation.open_round().code.subspace.shapes.keys() >= set(LARGE_MATRICES)
    for _ in range(6):
        federation.run_round()
    return federation


def compute_mean_score(federation):
    results = federation.cohort.measure_outputs(federation.compute_test_outputs())
    return fmean(result.score for result in results.values())


def test_the_wide_encoder_is_worse_with_its_large_matrices_reset_or_frozen(tmp_path, monkeypatch):
    factory = functools.partial(WideEncoder, gate_count=4096)
    monkeypatch.setitem(BUILTIN_FACTORIES, ("40m", DEFINITION_VERSION), factory)
    synthesize_cohort(tmp_path, variant="nonlinear", site_count=4, subject_count=8000)
    federation = train_federation(tmp_path, reset_tensors=LARGE_MATRICES)
    trained_score = fmean(federation.cohort.score_model(federation.model).values())
    assert trained_score - compute_mean_score(federation) >= 0.02
    assert (
        trained_score - compute_mean_score(train_federation(tmp_path, frozen_tensors=LARGE_MATRICES)) >= 0.02
    )
