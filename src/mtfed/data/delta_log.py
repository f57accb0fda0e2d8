"""The current files of a Delta Lake table, whose directory also keeps those of its earlier versions."""

from pathlib import Path
from urllib.parse import unquote

import msgspec

from mtfed.protocol.errors import DataError

LOG_DIRECTORY = "_delta_log"


class _FileAction(msgspec.Struct, rename="camel"):
    path: str
    deletion_vector: object = None


class _Action(msgspec.Struct):
    add: _FileAction | None = None
    remove: _FileAction | None = None


def list_current_files(table_directory: Path) -> list[Path]:
    """Replay the table's JSON commits. Checkpoints and deletion vectors are refused."""
    advice = "export the current version of the Delta Lake table as plain Parquet files"
    log_directory = table_directory / LOG_DIRECTORY
    files: dict[Path, _FileAction] = {}
    for version in range(len(list(log_directory.glob("[0-9]" * 20 + ".json"))) or 1):
        path = log_directory / f"{version:020}.json"
        try:
            actions = msgspec.json.Decoder(_Action).decode_lines(path.read_bytes())
        except (OSError, msgspec.DecodeError) as error:
            raise DataError(f"cannot read version {version} of {log_directory}: {error}; {advice}") from error
        # One commit may remove a file and add it again, in either order.
        for removed in (action.remove for action in actions if action.remove):
            files.pop(table_directory / unquote(removed.path), None)
        files |= {table_directory / unquote(action.add.path): action.add for action in actions if action.add}
    for path, file in files.items():
        if file.deletion_vector or not path.is_file():
            raise DataError(f"{path} is missing or has a deletion vector; {advice}")
    return list(files)
