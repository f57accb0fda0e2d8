import contextlib
import shutil
import subprocess
import sys
from pathlib import Path

from benchmarks.quality.runs import Evaluation
from benchmarks.quality.scoring import TaskResult
from benchmarks.quality.targets import Target
from benchmarks.time_to_target.records import MemberRecord, SiteRecord, read_records
from benchmarks.time_to_target.scoring import find_target_version
from benchmarks.time_to_target.timing import Timing, is_eligible
from mtfed.protocol.base import format_json
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.load_generator.records import Event
from mtfed.simulation.ports import HOST, reserve_ports


def create_curve(scores):
    return [
        Evaluation(version=version, tasks={"task": TaskResult(score=score, risk_ratio=None)})
        for version, score in enumerate(scores, start=1)
    ]


def test_target_version_needs_ten_confirming_versions():
    target = Target(scores={"task": 0.8})
    scores = [0.7, 0.8, 0.79] + 10 * [0.8]
    assert find_target_version(create_curve(scores), target) is None
    assert find_target_version(create_curve([*scores, 0.8, 0.7]), target) == 4


def test_only_a_crash_makes_a_site_ineligible():
    events = [
        Event(site_id="a", step=Failpoint.SITE_ASSIGNED, round_number=number, time=0) for number in (2, 5)
    ]
    site = MemberRecord(name="a", events=events, crashes=events[:1], cpu_samples=[], peak_resident_bytes=0)
    assert [number for number in range(1, 8) if is_eligible(site, number)] == [1, 5, 6, 7]


def test_machines_crash_as_planned_and_score_every_version(tmp_path):
    target_path = tmp_path / "target.json"
    target_path.write_bytes(format_json(Target(scores={"length_of_stay": 0.1})))
    with contextlib.ExitStack() as stack:
        replicas = ",".join(f"{HOST}:{stack.enter_context(reserve_ports())}" for _ in range(3))
        options = ["--replicas", replicas, "--site-count", 3, "--subject-count", 900, "--encoder", "small"]
        options += ["--round-count", 3, "--crash-round-count", 1, "--leader-crash-round", 2]
        options += ["--restart-seconds", 0, "--variant", "default", "--target", target_path]
        options += ["--first-index", 0, "--index-count", 6, "--output-directory", tmp_path / "run"]
        command = [sys.executable, "-m", "benchmarks.time_to_target", "launch", *map(str, options)]
        subprocess.run(command, cwd=Path(__file__).parents[2], check=True)
    directory = tmp_path / "run" / "0" / "results"
    sites = [site.member for site in read_records(directory, "site-*.json", SiteRecord)]
    assert [crash.round_number for site in sites for crash in site.crashes] == [1]
    replicas = read_records(directory, "replica-*.json", MemberRecord)
    assert [crash.round_number for replica in replicas for crash in replica.crashes] == [2]
    commit_seconds = Timing(directory).compute_commit_seconds()
    assert 0 < commit_seconds[1] < commit_seconds[2] < commit_seconds[3]
    (curve,) = read_records(directory, "scores-*.json", list[Evaluation])
    assert [evaluation.version for evaluation in curve] == [1, 2, 3]
    assert curve[0].tasks != curve[2].tasks
    report = (tmp_path / "run" / "0.log").read_text()
    assert "not reached" in report and "Computing" in report


def test_a_federation_in_one_process_prints_each_versions_margins(small_cohort, tmp_path):
    target_path, directory = tmp_path / "target.json", shutil.copytree(small_cohort, tmp_path / "cohort")
    target_path.write_bytes(format_json(Target(scores={"length_of_stay": -1.0})))
    options = ["--target", target_path, "--encoder", "small", "--round-count", 3, "--first-scored-version", 2]
    command = [sys.executable, "-m", "benchmarks.time_to_target", "rounds", directory, "--process-count", 2]
    output = subprocess.check_output([*map(str, command + options)], cwd=Path(__file__).parents[2], text=True)
    assert output.count("1 of 1") == 2
