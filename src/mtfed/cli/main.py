"""The entry point. Command modules import PyTorch and Polars only inside the commands that use them."""

import io
import os
import signal
import sys
import warnings
from typing import Annotated, NoReturn

import typer

from mtfed.cli import (
    accounts,
    admin,
    coordinator,
    data,
    data_changes,
    data_import,
    data_labels,
    evaluation,
    history,
    load,
    model,
    serving,
    simulation,
    site,
    status,
    versions,
)
from mtfed.cli.output import print_error
from mtfed.protocol.endpoint import PROTOCOL_VERSION, RELEASE
from mtfed.protocol.errors import ErrorCode, MtfedError, RequestError

_TRAINING_LIBRARIES = ("polars", "pyarrow", "torch")
"""The modules that deploy/replica does not install."""
_CPU_WARNING = "Missing required CPU features"
"""The start of the warning that Polars gives before an illegal instruction would end the process."""

app = typer.Typer(
    help="Multi-task federated learning for hospitals.", no_args_is_help=True, pretty_exceptions_enable=False
)
app.add_typer(simulation.app)
app.command("init")(admin.initialize_federation)
app.add_typer(coordinator.app, name="coordinator")
admin.app.add_typer(accounts.app, name="user")
admin.app.command("evaluate")(evaluation.evaluate_tag)
admin.app.command("history")(accounts.show_history)
app.add_typer(admin.app, name="admin")
app.add_typer(site.app, name="site")
data.app.command("import")(data_import.import_data)
data.app.command("label")(data_labels.label_events)
data.app.command("templates")(data_labels.write_templates)
data.app.command("undo")(data_changes.undo_import)
data.app.command("remove")(data_changes.remove_subjects)
data.app.command("unblock")(data_changes.unblock_erased_subjects)
app.add_typer(data.app, name="data")
app.add_typer(load.app, name="load")
app.command("status")(status.show_status)
app.command("versions")(versions.show_versions)
app.command("audit")(history.audit_history)
app.command("report")(evaluation.write_report)
app.command("export")(history.export_version)
app.command("evaluate")(model.evaluate_export)
app.command("predict")(model.write_predictions)
app.command("serve")(serving.serve_model)
app.command("recalibrate")(model.recalibrate_export)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"mtfed {RELEASE} (protocol {PROTOCOL_VERSION})")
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
    if sys.argv[1:2] in (["data"], ["predict"]):
        # These stage patient data in temporary files, which an exception removes and a signal does not.
        for signal_number in (signal.SIGTERM, signal.SIGHUP):
            if signal.getsignal(signal_number) != signal.SIG_IGN:
                signal.signal(signal_number, lambda number, _: sys.exit(128 + number))
    warnings.filterwarnings("error", _CPU_WARNING, RuntimeWarning)
    try:
        app()
    except (MtfedError, OSError, UnicodeError) as error:
        # deploy/mtfed-site.service sets the variable, so that systemd does not restart a revoked site.
        is_revoked = isinstance(error, RequestError) and error.code == ErrorCode.REVOKED
        _exit_with_error(str(error), int(os.environ.get("MTFED_REVOKED_EXIT_STATUS", 1)) if is_revoked else 1)
    except RuntimeWarning as error:
        if not str(error).startswith(_CPU_WARNING):
            raise
        _exit_with_error(
            "this CPU lacks instructions that the default build of Polars needs, such as AVX2; run "
            "`pip install 'polars[rtcompat]'`, or give the virtual machine its host's CPU type"
        )
    except ModuleNotFoundError as error:
        if error.name not in _TRAINING_LIBRARIES:
            raise
        _exit_with_error(
            f"this command needs {error.name}, which a replica's installation lacks; "
            "run `pip install .` in the mtfed checkout"
        )


def _exit_with_error(message: str, exit_status: int = 1) -> NoReturn:
    print_error(message)
    sys.exit(exit_status)
