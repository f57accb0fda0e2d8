"""`mtfed serve`."""

import os
from pathlib import Path
from typing import Annotated

import typer

from mtfed.cli.model import DeviceOption, EncoderOption
from mtfed.cli.site.model import SharedOption
from mtfed.cli.site.options import DEFAULT_STATE_DIRECTORY, StateDirectoryOption
from mtfed.protocol.errors import ConfigurationError
from mtfed.site.logs import configure_local_logging
from mtfed.site.state import SiteState


def serve_model(
    model_directory: Annotated[
        Path | None, typer.Argument(help="An export to serve, instead of a site's --tag.", show_default=False)
    ] = None,
    tag: Annotated[str | None, typer.Option(help="Serve the site's version that has this tag.")] = None,
    state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY,
    requires_approval: Annotated[
        bool,
        typer.Option(
            "--require-approval", help="Switch only at `mtfed site approve`, not when the tag moves."
        ),
    ] = False,
    is_shared: SharedOption = False,
    listen: Annotated[str, typer.Option(metavar="HOST:PORT")] = "127.0.0.1:8080",
    token_path: Annotated[
        Path | None,
        typer.Option("--token-file", help="The bearer token that requests need. Required beyond loopback."),
    ] = None,
    certificate_path: Annotated[
        Path | None, typer.Option("--certificate", help="Serve HTTPS with this certificate and key in PEM.")
    ] = None,
    data_directory: Annotated[
        Path | None,
        typer.Option(
            help="For an export, the MEDS directory by whose rules and mapping events are read.", exists=True
        ),
    ] = None,
    device: DeviceOption = "auto",
    permit_encoder: EncoderOption = None,
) -> None:
    """Score one patient per request at POST /v1/score, until stopped. It logs to standard error."""
    if (model_directory is None) == (tag is None):
        raise ConfigurationError("give either a model directory or --tag")
    if (requires_approval or is_shared) and (tag is None or (requires_approval and is_shared)):
        raise ConfigurationError(
            "--require-approval and --shared need --tag; for both, run `mtfed site approve --shared`"
        )
    if tag is not None and (data_directory or permit_encoder or device != "auto"):
        raise ConfigurationError("with --tag, site.toml sets the data directory, the encoder and the device")
    for name in ("POLARS_MAX_THREADS", "OMP_NUM_THREADS"):
        os.environ.setdefault(name, "1")  # On a busy machine, threads multiply a request's latency.
    import uvloop

    from mtfed.serving.models import ExportSource, TagSource
    from mtfed.serving.server import Listener, run_server
    from mtfed.site.commands.served_model import Deployment

    listener = Listener.from_options(listen, token_path, certificate_path)
    configure_local_logging()

    async def load_and_serve() -> None:
        source: ExportSource
        if model_directory is None:
            deployment: Deployment = "approved" if requires_approval else "shared" if is_shared else "adapted"
            source = TagSource(SiteState(state_directory), str(tag), deployment)
        else:
            source = ExportSource(
                model_directory,
                device=device,
                permitted_encoder=permit_encoder,
                data_directory=data_directory,
            )
            await source.update_model()
        await run_server(source, listener)

    uvloop.run(load_and_serve())
