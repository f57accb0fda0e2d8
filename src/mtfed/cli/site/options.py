"""The options and the process settings that the site commands share."""

import os
from pathlib import Path
from typing import Annotated

import typer

from mtfed.site.state import SiteState

DEFAULT_STATE_DIRECTORY = Path("site-state")
StateDirectoryOption = Annotated[
    Path,
    typer.Option(
        envvar="MTFED_STATE_DIRECTORY", help="The directory with site.toml, the key and the models."
    ),
]


def limit_threads(state_directory: Path, data_directory: Path | None = None) -> None:
    """Cap the thread pools of the libraries, which read these variables when they are first imported."""
    from mtfed.site.resources import propose_resources

    state = SiteState(state_directory)
    resources = (
        state.read_configuration().resources
        if state.configuration_path.exists()
        else propose_resources(data_directory)
    )
    for name in ("POLARS_MAX_THREADS", "OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "NUMBA_NUM_THREADS"):
        os.environ[name] = str(resources.thread_count)
