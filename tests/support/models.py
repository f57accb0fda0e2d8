"""Exports that are trained on the invented cohort of `tests.support.exports`."""

from datetime import timedelta

import polars as pl

from mtfed.model.inference.export import export_model
from mtfed.protocol.configuration import FederationConfiguration
from mtfed.protocol.learning import TaskSettings
from mtfed.simulation.in_process import InProcessFederation, define_federation, load_sites
from mtfed.site.configuration import Policy
from tests.data.samples import create_labels, write_parquet
from tests.support.exports import create_patients, write_meds_export

CREATININE, LACTATE, HEART_RATE = "LOINC//2160-0", "LOINC//2524-7", "LOINC//8867-4"
FEATURES_TEXT = (
    "code,mean,std,unit\n"
    f"{CREATININE},1.3,0.7,mg/dL\n{LACTATE},1.6,0.5,mmol/L\n{HEART_RATE},87,11,/min\n"
    "MEDS_BIRTH,,,\nGENDER//F,,,\nHOSPITAL_ADMISSION,,,\n"
)
TASKS = {
    "death": TaskSettings(type="binary", quorum=1),
    "stay": TaskSettings(type="regression", mean=4, std=2, quorum=1),
}
CLASSES = ("short", "medium", "long")
MIXED_TASKS = {
    "class": TaskSettings(type="multiclass", classes=CLASSES, quorum=1),
    "death": TaskSettings(type="binary", quorum=1),
    "discharge": TaskSettings(type="time_to_event", horizons_days=(3, 5), quorum=1),
    "grade": TaskSettings(type="ordinal", classes=CLASSES, quorum=1),
}
PREDICTION_DELAY = timedelta(hours=28)


def list_label_rows(patients):
    """Return each task's rows, which are 28 hours after each admission."""
    stays = [
        (patient.identifier, stay.start + PREDICTION_DELAY, stay)
        for patient in patients
        for stay in patient.stays
    ]
    return {
        "death": [(*key, stay.has_died) for *key, stay in stays],
        "stay": [(*key, (stay.end - stay.start) / timedelta(days=1)) for *key, stay in stays],
    }


def write_cohort(directory, patients):
    write_meds_export(directory, patients)
    for name, rows in list_label_rows(patients).items():
        labels = create_labels(rows, "boolean_value" if name == "death" else "float_value")
        write_parquet(directory / "labels" / name / "0.parquet", labels)
    return directory


def write_mixed_cohort(directory, patients, *, long_days=5):
    """Add the labels of `MIXED_TASKS`. Every third subject is censored after 4 days."""
    stays = pl.read_parquet(write_cohort(directory, patients) / "labels/stay/0.parquet")
    days, is_censored = pl.col("float_value"), (pl.col("subject_id") % 3 == 0) & (pl.col("float_value") > 4)
    classes = {"integer_value": (days > 3).cast(pl.Int64) + (days > long_days)}
    durations = {"float_value": pl.when(is_censored).then(4).otherwise(days), "boolean_value": ~is_censored}
    for task, columns in (("class", classes), ("grade", classes), ("discharge", durations)):
        write_parquet(
            directory / "labels" / task / "0.parquet",
            stays.select("subject_id", "prediction_time", **columns),
        )
    return directory


def read_subject_events(directory):
    """Return each subject's rows of the event files, with all columns."""
    events = pl.concat(map(pl.read_parquet, sorted(directory.glob("data/**/*.parquet"))), how="diagonal")
    return {subject_id: rows for (subject_id,), rows in events.group_by("subject_id")}


def train_exports(directory, tasks=TASKS, write_site=write_cohort):
    """Return the directories of versions 3 and 4."""
    write_site(directory / "sites/a", create_patients(400))
    (directory / "features.csv").write_text(FEATURES_TEXT)
    configuration = FederationConfiguration(
        name="test", features=directory / "features.csv", tasks=tasks, encoder_quorum=1
    )
    (definition, model), settings = define_federation(configuration), configuration.get_settings()
    datasets, policy = load_sites(directory / "sites", definition, settings), Policy(minimum_subject_count=0)
    federation = InProcessFederation(definition, model, settings=settings, datasets=datasets, policy=policy)
    paths = [directory / f"version-{version}" for version in range(1, 5)]
    for path in paths:
        manifest = federation.run_round()
        export_model(path, definition=definition, manifest=manifest, model=federation.model)
    return paths[2:]
