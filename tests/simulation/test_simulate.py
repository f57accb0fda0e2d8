"""`mtfed simulate` and `mtfed demo`, as commands."""

import json
import os
import shutil
import signal
import subprocess
import sys

import psutil
import pytest

from mtfed.model.inference.export import load_export
from mtfed.simulation.history.events import Start, read_history
from mtfed.simulation.runner import run_simulation
from mtfed.simulation.scenario import Scenario
from tests.admin.federation import write_federation
from tests.site.federation import write_dataset
from tests.support.system import is_alive

COMMAND = [sys.executable, "-m", "mtfed"]
# An installation without etcd, which may be beside this interpreter or on PATH.
COMMAND_WITHOUT_ETCD = [
    sys.executable,
    "-c",
    "import shutil; shutil.which = lambda *_, **__: None; from mtfed.cli.main import main; main()",
]


def run_command(command, *arguments):
    environment = {name: value for name, value in os.environ.items() if name != "MTFED_ETCD"}
    environment["HTTPS_PROXY"] = "http://proxy.invalid:3128"  # The simulation must not use it.
    return subprocess.run(
        [*command, *arguments], capture_output=True, text=True, env=environment, check=False
    )


def write_scenario(directory, cohort, text, *, sites_directory=None):
    path = directory / "scenario.toml"
    path.write_text(
        f"federation = '{cohort}/federation.toml'\n{text}\n[data]\n"
        f"sites_directory = '{sites_directory or cohort / 'sites'}'\ntest_directory = '{cohort}/test'\n",
        encoding="utf-8",
    )
    return path


def read_report(directory):
    return json.loads((directory / "report.json").read_text(encoding="utf-8"))


def test_the_demo_kills_the_leader_and_three_rare_task_sites(tmp_path):
    result = run_command(COMMAND, "demo", "--sites", "12", "--rounds", "3", "--output-directory", tmp_path)
    assert result.returncode == 0, result.stderr
    report = read_report(tmp_path)
    assert (report["site_process_count"], report["replica_count"]) == (12, 3)
    assert (report["committed_version_count"], report["violations"]) == (3, [])
    assert [fault["step"] for fault in report["faults"]] == ["seal.written"] + ["site.trained"] * 3
    assert "pulmonary_embolism" in report["rounds"][1]["stale_tasks"]
    assert all("auroc" in task or "r2" in task for task in report["tasks"].values())
    assert all(task in result.stdout for task in report["tasks"])
    assert load_export(tmp_path / "model").manifest.version == 3
    assert isinstance(next(read_history(tmp_path / "history.jsonl")), Start)


def test_without_etcd_the_demo_uses_the_embedded_default_and_says_so(tmp_path):
    arguments = ["demo", "--sites", "2", "--rounds", "1", "--output-directory", tmp_path]
    result = run_command(COMMAND_WITHOUT_ETCD, *arguments)
    assert result.returncode == 0, result.stderr
    assert "embedded default" in result.stdout
    assert "no round had a quorum of sites for" in result.stderr
    assert read_report(tmp_path)["metadata_store"] == "sqlite"

    result = run_command(COMMAND_WITHOUT_ETCD, *arguments, "--replicas", "3")
    assert (result.returncode, "etcd was not found" in result.stderr) == (1, True)
    assert read_report(tmp_path)["committed_version_count"] == 1


def test_links_training_times_and_site_names_apply(small_cohort, tmp_path):
    sites_directory = tmp_path / "sites"
    for index, name in enumerate(["乌盐 [一] 院", "<b>St. Mary"]):
        shutil.copytree(small_cohort / "sites" / f"site-00{index}", sites_directory / name)
    text = """
        replica_count = 1
        round_count = 2
        [[sites]]
        name = "slow"
        names = ["乌盐 [一] 院"]
        uplink_kilobits_per_second = 500
        training_seconds = 1
    """
    path = write_scenario(tmp_path, small_cohort, text, sites_directory=sites_directory)
    result = run_command(COMMAND, "simulate", path, "--output-directory", tmp_path)
    assert result.returncode == 0, result.stderr
    report = read_report(tmp_path)
    site = report["sites"]["乌盐 [一] 院"]
    assert (site["site_class"], site["included_round_count"], report["inclusion_fraction"]) == ("slow", 2, 1)
    assert min(site["uploaded_bytes"][1:] + site["downloaded_bytes"][1:]) > 3000
    assert min(summary["open_to_commit_seconds"] for summary in report["rounds"]) > 1
    assert report["sync_seconds"]["sample_count"] == 4


def simulate_with_three_small_sites(tmp_path, *, large_site_count, has_default_policy=False):
    for index, subject_count in enumerate([300] * large_site_count + [10, 10, 10]):
        tasks = ["mortality"] if subject_count > 10 else ["mortality", "sepsis"]
        write_dataset(tmp_path / "sites" / f"site-{index}", tasks=tasks, subject_count=subject_count)
    write_dataset(tmp_path / "test")
    write_federation(tmp_path)
    # The round outlasts the interval at which the simulator looks for failing sites.
    text = "replica_count = 1\nround_count = 1\nsites = [{ training_seconds = 6 }]"
    if not has_default_policy:
        text += "\npolicy.class_minimum_scope = 'site'"  # Otherwise the small sites train under masks.
    path = write_scenario(tmp_path, tmp_path, text)
    return run_command(COMMAND, "simulate", path, "--output-directory", tmp_path / "output")


def test_a_masked_run_with_two_members_ends_with_its_cause(tmp_path):
    result = simulate_with_three_small_sites(tmp_path, large_site_count=2)
    assert (result.returncode, "key holders of a masked round is 3" in result.stderr) == (1, True)


def test_sites_with_few_subjects_train_under_the_default_policy(tmp_path):
    result = simulate_with_three_small_sites(tmp_path, large_site_count=2, has_default_policy=True)
    assert result.returncode == 0, result.stderr
    assert read_report(tmp_path / "output")["acknowledged_update_count"] == 5


def test_sites_with_too_few_subjects_do_not_stop_the_others(tmp_path):
    result = simulate_with_three_small_sites(tmp_path, large_site_count=3)
    assert result.returncode == 0, result.stderr
    report = read_report(tmp_path / "output")
    assert report["acknowledged_update_count"] == 3
    advice = report["tasks"]["sepsis"]["advice"]
    assert advice in result.stderr and "minimum_subject_count" in advice and "quorum" not in advice


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("settings.encoder_quorum = 4", "3 sites have enough labels"),
        ("settings.training.learning_rate = 1e30", "declined round 1, the first with training_error"),
        ("faults = [{ kind = 'kill', sites = ['site-7'] }]", "names the site 'site-7'"),
        ("faults = [{ kind = 'kill', replicas = 'follower' }]", "needs more than 1 replicas"),
    ],
)
def test_a_run_that_cannot_progress_ends_with_its_cause(text, expected_message, small_cohort, tmp_path):
    path = write_scenario(tmp_path, small_cohort, f"replica_count = 1\nsite_count = 3\n{text}")
    result = run_command(COMMAND, "simulate", path, "--output-directory", tmp_path)
    assert result.returncode == 1
    assert expected_message in result.stderr


def test_a_fault_that_does_not_fire_fails_the_run(small_cohort, tmp_path):
    text = """
        replica_count = 1
        site_count = 2
        round_count = 1
        round_seconds = 600
        faults = [{ kind = "kill", replicas = "leader", round = 1, at_seconds = 9999 }]
    """
    path = write_scenario(tmp_path, small_cohort, text)
    result = run_command(COMMAND, "simulate", path, "--output-directory", tmp_path)
    assert (result.returncode, "did not fire" in result.stderr) == (1, True)
    assert len(read_report(tmp_path)["unfired_faults"]) == 1


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGINT])
def test_every_process_dies_with_the_simulator(signal_number, small_cohort, tmp_path):
    text = """
        replica_count = 3
        site_count = 2
        round_count = 100_000
        sites = [{ round_trip_milliseconds = 1 }]
        faults = [{ kind = "pause", replicas = "follower", round = 2, duration_seconds = inf }]
    """
    arguments = ["simulate", write_scenario(tmp_path, small_cohort, text), "--output-directory", tmp_path]
    with subprocess.Popen(
        [*COMMAND, *arguments],
        stderr=subprocess.PIPE,
        text=True,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),  # A background job ignores it.
    ) as simulator:
        assert any("pause replica" in line for line in simulator.stderr)
        descendants = psutil.Process(simulator.pid).children(recursive=True)
        assert sum(process.name() == "etcd" for process in descendants) == 3
        simulator.send_signal(signal_number)
        assert "Traceback" not in simulator.stderr.read()
    while descendants:
        descendants = [
            process for process in psutil.wait_procs(descendants, timeout=0.1)[1] if is_alive(process)
        ]


async def test_sites_that_share_their_models_train_the_same_versions(tmp_path):
    model_hashes = []
    for shares_models in (False, True):
        scenario = Scenario(site_count=3, replica_count=1, round_count=3, shares_models=shares_models)
        await run_simulation(scenario, directory := tmp_path / str(shares_models))
        paths = sorted(directory.glob("run/sites/*/state/models/snapshot/3-*"))
        model_hashes.append({path.name for path in paths})
        assert len({path.stat().st_ino for path in paths}) == (1 if shares_models else 3)
    assert model_hashes[0] == model_hashes[1]
