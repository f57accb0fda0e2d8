"""The `mtfed site` commands."""

import typer

from mtfed.cli.site import definitions, deployment, diagnostics, model, operation

app = typer.Typer(help="Enroll, check and run a hospital's site.", no_args_is_help=True)
app.command("enroll")(operation.enroll_site)
app.command("run")(operation.run_site)
app.command("definitions")(definitions.show_definitions)
app.command("accept-definition")(definitions.accept_definition)
app.command("check")(diagnostics.check_site)
app.command("status")(diagnostics.show_status)
app.command("dry-run")(diagnostics.show_dry_run)
app.command("audit")(diagnostics.audit_site)
app.command("export")(model.export_version)
app.command("compare")(model.show_comparison)
app.command("approve")(deployment.approve_tag)
app.command("monitor")(deployment.show_monitoring_report)
app.command("import-snapshot")(operation.import_snapshot)
app.command("accept-epoch")(operation.accept_epoch)
