"""The entry point. Command modules import PyTorch and Polars only inside the commands that use them."""

import io
import sys
from typing import Annotated

import typer

from mtfed.cli import admin, coordinator, data, data_import, history, load, model, simulation, site, status
from mtfed.cli.output import create_console
from mtfed.protocol.endpoint import PROTOCOL_VERSION
from mtfed.protocol.errors import MtfedError

app = typer.Typer(
    help="Multi-task federated learning for hospitals.", no_args_is_help=True, pretty_exceptions_enable=False
)
app.add_typer(simulation.app)
app.command("init")(admin.initialize_federation)
app.add_typer(coordinator.app, name="coordinator")
app.add_typer(admin.app, name="admin")
app.add_typer(site.app, name="site")
data.app.command("import")(data_import.import_data)
app.add_typer(data.app, name="data")
app.add_typer(load.app, name="load")
app.command("status")(status.show_status)
app.command("versions")(history.show_versions)
app.command("audit")(history.audit_history)
app.command("export")(history.export_version)
app.command("evaluate")(model.evaluate_export)
app.command("predict")(model.write_predictions)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print(f"mtfed {version('mtfed')} (protocol {PROTOCOL_VERSION})")
        raise typer.Exit


@app.callback()
def accept_global_options(
    _: Annotated[
        bool, typer.Option("--version", callback=_print_version, is_eager=True, help="Show the release.")
    ] = False,
) -> None:
    pass


def main() -> None:
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")  # The locale may not encode every name.
    try:
        app()
    except (MtfedError, OSError) as error:
        create_console(stderr=True).print(f"error: {error}", soft_wrap=True)
        sys.exit(1)
