"""`mtfed admin tag` and `mtfed admin untag`."""

import shlex
from typing import Annotated

import typer

from mtfed.cli.access import DEFAULT_ADMIN_DIRECTORY, AdminDirectoryOption, run_with_client
from mtfed.cli.output import print_line

TagArgument = Annotated[str, typer.Argument(help="The tag's name, such as `clinical`.", show_default=False)]


def tag_version(
    tag: TagArgument,
    version: Annotated[int, typer.Argument(min=0, max=10**12, metavar="VERSION", show_default=False)],
    allows_move: Annotated[bool, typer.Option("--move", help="Move the tag if it already exists.")] = False,
    admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY,
) -> None:
    """Name a version. Every site keeps a tagged version, and can export it by that name."""
    run_with_client(admin_directory, lambda client: client.set_tag(tag, version, allows_move=allows_move))
    print_line(f"Tagged version {version} as {tag}.")
    print_line(f"`mtfed export` and `mtfed site export` select it with --tag {shlex.quote(tag)}.")


def delete_tag(tag: TagArgument, admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY) -> None:
    """Delete a tag. Its version stays exportable by number."""
    version = run_with_client(admin_directory, lambda client: client.delete_tag(tag))
    print_line(f"Deleted tag {tag}, which named version {version}.")
