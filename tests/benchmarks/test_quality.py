import dataclasses
import re
import shutil
from statistics import fmean

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.quality.central import CentralSettings
from benchmarks.quality.cohort import load_cohort
from benchmarks.quality.fedavg import FedAvg
from benchmarks.quality.federation import BenchmarkFederation, Fault, Run, override_settings
from benchmarks.quality.gaps import compute_gap_errors, write_outputs, write_reference_rows
from benchmarks.quality.jobs import plan_jobs
from benchmarks.quality.report import format_report
from benchmarks.quality.results import compute_drawdowns, read_groups
from benchmarks.quality.runs import Evaluation, read_curve, record_run
from benchmarks.quality.scoring import TaskResult
from benchmarks.quality.suite import (
    SUITE_PATH,
    CohortName,
    Experiment,
    get_target_cohort,
    prepare_cohort,
    read_suite,
)
from benchmarks.quality.targets import Target
from benchmarks.quality.variations import DataVariation, vary_cohort
from benchmarks.quality.workers import create_payloads
from mtfed.protocol.base import decode
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.rounds import Update

RARE_TASK = "pulmonary_embolism"


@pytest.fixture(scope="module")
def cohort_directory(small_cohort, tmp_path_factory):
    return shutil.copytree(small_cohort, tmp_path_factory.mktemp("quality") / "default10-0")


def create_curve(*scores):
    return [
        Evaluation(version=version, rate=1, tasks={"mortality": TaskResult(score=score, risk_ratio=1)})
        for version, score in enumerate(scores, 1)
    ]


@pytest.mark.parametrize("fedavg", [None, FedAvg()])
def test_each_method_learns(fedavg, cohort_directory, tmp_path):
    record_run(Run(round_count=4, fedavg=fedavg), cohort_directory, tmp_path / "curve")
    results = read_curve(tmp_path / "curve")[-1].tasks
    assert fmean(results[task].score for task in ("mortality", "sepsis", "kidney_injury")) > 0.65


def test_checkpoints_and_workers_change_no_result(cohort_directory, tmp_path):
    first, second, path = tmp_path / "first", tmp_path / "second", tmp_path / "curve"
    record_run(Run(round_count=1), cohort_directory, path, final_checkpoint=first)
    run = Run(round_count=3, absent_task=RARE_TASK, absent_fraction=0.1, shuffles_affinity=True)
    record_run(run, cohort_directory, path, initial_checkpoint=first)
    expected = read_curve(path)
    record_run(
        replace(run, round_count=1), cohort_directory, path, initial_checkpoint=first, final_checkpoint=second
    )
    record_run(
        replace(run, round_count=2, process_count=2), cohort_directory, path, initial_checkpoint=second
    )
    assert read_curve(path) == expected[1:]


def test_a_scaling_fault_changes_the_payload_of_one_site(cohort_directory):
    flags = []
    for fault in (None, Fault(task=RARE_TASK, site="largest", delta_factor=1000)):
        federation = BenchmarkFederation(Run(fault=fault), cohort_directory)
        plan = federation.open_round()
        payloads = federation.create_payloads(plan, plan.members).values()  # Their masks are random.
        flags.append(sum(decode(payload, Update).is_scaled_down for payload in payloads))
    assert flags == [0, 1]


def test_variations_reduce_labels_and_shift_the_test_set(cohort_directory):
    def count_labels(**keywords):
        sites = vary_cohort(cohort, DataVariation(**keywords)).sites.values()
        return sum(site.training.get_label_counts().get("mortality", 0) for site in sites)

    cohort = load_cohort(cohort_directory)
    assert count_labels(is_halved=True) == pytest.approx(count_labels() / 2, rel=0.05)
    assert count_labels(scarce_task="mortality") == 100
    original = cohort.test.features[np.arange(50)]
    shifted = vary_cohort(cohort, DataVariation(is_shifted=True)).test.features[:50]
    np.testing.assert_array_equal(shifted[:, [1, 3]], original[:, [1, 0]])


def test_a_finished_run_is_reported_and_not_planned_again(cohort_directory, tmp_path):
    parent = Experiment(name="before", cohorts=(cohort_directory.name,), round_count=1)
    child = replace(parent, name="after", parent="before", reference="before", tables=("robustness",))
    suite = {"before": parent, "after": child}
    directories = {"cohorts_directory": cohort_directory.parent, "output_directory": tmp_path}
    for job in plan_jobs(suite, ["after"], **directories).values():
        job.function()
    assert not plan_jobs(suite, ["after"], **directories)
    assert "| after | default, 10 sites | before | 1 |" in format_report(read_groups(suite, tmp_path))


def test_the_suite_names_only_settings_and_references_that_exist(cohort_directory):
    settings, suite = load_cohort(cohort_directory).settings, read_suite(SUITE_PATH)
    for experiment in suite.values():
        assert (override_settings(settings, experiment.settings) != settings) == bool(experiment.settings)
        assert experiment.reference in (None, *suite)
        assert all(map(CohortName.parse, experiment.cohorts))


def test_a_version_reaches_the_target_only_if_all_later_versions_do():
    target = Target(scores={"mortality": 0.8})
    assert target.find_first_version(create_curve(0.81, 0.79, 0.8, 0.82)) == 3
    assert target.find_first_version(create_curve(0.81, 0.79)) is None
    assert Target(scores={"sepsis": 0.5}).find_first_version(create_curve(0.9)) is None


def test_a_drawdown_is_relative_to_the_best_earlier_score():
    drawdowns = compute_drawdowns(create_curve(0.5, 0.75, 0.625, 0.875))
    assert [scores["mortality"] for scores in drawdowns.values()] == [0, 0, -0.125, 0]


def test_workers_keep_the_baselines_of_the_sites(cohort_directory):
    federations = [BenchmarkFederation(Run(process_count=count), cohort_directory) for count in (1, 2)]
    for federation in federations:
        plan = federation.open_round()
        create_payloads(federation, plan, federation.list_present_sites(plan))
    assert all(federations[0].baselines.values()) and federations[1].baselines == federations[0].baselines


def test_other_sites_are_absent_in_each_round(cohort_directory):
    federation = BenchmarkFederation(Run(absent_fraction=0.2), cohort_directory)
    plans = [federation.open_round() for _ in range(5)]
    absences = {frozenset(plan.members.keys() - federation.list_present_sites(plan)) for plan in plans}
    assert len(absences) > 3 and max(map(len, absences)) == 2


def test_versions_are_scored_from_the_first_scored_version(cohort_directory, tmp_path):
    record_run(Run(round_count=3, first_scored_version=2), cohort_directory, tmp_path / "curve")
    assert [evaluation.version for evaluation in read_curve(tmp_path / "curve")] == [2, 3]


def test_a_natural_cohort_has_its_own_target_and_is_never_synthesized(tmp_path):
    assert CohortName.parse("natural-120") == CohortName("natural", 120, None)
    assert [get_target_cohort(name) for name in ("tiny-180", "p19h-120")] == ["tiny-180", "p19h-6"]
    with pytest.raises(ConfigurationError, match="must already exist"):
        prepare_cohort(tmp_path / "natural-12", tmp_path)


def test_the_standard_error_of_a_gap_is_paired_and_counts_subjects(cohort_directory, tmp_path):
    cohort, generator = load_cohort(cohort_directory), np.random.default_rng(0)
    labels = np.float32(np.arange(150) < 20)
    outputs, noise = (
        np.float32(labels + generator.normal(size=150)),
        generator.standard_normal(150, np.float32),
    )

    def compute_errors(noise_scale, rows_per_subject):
        rows = np.arange(150).repeat(rows_per_subject)
        test = dataclasses.replace(
            cohort.test.select_rows(rows), labels={"mortality": labels[rows]}, subject_ids=rows
        )
        write_reference_rows(
            tmp_path / "target", dataclasses.replace(cohort, test=test), {"mortality": outputs[rows]}
        )
        write_outputs(tmp_path / "curve", {"mortality": (outputs + noise_scale * noise)[rows]})
        return compute_gap_errors(tmp_path / "curve", tmp_path / "target")

    assert compute_errors(0, 1) == {"mortality": 0}
    assert 0.02 < compute_errors(1, 1)["mortality"] == pytest.approx(compute_errors(1, 4)["mortality"])
    assert compute_errors(1, 5) == {}


def test_a_frozen_tensor_stays_and_a_reset_tensor_changes_only_the_scored_outputs(cohort_directory):
    run = Run(frozen_tensors=("gated_expansion",), reset_tensors=("gated_projection",))
    federation = BenchmarkFederation(run, cohort_directory)
    for _ in range(3):
        federation.run_round()
    changes = np.abs(federation.model.encoder - federation.cohort.initial_model.encoder)
    changes = {
        tensor.name: changes[part].max() for tensor, part in federation.definition.layout.iterate_slices()
    }
    assert changes["gated_expansion"] < 1e-6 < 1e-3 < changes["gated_projection"]
    outputs = federation.cohort.compute_outputs(federation.model)["mortality"]
    assert not np.allclose(federation.compute_test_outputs()["mortality"], outputs, atol=0.01)


def test_the_report_has_the_standard_errors_of_a_run_with_a_target(cohort_directory, tmp_path, monkeypatch):
    monkeypatch.setattr(
        "benchmarks.quality.tuning._derive_initial_settings", lambda _: CentralSettings(step_count=3)
    )
    monkeypatch.setattr("benchmarks.quality.report.TARGET_VERSION", 1)
    monkeypatch.setattr("mtfed.model.comparison.confidence_intervals.RESAMPLE_COUNT", 20)
    tables = ("split", "speed", "stability")
    suite = {"run": Experiment(name="run", cohorts=(cohort_directory.name,), round_count=2, tables=tables)}
    jobs = plan_jobs(suite, ["run"], cohorts_directory=cohort_directory.parent, output_directory=tmp_path)
    for job in jobs.values():
        job.function()
    report = format_report(read_groups(suite, tmp_path))
    assert report.count("| run | default, 10 sites |") == len(tables)
    assert re.search(r" to \d+\.\d\d \| 0\.\d{3} \(", report)
