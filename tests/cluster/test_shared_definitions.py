"""OMOP, FHIR and MEDS sites train shared task definitions, by the commands of docs/tasks.md alone."""

import asyncio
import contextlib
import sys

from mtfed.simulation.ports import reserve_ports
from tests.admin.commands import read_json, run_command, run_replicas, wait_for_status
from tests.support import exports

PATIENT_COUNT = 300
TASKS = {
    "mortality": 'type = "binary"',
    "length_of_stay": 'type = "regression"\nmean = 4.5\nstd = 2.5\nunit = "days"',
    "readmission": 'type = "time_to_event"\nhorizons_days = [7, 30]',
    "kidney_injury": 'type = "ordinal"\nclasses = ["none", "stage_1", "stage_2", "stage_3"]',
    "first_week_outcome": 'type = "multiclass"\nclasses = ["in_hospital", "discharged", "died"]',
}


@contextlib.asynccontextmanager
async def run_sites(names):
    processes = []
    try:
        for name in names:
            with open(f"{name}.log", "wb") as log:  # noqa: PTH123
                command = (sys.executable, "-m", "mtfed", "site", "run", "--state-directory", f"{name}-state")
                processes.append(await asyncio.create_subprocess_exec(*command, stderr=log))
        yield
    finally:
        for process in processes:
            process.kill()
        await asyncio.gather(*(process.wait() for process in processes))


async def import_patients(directory, name, seed):
    patients, export = exports.create_patients(PATIENT_COUNT, seed), directory / f"{name}-export-{seed}"
    if name == "omop":
        exports.write_omop_export(export, exports.create_omop_tables(patients))
    else:
        exports.write_fhir_export(export, exports.create_fhir_resources(patients))
    await run_command("data", "import", "--format", name, export, "--append", "--output-directory", name)


async def accept_definitions(name):
    output = await run_command("site", "definitions", "--state-directory", f"{name}-state")
    command = output.partition("To accept them: mtfed ")[2].split()
    await run_command(*command, "--state-directory", f"{name}-state")


def get_label_counts(status):
    return {site.site_id: site.label_counts for site in status.sites}


async def test_sites_of_three_formats_train_definitions_of_each_task_type(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("MTFED_ADMIN_DIRECTORY", str(admin_directory := tmp_path / "cluster/admin"))
    names = ["omop", "fhir", "meds"]
    await import_patients(tmp_path, "omop", seed=1)
    await import_patients(tmp_path, "fhir", seed=2)
    for name, seed in (("meds", 3), ("test", 4)):
        exports.write_meds_export(tmp_path / name, exports.create_patients(PATIENT_COUNT, seed))
    for name in names:
        await run_command("data", "summarize", name, "--output", f"{name}.json")
    await run_command("data", "schema", *(f"{name}.json" for name in names), "--output", "features.csv")
    await run_command("data", "templates", "--output-directory", "tasks")
    tables = (f'[tasks.{task}]\ndefinition = "tasks/{task}.yaml"\n{keys}\n' for task, keys in TASKS.items())
    settings = 'name = "alliance"\nfeatures = "features.csv"\npace = "continuous"\nminimum_site_count = 3\n'
    (tmp_path / "federation.toml").write_text(settings + "".join(tables))
    with reserve_ports() as port:
        await run_command(
            "init", "federation.toml", "--output-directory", "cluster", "--replica", f"localhost:{port}"
        )
    async with run_replicas(tmp_path / "cluster/replica-1"):
        await wait_for_status(admin_directory, lambda status: status.replicas[0].state == "ready")
        for name in names:
            await run_command("admin", "invite", name)
            options = ("--state-directory", f"{name}-state", "--data-directory", name)
            assert "has not accepted its definition" in await run_command(
                "site", "enroll", f"{name}.invitation.json", *options
            )
        for name in names[:2]:
            await accept_definitions(name)
        async with run_sites(names):
            status = await wait_for_status(
                admin_directory,
                lambda status: (
                    sum(bool(site.excluded_tasks or site.label_counts) for site in status.sites) == 3
                ),
            )
            assert "Sites that leave out mortality (unaccepted_definition): meds" in await run_command(
                "status"
            )
            assert not (tmp_path / "meds/labels").exists()
            await accept_definitions("meds")
            status = await wait_for_status(
                admin_directory, lambda status: status.cycle and status.cycle.state == "converged"
            )
            counts = get_label_counts(status)
            assert all(counts[name].keys() == TASKS.keys() for name in names)
            await run_command("export", "--output-directory", "model")
            await import_patients(tmp_path, "omop", seed=5)
            await wait_for_status(
                admin_directory,
                lambda status: (
                    get_label_counts(status)["omop"]["mortality"] > 1.8 * counts["omop"]["mortality"]
                ),
            )
        assert "definitions" not in (await read_json("versions", 1))["settings"]
        assert (await read_json("audit"))["violations"] == []
    await run_command("data", "label", "test", *(f"tasks/{task}.yaml" for task in TASKS))
    scores = (await read_json("evaluate", "model", "test"))["tasks"]
    assert scores.pop("length_of_stay")["r2"] > 0.4
    assert scores.keys() == TASKS.keys() - {"length_of_stay"}
    assert all(score["auroc"] > 0.7 for score in scores.values()), scores
