"""Comparing federation.toml with a running federation, for `mtfed admin apply`."""

from collections.abc import Mapping

from msgspec import UNSET
from msgspec.structs import replace

from mtfed.data.schema import read_features
from mtfed.protocol.configuration import FederationConfiguration
from mtfed.protocol.definition import BUILTIN_ENCODERS, Definition
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.learning import TaskSettings


def has_model_change(federation: FederationConfiguration, definition: Definition) -> bool:
    """Return whether `federation` has other features or another encoder than `definition`."""
    features = tuple(replace(item, is_optional=UNSET, keeps_categories=UNSET) for item in definition.features)
    version = federation.model.version if definition.encoder in BUILTIN_ENCODERS else None
    return (
        read_features(federation.features) != features
        or federation.model.encoder != definition.encoder
        or version not in (None, definition.format_version)
    )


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
