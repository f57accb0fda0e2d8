"""`mtfed site definitions | accept-definition`."""

import asyncio
from pathlib import Path
from typing import Annotated

import typer

from mtfed.cli.output import JsonOption, print_json, print_line
from mtfed.cli.site.options import DEFAULT_STATE_DIRECTORY, StateDirectoryOption
from mtfed.protocol.task_definitions.documents import format_definition, hash_definition
from mtfed.site.state import SiteState
from mtfed.storage.files import create_directory, write_atomically


def show_definitions(
    state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY,
    output_directory: Annotated[
        Path | None, typer.Option(help="Also write each as TASK.yaml, for `mtfed data label`.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Show the federation's task definitions with their hashes, for review."""
    from mtfed.site.commands.enrollment import fetch_definitions

    state = SiteState(state_directory)
    texts, accepted = (
        asyncio.run(fetch_definitions(state)),
        state.read_configuration().policy.accepted_definitions,
    )
    hashes = {task: hash_definition(text) for task, text in texts.items()}
    documents = {task: format_definition(text) for task, text in texts.items()}
    if output_directory:
        create_directory(output_directory)
        for task, document in documents.items():
            write_atomically(output_directory / f"{task}.yaml", document.encode(), mode=0o644)
    pending = {task: key for task, key in hashes.items() if accepted.get(task) != key}
    if as_json:
        print_json(
            {
                task: {"hash": key, "is_accepted": task not in pending, "definition": documents[task]}
                for task, key in hashes.items()
            }
        )
        return
    for task, key in hashes.items():
        print_line(f"Task {task}: {key} ({'not accepted' if task in pending else 'accepted'})")
        for line in (*documents[task].splitlines(), ""):
            print_line(f"  {line}".rstrip())
    if pending:
        print_line(
            f"To accept them: mtfed site accept-definition {' '.join(dict.fromkeys(pending.values()))}"
        )
    elif not hashes:
        print_line("No task that the policy allows has a definition.")


def accept_definition(
    hashes: Annotated[list[str], typer.Argument(help="The hashes from `mtfed site definitions`.")],
    state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY,
) -> None:
    """Let the site derive labels from these definitions. A running site starts by itself."""
    from mtfed.site.commands.enrollment import accept_definitions

    tasks = asyncio.run(
        accept_definitions(SiteState(state_directory), [key.strip().lower() for key in hashes])
    )
    print_line(f"Accepted the definitions of {', '.join(tasks)}. `mtfed site check` shows their labels.")
