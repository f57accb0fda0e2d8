"""One patient is scored without a pause while the site and the federation change, all as real processes."""

import asyncio
import contextlib
import json
import shutil
import sys
from dataclasses import dataclass
from datetime import datetime, timedelta
from pathlib import Path

import numpy as np
import polars as pl
import pytest

import mtfed
from mtfed.protocol.errors import DataError, MtfedError
from mtfed.protocol.task_definitions.documents import hash_definition, read_definition
from mtfed.simulation.ports import HOST, reserve_ports
from mtfed.site.activity import read_activity
from mtfed.site.commands.served_model import get_export_directory
from mtfed.site.state import SiteState
from mtfed.storage.files import write_atomically
from tests.serving.servers import list_predictions, run_server
from tests.site.federation import wait_until
from tests.site.test_export import wait_for_retention
from tests.support.commands import invoke_command, invoke_successfully

STATE, OPTIONS = SiteState(Path("state")), ("--tag", "clinical", "--state-directory", "state")
FEATURES = "code,mean,std,unit\nHR,86,17,/min\nLACTATE,2.3,1.9,mmol/L\nCREATININE,1.3,1.2,mg/dL\n"
MIGRATED_FEATURES = "code,mean,std,unit\nHR,86,17,/min\nLACTATE,20.7,17.1,mg/dL\nCREATININE,115,106,umol/L\n"
MAPPING = "local_code,unit,code,factor\nPULSE,,HR,\n"
MIGRATED_MAPPING = MAPPING + "LACTATE,mmol/L,LACTATE,9\nCREATININE,,CREATININE,88.4\n"
RULE = '[stated]\nexcluded_statuses = ["preliminary"]\n'
DEFINITION = """predicates: {admission: {code: HOSPITAL_ADMISSION}, death: {code: MEDS_DEATH}}
trigger: admission
windows:
  input: {start: trigger, end: start + 24h, start_inclusive: true, end_inclusive: true, index_timestamp: end}
  target: {start: input.end, end: start + 10d, start_inclusive: false, end_inclusive: true, label: death}
"""
FEDERATION = """name = "test"
features = "features.csv"
pace = "continuous"
minimum_site_count = 1
encoder_quorum = 1
last_version = {}
tasks.mortality = {{type = "binary", quorum = 1, definition = "mortality.yaml"}}
"""
TIME, PREDICTION_TIME = datetime(2024, 6, 1, 8, 10), datetime(2024, 6, 1, 12, 10)
REQUEST = {
    "prediction_time": PREDICTION_TIME,
    "events": [
        {"time": TIME, "code": "LACTATE", "numeric_value": 1.4, "unit": "mmol/L"},
        {"time": TIME, "code": "CREATININE", "numeric_value": 2.9, "status": "preliminary"},
        {"time": TIME, "code": "PULSE", "numeric_value": 130},
    ],
}
LACTATE, CREATININE, HR = {"LACTATE": 1.4}, {"CREATININE": 2.9}, {"HR": 130.0}
"""The values of `REQUEST` in the codes and units of `FEATURES`."""


def write_events(path, subject_ids):
    generator, rows = np.random.default_rng(0), []
    for subject_id in subject_ids:
        start = datetime(2024, 1, 1, 8, 13) + timedelta(days=subject_id % 100)
        lactate, creatinine, rate = *generator.lognormal((0.6, 0), 0.7), generator.normal(86, 17)
        events = [(0, "HOSPITAL_ADMISSION", None, None), (2, "LACTATE", lactate, "mmol/L")]
        events += [(3, "CREATININE", creatinine, None), (4, "HR", rate, None)]
        if generator.logistic() < 0.6 * lactate + 0.7 * creatinine + rate / 20 - 7:
            events.append((24 * (5, 60)[subject_id % 2], "MEDS_DEATH", None, None))
        rows += [(subject_id, start + timedelta(hours=hours), *fields) for hours, *fields in events]
    columns = ["subject_id", "time", "code", "numeric_value", "unit"]
    pl.DataFrame(rows, columns, orient="row").write_csv(path, float_precision=2)


def write_text(path, text):
    write_atomically(Path(path), text.encode(), mode=0o644)


async def run_command(*arguments):
    result = await asyncio.to_thread(invoke_successfully, *arguments)
    return " ".join(result.output.split())


@contextlib.asynccontextmanager
async def run_process(*arguments):
    with Path(f"{arguments[0]}.log").open("a") as log:
        process = await asyncio.create_subprocess_exec(sys.executable, "-m", "mtfed", *arguments, stderr=log)
    try:
        yield
    finally:
        process.terminate()
        await process.wait()


def run_site():
    return run_process("site", "run", "--state-directory", "state")


async def wait_for_coordinator():
    def is_answering():
        with contextlib.suppress(MtfedError):
            return invoke_command("status").exit_code == 0

    await wait_until(lambda: asyncio.to_thread(is_answering))


async def get_status():
    return json.loads((await asyncio.to_thread(invoke_successfully, "status", "--json")).stdout)


async def is_converged():
    return (await get_status())["cycle"]["state"] == "converged"


async def train_until(version):
    write_text("federation.toml", FEDERATION.format(version))
    await run_command("admin", "apply", "federation.toml")
    await wait_for_retention(STATE, "installed", version)


async def accept_definition():
    key = hash_definition(read_definition(Path("mortality.yaml")))
    await run_command("site", "accept-definition", key, "--state-directory", "state")
    return key


@dataclass(eq=False)
class Result:
    model_hash: str
    risk: float

    def __eq__(self, other):
        return self.model_hash == other.model_hash and self.risk == pytest.approx(other.risk, rel=1e-5)


def score_values(directory, values):
    """`values` need neither a rule nor a line of a mapping."""
    events = pl.DataFrame({"time": TIME, "code": list(values), "numeric_value": list(values.values())})
    rows = mtfed.load_model(directory).score(events, PREDICTION_TIME)
    return Result(rows["model_hash"][0], rows["prediction"][0])


class Observer:
    """Checks each answer of a server under load."""

    def __init__(self, answers, expected):
        self._answers, self._expected = answers, expected

    @contextlib.asynccontextmanager
    async def expect_change(self, expected=None):
        """The answers change once, to `expected`, or without it not at all."""
        yield
        previous, self._expected, count = self._expected, expected or self._expected, len(self._answers)
        assert expected is None or expected != previous
        await wait_until(
            lambda: len(self._answers) > count + 20 and self._list_results(-20)[0] == self._expected
        )
        results = self._list_results(0)
        self._answers.clear()
        assert all(result in (previous, self._expected) for result in results)
        assert all(result == self._expected for result in results[results.index(self._expected) + 3 :])

    def _list_results(self, start):
        return [
            Result(answer["model_hash"], *list_predictions(answer)) for _, answer in self._answers[start:]
        ]


@pytest.fixture
async def coordinator(tmp_path, monkeypatch):
    """Yield the exit stack of the coordinator, once the stopped site has versions 2 and 4 with their tags."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("MTFED_ADMIN_DIRECTORY", str(tmp_path / "cluster/admin"))
    write_text("features.csv", FEATURES)
    write_text("mortality.yaml", DEFINITION)
    write_text("federation.toml", FEDERATION.format(4))
    write_events("events.csv", range(1, 900))
    await run_command(
        "data", "import", "events.csv", "--output-directory", "meds", "--held-out-fraction", 0.3
    )
    with reserve_ports() as port:
        await run_command(
            "init", "federation.toml", "--output-directory", "cluster", "--replica", f"{HOST}:{port}"
        )
        async with contextlib.AsyncExitStack() as stack:
            await stack.enter_async_context(run_process("coordinator", "run", "cluster/replica-1"))
            await wait_for_coordinator()
            await run_command("admin", "invite", "alpha")
            await run_command(
                "site", "enroll", "alpha.invitation.json", "--data-directory", "meds", *OPTIONS[2:]
            )
            await accept_definition()
            async with run_site():
                await wait_for_retention(STATE, "installed", 4)
                for tag, version in (("earlier", 2), ("clinical", 4)):
                    await run_command("admin", "tag", tag, version)
                    await wait_for_retention(STATE, "tagged", version)
            yield stack


@contextlib.asynccontextmanager
async def observe_approved_version(values):
    """Approve the tag, keep a copy in `approved/`, and yield the server and its observer."""
    await run_command("site", "approve", *OPTIONS)
    shutil.copytree(get_export_directory(STATE, "clinical", "approved"), "approved")
    async with run_server(Path("serve.log"), *OPTIONS, "--require-approval") as server:
        await server.wait_for_version(4)
        async with server.apply_load([REQUEST]) as answers:
            yield server, Observer(answers, score_values("approved", values))


pytestmark = pytest.mark.filterwarnings("ignore::mtfed.protocol.errors.StaleHeadWarning")


async def test_answers_follow_edited_rules_an_undo_and_a_new_data_directory(coordinator):
    rules_path = Path("meds/metadata/rules.toml")
    original_rules = rules_path.read_text()
    write_text(rules_path, original_rules.replace("\n[stated]\n", f"\n{RULE}"))
    write_text("mapping.csv", MAPPING)
    write_events("later.csv", range(900, 905))
    await run_command(
        "data", "import", "later.csv", "--output-directory", "meds", "--append", "--mapping", "mapping.csv"
    )
    async with observe_approved_version(LACTATE | HR) as (server, observer):

        def expect_values(values):
            return observer.expect_change(score_values("approved", values))

        async with expect_values(LACTATE):
            await run_command("data", "undo", "meds")
        async with expect_values(LACTATE | CREATININE):
            write_text(rules_path, original_rules)
        async with expect_values(LACTATE):
            write_text(STATE.rules_path, RULE)
        async with expect_values(LACTATE | HR):
            shutil.copytree("meds", "new-meds")
            write_text("new-meds/metadata/code_mapping.csv", MAPPING)
            write_text(
                STATE.configuration_path, STATE.configuration_path.read_text().replace("/meds", "/new-meds")
            )
            shutil.rmtree("meds")
        async with expect_values(
            {"LACTATE": 1.4 * 1.1} | HR
        ):  # The server checks it, as the site is stopped.
            write_text("new-meds/metadata/code_mapping.csv", MAPPING + "LACTATE,,LACTATE,1.1\n")
        assert (await server.score_patient(REQUEST))["warnings"] == []


async def test_answers_stay_through_a_unit_migration_a_new_definition_and_a_restore(coordinator):
    values = LACTATE | CREATININE | HR
    write_text("meds/metadata/code_mapping.csv", MAPPING)
    await run_command("coordinator", "backup", "--output-directory", "backup")
    async with observe_approved_version(values) as (server, observer), contextlib.AsyncExitStack() as site:
        expected = score_values("approved", values)
        async with observer.expect_change():  # The mapping comes first, and the site knows no migration yet.
            write_text("meds/metadata/code_mapping.csv", MIGRATED_MAPPING)
            await server.wait_for_warning("keep their former conversion")
            write_text("features.csv", MIGRATED_FEATURES)
            await site.enter_async_context(run_site())
            await train_until(7)
            await wait_until(lambda: has_no_warnings(server))

        await run_command("site", "export", *OPTIONS, "--output-directory", "migrated")
        assert score_values("migrated", values).risk == pytest.approx(expected.risk, rel=1e-3)
        assert mtfed.load_model("migrated").evaluate("meds")["mortality"].auroc > 0.6
        with pytest.raises(DataError, match="export the version again"):
            mtfed.load_model("approved").evaluate("meds")

        async with observer.expect_change():
            write_text("mortality.yaml", DEFINITION.replace("10d", "90d"))
            await run_command("admin", "apply", "federation.toml")
            key = await accept_definition()
            await wait_until(lambda: key in Path("meds/labels/mortality/definition.json").read_text())
        output = await run_command("site", "export", *OPTIONS, "--output-directory", "redefined")
        assert "task mortality is not adapted: its labels have definition" in output
        assert not mtfed.load_model("redefined").recalibrations
        with pytest.raises(DataError, match="its labels have definition"):
            mtfed.load_model("redefined").evaluate("meds")
        with pytest.raises(DataError, match="its labels have definition"):
            await run_command("site", "compare", *OPTIONS)
        report = json.loads(
            (await asyncio.to_thread(invoke_command, "site", "monitor", *OPTIONS, "--json")).stdout
        )
        assert (
            report["model_hash"] == expected.model_hash
            and report["tasks"]["mortality"]["recent"]["label"] is None
        )

        async with observer.expect_change():  # The schema is the former one again, but not the mapping.
            await coordinator.aclose()
            output = await run_command("coordinator", "restore", "backup", "--output-directory", "restored")
            assert "clinical = 4" in output
            await coordinator.enter_async_context(run_process("coordinator", "run", "restored/replica-1"))
            await wait_until(lambda: "accept-epoch 2" in (read_activity(STATE).blocking_error or ""))
            await run_command("site", "accept-epoch", 2, *OPTIONS[2:])
            await server.wait_for_warning("keep their former conversion")
            write_text("meds/metadata/code_mapping.csv", MAPPING)
            await wait_until(lambda: has_no_warnings(server))


async def has_no_warnings(server):
    return not (await server.score_patient(REQUEST))["warnings"]


async def test_each_answer_is_of_one_export_while_others_are_copied_over_it(coordinator):
    async with run_site():
        await train_until(20)  # The later version has linear paths.
    for name, version in (("earlier", 4), ("later", 20)):
        await run_command("export", "--version", version, "--output-directory", name)
    shutil.copytree("later", "served")
    async with run_server(Path("serve.log"), "served") as server, server.apply_load([REQUEST]) as answers:
        observer = Observer(answers, score_values("later", LACTATE | CREATININE))
        for name in ("earlier", "later") * 2:
            async with observer.expect_change(score_values(name, LACTATE | CREATININE)):
                await asyncio.to_thread(shutil.copytree, name, "served", dirs_exist_ok=True)


async def test_the_monitor_checks_the_approved_version_beside_a_newer_export(coordinator):
    await run_command("site", "approve", *OPTIONS)
    directory = get_export_directory(STATE, "clinical", "shared")
    await run_command("site", "export", "--tag", "earlier", *OPTIONS[2:], "--output-directory", directory)
    result = await asyncio.to_thread(invoke_command, "site", "monitor", *OPTIONS, "--json")
    assert json.loads(result.stdout)["version"] == 4


async def test_the_federation_evaluates_a_version_from_before_a_unit_migration(coordinator):
    write_text("meds/metadata/code_mapping.csv", MIGRATED_MAPPING)
    write_text("features.csv", MIGRATED_FEATURES)
    async with run_site():
        await train_until(6)
        write_text("federation.toml", FEDERATION.format(10_000))
        await run_command("admin", "apply", "federation.toml")
        result = await asyncio.to_thread(
            invoke_successfully, "admin", "evaluate", "--tag", "clinical", "--json"
        )
    (output,) = json.loads(result.stdout)["tasks"]["mortality"]["held_out"].values()
    assert output["site_count"] == 1


async def test_a_head_of_the_former_definition_is_not_adapted_to_the_new_labels(coordinator):
    async with run_site():
        write_text("federation.toml", FEDERATION.format(10_000))
        await run_command("admin", "apply", "federation.toml")
        await wait_until(is_converged)
        write_text("mortality.yaml", DEFINITION.replace("10d", "90d"))
        await run_command("admin", "pause")
        version = (await get_status())["latest"]["version"] + 3
        write_text("federation.toml", FEDERATION.format(version))
        await run_command("admin", "apply", "federation.toml")
        await accept_definition()
        await run_command("admin", "resume")
        await wait_for_retention(STATE, "installed", version)
    output = await run_command("site", "export", *OPTIONS[2:], "--output-directory", "model")
    assert "task mortality is not adapted: the version's head was still fitted" in output
