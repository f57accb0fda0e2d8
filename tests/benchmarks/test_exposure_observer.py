"""What the default protection leaves of a subject's membership. See docs/privacy.md."""

import itertools

import numpy as np
import pytest

from benchmarks.exposure.__main__ import SiteScores, add_scores, measure_aurocs
from benchmarks.exposure.observer import Observer
from benchmarks.exposure.probes import RARE_TASK, add_probes
from benchmarks.exposure.recording import record_cycles
from benchmarks.quality.cohort import load_cohort
from mtfed.simulation.in_process import InProcessFederation
from mtfed.simulation.synthetic import synthesize_cohort

TARGET_AUROC = 0.67
ROUND_COUNT = 5
"""The target is for a whole cycle with an absence, and these rounds have none."""


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="the default sums reveal who is among a rare task's positives"
)
@pytest.mark.timeout(1800)
def test_the_sums_hide_the_positives_of_a_rare_task(tmp_path):
    synthesize_cohort(tmp_path, site_count=24, seed=11, variant="hospital")
    cohort = load_cohort(tmp_path, seed=0)
    sites, design = add_probes(cohort, probe_count=0, seed=0)
    federation = InProcessFederation(
        cohort.definition, cohort.initial_model, settings=cohort.settings, datasets=sites
    )
    records = record_cycles(federation, design.probes, cycle_count=1, single_absence_age=9, process_count=1)
    rounds = list(itertools.islice(records, ROUND_COUNT))
    observer = Observer(cohort.definition, design, RARE_TASK, rounds)
    round_scores = [observer.score_round(index) for index in range(len(rounds))]
    site_scores = [
        SiteScores(
            add_scores(site_id, round_scores), np.flatnonzero(np.isin(observer.candidates, probe.targets))
        )
        for site_id, probe in design.probes.items()
        if probe.absence_count == 1
    ]
    assert measure_aurocs(site_scores)["combined"] <= TARGET_AUROC
