"""The stored roles of a source table's columns. Nothing here imports Polars."""

from typing import Literal

from mtfed.protocol.base import Struct


class HeaderRules(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """It applies to a later file whose header has the same columns, or only more or only fewer.

    A role is a value of `--rename`. A change of one affects only later imports.
    """

    table: Literal["events", "labels"]
    header: tuple[str, ...]
    stated: dict[str, str] = {}
    """By column, the role that the user gave it. An empty one ignores the column."""
    proposed: dict[str, str] = {}
    """By column, the role that its name shows."""
    is_static: bool = False
    """Whether the table may lack a time column."""
