"""Writing generated datasets and the configuration files that run them."""

import contextlib
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

import msgspec
import tomli_w

from mtfed.data.schema import write_features
from mtfed.data.store.updates import create_staging_directory
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.learning import TaskSettings
from mtfed.storage.files import synchronize_path, translate_write_errors
from mtfed.tasks import create_task_type

SITES_DIRECTORY = "sites"
TEST_DIRECTORY = "test"


def check_empty(output_directory: Path, advice: str = "choose a new one") -> None:
    if any(output_directory.glob("[!.]*")):
        raise ConfigurationError(f"output directory {output_directory} is not empty; {advice}")


@contextlib.contextmanager
def stage_output(output_directory: Path) -> Iterator[Path]:
    """Yield a temporary directory whose entries move to `output_directory` if the block succeeds."""
    with create_staging_directory(output_directory) as staging_directory:
        check_empty(output_directory)
        yield staging_directory
        with translate_write_errors(output_directory):
            for path in staging_directory.rglob("*"):
                synchronize_path(path)
            for path in list(staging_directory.iterdir()):
                path.rename(output_directory / path.name)
            synchronize_path(output_directory)


def format_site_name(site_index: int) -> str:
    return f"site-{site_index:03d}"


def write_federation_files(
    directory: Path,
    *,
    name: str,
    seed: int,
    features: Sequence[FeatureSpec],
    tasks: Mapping[str, TaskSettings],
) -> None:
    """Write features.csv, federation.toml and a scenario.toml for `SITES_DIRECTORY` and `TEST_DIRECTORY`."""
    write_features(directory / "features.csv", features)
    task_tables = {
        task: {"type": settings.type}
        | ({"mean": settings.mean, "std": settings.std} if create_task_type(settings).is_continuous else {})
        for task, settings in tasks.items()
    }
    federation = {
        "name": name,
        "features": "features.csv",
        "model": {"encoder": "small"},
        "tasks": task_tables,
    }
    scenario = {
        "federation": "federation.toml",
        "seed": seed,
        "round_count": 100,
        "pace": "continuous",
        "data": {"sites_directory": SITES_DIRECTORY, "test_directory": TEST_DIRECTORY},
    }
    for file_name, document in (("federation.toml", federation), ("scenario.toml", scenario)):
        (directory / file_name).write_text(tomli_w.dumps(msgspec.to_builtins(document)), encoding="utf-8")
