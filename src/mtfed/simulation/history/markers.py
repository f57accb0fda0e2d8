"""Byte strings that occur in a site's patient data, and must occur in nothing that the site sends."""

import base64
import random
import shutil
import struct
from pathlib import Path

import polars as pl

from mtfed.data.dataset import Dataset
from mtfed.data.meds.directory import list_event_files

_WINDOW_SIZE = 16
_MINIMUM_DISTINCT_BYTE_COUNT = 12


def insert_markers(data_directory: Path, output_directory: Path, *, seed: str) -> list[bytes]:
    """Link the MEDS files of `data_directory` into `output_directory`, and add one marked patient.

    The patient has no label, so training is not affected. Return the encodings of the patient's values.
    """
    list_event_files(data_directory)  # Refuses a directory that is not MEDS, by its own name.
    shutil.rmtree(output_directory, ignore_errors=True)
    shutil.copytree(
        data_directory,
        output_directory,
        copy_function=lambda source, destination: Path(destination).symlink_to(Path(source).absolute()),
    )
    for directory in (output_directory, *output_directory.rglob("*/")):
        if not directory.is_symlink():
            directory.chmod(0o700)  # `copytree` copies the mode of a read-only directory.
    generator = random.Random(seed)
    subject_id = generator.getrandbits(62)
    text = f"PATIENT-{generator.getrandbits(64):016x}"
    shard_path = list_event_files(output_directory)[0]
    row = pl.read_parquet(shard_path, n_rows=1, glob=False, hive_partitioning=False)
    values = {"subject_id": pl.lit(subject_id), "code": pl.lit(text), "text_value": pl.lit(text)}
    row = row.with_columns(**{name: value for name, value in values.items() if name in row.columns})
    row.write_parquet(shard_path.with_name(f"marked-{subject_id}.parquet"))
    return [
        struct.pack("<q", subject_id),
        struct.pack(">q", subject_id),
        str(subject_id).encode(),
        text.encode(),
        base64.b64encode(text.encode()),
    ]


def sample_feature_markers(dataset: Dataset) -> list[bytes]:
    """Return a distinctive run of bytes from each of the first, middle and last feature row."""
    row_count = len(dataset.features)
    markers = []
    for index in sorted({0, row_count // 2, row_count - 1}) if row_count else ():
        row = dataset.features[index].tobytes()
        windows = (row[offset : offset + _WINDOW_SIZE] for offset in range(0, len(row), 4))
        marker = next((item for item in windows if len(set(item)) >= _MINIMUM_DISTINCT_BYTE_COUNT), None)
        if marker is not None:
            markers.append(marker)
    return markers
