"""`mtfed site dry-run`."""

import asyncio
from pathlib import Path
from typing import Annotated

import typer

from mtfed.cli.output import JsonOption, print_json, print_line
from mtfed.cli.site.options import DEFAULT_STATE_DIRECTORY, StateDirectoryOption, limit_threads


def show_dry_run(
    state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY,
    output_file: Annotated[
        Path | None, typer.Option(help="Also write the encoded update to this file.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Train one round locally and show what would leave the site. None of it is sent."""
    limit_threads(state_directory)
    from mtfed.site.commands.dry_run import perform_dry_run

    preview, payload = asyncio.run(perform_dry_run(state_directory))
    if output_file is not None:
        output_file.write_bytes(payload)
    if as_json:
        print_json(preview)
        return
    print_line(
        f"Site {preview.site_id} would send an update of {preview.update_size:,} bytes in each round. "
        f"It holds an encoder delta of {preview.encoder_delta_size:,} bytes and, for each task:"
    )
    for task, head in preview.heads.items():
        print_line(f"\n{task}", style="bold")
        print_line(f"  label_count: {preview.label_counts[task]} (sent when it changes)")
        if task in preview.masked_only_tasks:
            print_line("  masked_only: true (sent when it changes)")
        print_line(f"  terms: {head.delta_size} bytes, with these scalars")
        for name, value in head.report.items():
            print_line(f"  {name}: {_format_value(value)}")
    for task, reason in preview.excluded_tasks.items():
        print_line(f"\n{task}", style="bold")
        print_line(f"  excluded: {reason} (sent when it changes)")
    print_line()
    print_line(
        "The values come from a new model in its first round, under the default settings, "
        "and without the masks of a federation with 5 or more sites. Nothing was sent."
    )


def _format_value(value: object) -> str:
    if isinstance(value, dict):
        return (
            ", ".join(f"{key} {_format_value(item)}" for key, item in value.items() if item is not None)
            or "none"
        )
    return "none" if value is None else f"{value:.4g}" if isinstance(value, float) else str(value)
