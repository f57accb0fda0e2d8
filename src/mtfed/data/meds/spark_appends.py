"""Recognizing a directory from Spark to which a release up to 0.3.1 has appended.

Those releases read Spark's INT96 timestamps without a zone, and wrote each changed or new shard so.
"""

import re
from pathlib import Path

import pyarrow as pa

from mtfed.data.meds import directory as layout
from mtfed.data.meds.import_records import ZoneRecord, read_record
from mtfed.data.meds.parquet import ParquetReader
from mtfed.data.read_policy import UNRESTRICTED, ReadPolicy

_SPARK_FILE_NAME = re.compile(r"part-\d{5}-")


def has_naive_appends(directory: Path, policy: ReadPolicy = UNRESTRICTED) -> bool:
    """Decide whether INT96 must be read without a zone, to agree with the shards that an append wrote."""
    record = read_record(directory / layout.IMPORT_FILE, ZoneRecord)
    tables = dict.fromkeys(layout.list_task_directories(directory, policy), "prediction_time")
    for table, column in {directory / layout.EVENTS_DIRECTORY: "time", **tables}.items():
        files = list(map(ParquetReader, layout.list_parquet_files(table)))
        is_recorded = record and (
            record.utc_offset_seconds is not None or any(file.has_instants for file in files)
        )
        for file in files:
            has_times = pa.types.is_temporal(file.column_types.get(column, pa.null()))
            is_naive = has_times and not file.has_instants and file.get_zone(column) is None
            if is_naive and (is_recorded or _SPARK_FILE_NAME.match(file.path.name)):
                return True
    return False


def list_clock_warnings(directory: Path) -> list[str]:
    """For a directory that `has_naive_appends`, warn unless the appended times were converted to UTC."""
    record = read_record(directory / layout.IMPORT_FILE, ZoneRecord)
    if record and record.utc_offset_seconds is not None:
        return []
    return [
        f"local times were appended to Spark's timestamps in {directory}, so those are read as local too. "
        "Unless spark.sql.session.timeZone was UTC, they are shifted; then write the directory again, and "
        "append times with an offset"
    ]
