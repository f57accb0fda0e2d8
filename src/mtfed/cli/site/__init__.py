"""The `mtfed site` commands."""

import typer

from mtfed.cli.site import audit, check, compare, dry_run, enrollment, export, run, status

app = typer.Typer(help="Enroll, check and run a hospital's site.", no_args_is_help=True)
app.command("enroll")(enrollment.enroll_site)
app.command("run")(run.run_site)
app.command("check")(check.check_site)
app.command("status")(status.show_status)
app.command("dry-run")(dry_run.show_dry_run)
app.command("audit")(audit.audit_site)
app.command("export")(export.export_version)
app.command("compare")(compare.show_comparison)
app.command("import-snapshot")(run.import_snapshot)
app.command("accept-epoch")(enrollment.accept_epoch)
