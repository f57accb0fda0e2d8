"""The difference between two `Settings`, by the keys of federation.toml."""

from collections.abc import Iterator

import msgspec

from mtfed.protocol.base import Struct
from mtfed.protocol.settings import Settings


class SettingChange(Struct, frozen=True, kw_only=True):
    key: str
    """The dotted TOML key."""
    old_value: object
    new_value: object
    """None if the key is unset."""


def list_changes(old_settings: Settings, new_settings: Settings) -> list[SettingChange]:
    old_values = dict(_flatten_table(msgspec.to_builtins(old_settings)))
    new_values = dict(_flatten_table(msgspec.to_builtins(new_settings)))
    return [
        SettingChange(key=".".join(path), old_value=old_values.get(path), new_value=new_values.get(path))
        for path in sorted(old_values.keys() | new_values.keys())
        if old_values.get(path) != new_values.get(path) and path[0] != "definitions"
    ]


def _flatten_table(value: object, path: tuple[str, ...] = ()) -> Iterator[tuple[tuple[str, ...], object]]:
    if isinstance(value, dict):
        for key, child in value.items():
            yield from _flatten_table(child, (*path, key))
    else:
        yield path, value
