"""The resources that a site gets at its first enrollment. Nothing here imports Polars or PyTorch."""

from pathlib import Path

from mtfed.data.meds.directory import EVENTS_DIRECTORY, list_parquet_files
from mtfed.runtime.concurrency import count_usable_cpus
from mtfed.site.configuration import ResourceSettings

_BYTES_PER_THREAD = 100_000_000
"""Of event files. They hold about 15 million events, which one thread loads in half a minute."""
_MAXIMUM_THREAD_COUNT = 8


def propose_resources(data_directory: Path | None) -> ResourceSettings:
    paths = list_parquet_files(data_directory / EVENTS_DIRECTORY) if data_directory else []
    size = sum(path.stat().st_size for path in paths if path.is_file())
    return ResourceSettings(
        thread_count=min(1 + size // _BYTES_PER_THREAD, count_usable_cpus(), _MAXIMUM_THREAD_COUNT)
    )
