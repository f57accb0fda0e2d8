"""`mtfed coordinator run`."""

from pathlib import Path
from typing import Annotated

import typer

from mtfed.cli import maintenance, rotation
from mtfed.protocol.cluster import ReplicaPaths
from mtfed.protocol.errors import ConfigurationError
from mtfed.runtime.logs import configure_logging

app = typer.Typer(help="Run and maintain the coordinator's replicas.", no_args_is_help=True)
app.add_typer(maintenance.app)
app.add_typer(rotation.app)


@app.command("run")
def run_coordinator(
    directory: Annotated[
        Path,
        typer.Argument(metavar="REPLICA_DIRECTORY", help="As written by `mtfed init`.", show_default=False),
    ],
) -> None:
    """Run one replica until it is stopped. It logs JSON lines to standard error."""
    from mtfed.coordinator.replica import serve_replica

    if not ReplicaPaths(directory).configuration.exists():
        raise ConfigurationError(
            f"{directory} has no replica.toml; expected one replica's directory, such as cluster/replica-1"
        )
    configure_logging()
    serve_replica(directory)
