"""What the optional features of one release store. `python -m tests.formats.feature_sample` adds this one's.

Six sites train a task of each type from definitions, on imported OMOP and FHIR exports, and one has a privacy
budget. The history has an account, a tag, an evaluation, an approval and a forgotten site, and ends while a
challenger trains. All patients are generated, and the sample's keys protect nothing else.
"""

import asyncio
import contextlib
import shutil
import tarfile
import tempfile
from pathlib import Path

import tomli_w
from msgspec.structs import replace

import mtfed
from mtfed.admin.client import AdminClient
from mtfed.admin.provisioning import initialize_cluster
from mtfed.coordinator.replica import run_replica
from mtfed.protocol.cluster import ReplicaAddress
from mtfed.protocol.endpoint import RELEASE
from mtfed.simulation.ports import HOST, reserve_ports
from mtfed.site.configuration import NetworkSettings, PrivacyBudget
from mtfed.site.loop import run_site
from mtfed.site.state import SiteState
from tests.admin.commands import run_command, wait_for_status
from tests.formats.sample import (
    ENCODER,
    list_sites,
    run_in_background,
    train_sites,
    update_site_configuration,
)
from tests.site.federation import wait_for_installation
from tests.support import exports
from tests.support.commands import invoke_successfully

FEATURE_SAMPLE_DIRECTORY = Path(__file__).with_name("feature_samples")
TASKS = {
    "mortality": {"type": "binary"},
    "length_of_stay": {"type": "regression", "mean": 4.5, "std": 2.5, "unit": "days"},
    "readmission": {"type": "time_to_event", "horizons_days": [7, 30]},
    "kidney_injury": {"type": "ordinal", "classes": ["none", "stage_1", "stage_2", "stage_3"]},
    "first_week_outcome": {"type": "multiclass", "classes": ["in_hospital", "discharged", "died"]},
}
EXPORT_NAMES = ("export", "site-export")
REPORTS = {
    "history": ("admin", "history"),
    "users": ("admin", "user", "list"),
    "evaluation": ("admin", "evaluate", "--tag", "clinical"),
}
"""The sample has the JSON output of each of these commands."""
ERASED_SUBJECT = "2000"
_DATA_DIRECTORIES = {
    **dict.fromkeys(("alpha", "beta", "gamma"), "omop"),
    **dict.fromkeys(("delta", "forgotten"), "fhir"),
    "budget": "isolated",
}
_DEFINITION_PATHS = [f"tasks/{task}.yaml" for task in TASKS]


def predict_rows(export_name):
    model = mtfed.load_model(export_name, permitted_encoder=ENCODER)
    return model.predict("omop").select("subject_id", "prediction_time", "task", "prediction")


async def read_report(command):
    return (await asyncio.to_thread(invoke_successfully, *command, "--json")).stdout


async def import_patients(directory, source_format, patients):
    with tempfile.TemporaryDirectory() as name:
        if source_format == "omop":
            exports.write_omop_export(Path(name), exports.create_omop_tables(patients))
        else:
            exports.write_fhir_export(Path(name), exports.create_fhir_resources(patients))
        options = ("--append", "--held-out-fraction", 0.2, "--output-directory", directory)
        await run_command("data", "import", "--format", source_format, name, *options)


async def _write_data():
    patients = exports.create_patients(200, seed=1)
    await import_patients("omop", "omop", patients[:180])
    await import_patients("omop", "omop", patients[170:])
    await run_command("data", "remove", "omop", "--subject", ERASED_SUBJECT)
    await import_patients("fhir", "fhir", exports.create_patients(200, seed=2))
    await import_patients("isolated", "omop", exports.create_patients(200, seed=3))
    await run_command("data", "templates", "--output-directory", "tasks")
    for name, options in (("omop", ()), ("fhir", ()), ("isolated", ("--isolate-subjects",))):
        await run_command("data", "label", name, *_DEFINITION_PATHS, *options)
    await run_command("data", "summarize", "omop", "--output", "summary.json")
    await run_command("data", "schema", "summary.json", "--output", "features.csv")
    await run_command("data", "prepare", "isolated", "--accept")


async def _add_site(site_id):
    options = ("--state-directory", site_id)
    await run_command("admin", "invite", site_id)
    data_options = ("--data-directory", _DATA_DIRECTORIES[site_id], "--permit-encoder", ENCODER)
    await run_command("site", "enroll", f"{site_id}.invitation.json", *options, *data_options)
    output = await run_command("site", "definitions", *options)
    await run_command(*output.partition("To accept them: mtfed ")[2].split(), *options)
    state = SiteState(Path(site_id))
    budget = PrivacyBudget(epsilon=8, round_count=200) if site_id == "budget" else None
    policy = replace(state.read_configuration().policy, privacy_budget=budget)
    update_site_configuration(state, policy=policy, network=NetworkSettings(proxy=""))


async def _train_and_release(admin):
    """Train a model, forget a site, and take the next model through each step of a release."""
    sites = [SiteState(Path(site_id)) for site_id in _DATA_DIRECTORIES if site_id != "forgotten"]
    async with run_in_background(*(run_site(site.directory) for site in sites)):
        async with run_in_background(run_site(Path("forgotten"))):
            await wait_for_status(
                Path("admin"), lambda status: status.cycle and status.cycle.state != "training"
            )
        await run_command("admin", "revoke", "forgotten", "--forget", "--reason", "It left the alliance")
        status = await wait_for_status(
            Path("admin"),
            lambda status: status.cycle.challenger == "promoted" and status.cycle.state != "training",
        )
        await run_command("admin", "user", "add", "li-wei", "--role", "approver")
        options = ("--reason", "Committee decision", "--admin-directory", "admin-li-wei")
        await run_command("admin", "tag", "clinical", status.latest.version, *options)
        await run_command(*REPORTS["evaluation"])
        await run_command("admin", "pause")
        paused = await wait_for_status(Path("admin"), lambda status: status.current_round is None)
        for site in sites:
            await wait_for_installation(site, paused.latest.version)
        options = ("--tag", "clinical", "--state-directory", "alpha")
        await run_command("site", "approve", "--version", status.latest.version, *options)
        await run_command("site", "export", "--output-directory", "site-export", *options)
    await admin.apply_settings(replace(paused.settings, last_version=paused.latest.version))
    await admin.resume_training()


async def _write_sample(port):
    await _write_data()
    settings = {
        "name": "wuyan",
        "features": "features.csv",
        "pace": "continuous",
        "minimum_site_count": len(_DATA_DIRECTORIES),
        "model": {"encoder": ENCODER},
        "tasks": {task: keys | {"definition": f"tasks/{task}.yaml"} for task, keys in TASKS.items()},
        "sites": {site_id: {"region": name} for site_id, name in _DATA_DIRECTORIES.items()},
    }
    Path("federation.toml").write_text(tomli_w.dumps(settings))
    address = ReplicaAddress(name="replica", host=HOST, port=port)
    initialize_cluster(Path("federation.toml"), Path.cwd(), addresses=[address])
    async with run_in_background(run_replica(Path("replica"))), AdminClient(Path("admin")) as admin:
        await wait_for_status(Path("admin"), bool)
        for site_id in _DATA_DIRECTORIES:
            await _add_site(site_id)
        await _train_and_release(admin)
        Path("revoked").mkdir()
        Path("forgotten").rename("revoked/forgotten")
        await admin.request_retraining()
        await train_sites(Path(), admin, (await admin.get_latest()).version + 3)
        assert (await admin.get_status()).cycle.challenger == "training"
        await run_command("admin", "export-manifests", "--output-directory", "manifests")
        await run_command("coordinator", "backup", "--output-directory", "backup")
        await run_command("export", "--output-directory", "export")
        for name, command in REPORTS.items():
            Path(f"{name}.json").write_text(await read_report(command))
    for name in EXPORT_NAMES:
        predict_rows(name).write_parquet(f"{name}.parquet")
    for state in (*list_sites(Path()), *list_sites(Path("revoked"))):
        path = Path(_DATA_DIRECTORIES[state.directory.name])
        update_site_configuration(state, data_directory=Path("../" * len(state.directory.parts), path))
        shutil.rmtree(state.cache_directory)


def main():
    FEATURE_SAMPLE_DIRECTORY.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory() as directory, reserve_ports() as port, contextlib.chdir(directory):
        asyncio.run(_write_sample(port))
        with tarfile.open(
            FEATURE_SAMPLE_DIRECTORY / f"{RELEASE}.tar.xz", "x:xz"
        ) as archive:  # Never replaced.
            archive.add(".")


if __name__ == "__main__":
    main()
