"""`mtfed site check`."""

import asyncio
from typing import TYPE_CHECKING

import typer

from mtfed.cli.output import JsonOption, print_json, print_line
from mtfed.cli.site.options import DEFAULT_STATE_DIRECTORY, StateDirectoryOption, limit_threads

if TYPE_CHECKING:
    from mtfed.site.commands.check_result import CheckResult

_STATUS_STYLES = {"ok": "green", "warning": "yellow", "failed": "bold red"}


def check_site(
    state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY, as_json: JsonOption = False
) -> None:
    """Test DNS, proxy, TLS, identity, clock, versions, link, disk, data and model. Exits 1 on a failure."""
    limit_threads(state_directory)
    from mtfed.site.commands import check

    async def collect_results() -> list["CheckResult"]:
        results = []
        async for result in check.check_site(state_directory):
            results.append(result)
            if not as_json:
                print_line(
                    f"{result.status:<8}{result.name:<11}{result.detail}", style=_STATUS_STYLES[result.status]
                )
                if result.fix:
                    print_line(f"{'':<8}{'fix':<11}{result.fix}")
        return results

    results = asyncio.run(collect_results())
    if as_json:
        print_json(results)
    if any(result.status == "failed" for result in results):
        raise typer.Exit(1)
