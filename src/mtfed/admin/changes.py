"""Comparing federation.toml with a running federation, for `mtfed admin apply`."""

from collections.abc import Iterator, Mapping

import msgspec

from mtfed.data.schema import read_features
from mtfed.protocol.base import Struct
from mtfed.protocol.configuration import FederationConfiguration
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.learning import TaskSettings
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
        if old_values.get(path) != new_values.get(path)
    ]


def _flatten_table(value: object, path: tuple[str, ...] = ()) -> Iterator[tuple[tuple[str, ...], object]]:
    if isinstance(value, dict):
        for key, child in value.items():
            yield from _flatten_table(child, (*path, key))
    else:
        yield path, value


def has_model_change(federation: FederationConfiguration, definition: Definition) -> bool:
    """Return whether `federation` has other features or another encoder than `definition`."""
    features = tuple(msgspec.structs.replace(item, is_optional=msgspec.UNSET) for item in definition.features)
    return (read_features(federation.features), federation.model.encoder) != (features, definition.encoder)


def check_fixed_keys(
    federation: FederationConfiguration, definition: Definition, known_tasks: Mapping[str, TaskSettings]
) -> None:
    """Raise a `ConfigurationError` that names each key that `federation` changes although it is fixed."""
    comparisons: list[tuple[str, object, object]] = [
        ("name", definition.name, federation.name),
        ("seed", definition.seed, federation.seed),
    ]
    # A definition of release 0.1.0 does not record `is_pretrained`.
    may_be_pretrained = definition.is_pretrained or (
        definition.format_version == 1 and definition.has_initial_snapshot
    )
    if (
        federation.model.initial_weights
        and federation.model.encoder == definition.encoder
        and not may_be_pretrained
    ):
        comparisons.append(("model.initial_weights", None, str(federation.model.initial_weights)))
    for task in sorted(known_tasks.keys() & federation.tasks.keys()):
        comparisons += [
            (f"tasks.{task}.{key}", getattr(known_tasks[task], key), getattr(federation.tasks[task], key))
            for key in known_tasks[task].list_forbidden_changes(federation.tasks[task])
        ]
    differences = [
        f"\n  {key} is {old_value!r} in the federation and {new_value!r} in the file"
        for key, old_value, new_value in comparisons
        if old_value != new_value
    ]
    if differences:
        raise ConfigurationError(
            "nothing was applied, because these keys cannot change:" + "".join(differences)
        )
