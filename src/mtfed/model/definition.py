"""Creating a federation's definition and version 0."""

from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import get_args

import msgspec
import safetensors.torch
import torch

from mtfed.codec import Model, create_initial_model
from mtfed.data.schema import read_new_features
from mtfed.data.vocabulary import normalize_spelling
from mtfed.model.encoders.encoder import Encoder
from mtfed.model.encoders.encoder_checks import check_initial_encoder
from mtfed.model.encoders.factories import BUILTIN_FACTORIES
from mtfed.protocol.base import hash_bytes
from mtfed.protocol.configuration import FederationConfiguration
from mtfed.protocol.definition import (
    BUILTIN_ENCODERS,
    DEFINITION_VERSION,
    Definition,
    DefinitionVersion,
    FeatureSpec,
)
from mtfed.protocol.errors import ConfigurationError

MAXIMUM_CONSTANTS_SIZE = 4 * 2**20
"""Buffers and frozen parameters travel in the definition up to this many bytes in total."""


class _ExportedDefinition(msgspec.Struct):
    features: tuple[FeatureSpec, ...]


def create_definition(
    configuration: FederationConfiguration,
    *,
    federation_id: str,
    public_key: bytes,
    format_version: DefinitionVersion = DEFINITION_VERSION,
    stored_features: Sequence[FeatureSpec] = (),
) -> tuple[Definition, Model]:
    """Read the schema, build and validate the encoder, and return the definition with version 0."""
    features = read_new_features(configuration.features, stored_features)
    name, weights_path = configuration.model.encoder, configuration.model.initial_weights
    weights = {} if weights_path is None else read_weights(weights_path)
    if name in BUILTIN_ENCODERS:
        format_version = (
            configuration.model.version or _find_weights_version(name, features, weights) or format_version
        )
    encoder = Encoder(name, features, seed=configuration.seed, definition_version=format_version)
    factory_constants = encoder.serialize_constants()
    if weights_path is not None:
        _load_weights(encoder, weights, weights_path)
        _check_exported_codes(weights_path, features)

    constants = encoder.serialize_constants()
    is_embedded = len(constants) <= MAXIMUM_CONSTANTS_SIZE
    if not is_embedded and constants != factory_constants:
        raise ConfigurationError(
            f"{weights_path} changes buffers or frozen parameters that total {len(constants)} bytes, over "
            f"the limit of {MAXIMUM_CONSTANTS_SIZE}; load them in the factory, from a file at every site"
        )

    has_initial_snapshot = weights_path is not None or name not in BUILTIN_ENCODERS
    definition = Definition(
        format_version=format_version,
        federation_id=federation_id,
        name=configuration.name,
        seed=configuration.seed,
        public_key=public_key,
        encoder=name,
        features=features,
        layout=encoder.layout,
        has_initial_snapshot=has_initial_snapshot,
        is_pretrained=weights_path is not None,
        constants_hash=hash_bytes(constants) if constants else None,
        constants=constants if is_embedded else b"",
    )
    if has_initial_snapshot:
        model = create_initial_snapshot(encoder)
        check_initial_encoder(definition, model.encoder)
        return definition, model
    return definition, create_initial_model(encoder.layout, configuration.seed)


def _find_weights_version(
    name: str, features: Sequence[FeatureSpec], weights: Mapping[str, torch.Tensor]
) -> DefinitionVersion | None:
    """Return the latest version of the built-in encoder `name` whose tensors `weights` has."""
    shapes = {key.removeprefix("encoder."): tuple(tensor.shape) for key, tensor in weights.items()}
    versions: tuple[DefinitionVersion, ...] = get_args(DefinitionVersion) if weights else ()
    for version in reversed(versions):
        specs = BUILTIN_FACTORIES[name, version](features).specs.values()
        if all(shapes.get(spec.name) == spec.shape for spec in specs):
            return version
    return None


def create_initial_snapshot(encoder: Encoder) -> Model:
    """Return the module's current parameters as a version without heads."""
    for key, parameter in encoder.parameters.items():
        if not parameter.isfinite().all():
            raise ConfigurationError(f"the initial value of tensor {key} contains NaN or infinity")
    values = torch.cat([parameter.detach().flatten() for parameter in encoder.parameters.values()])
    return Model(encoder=values.numpy(), heads={})


def read_weights(path: Path) -> dict[str, torch.Tensor]:
    try:
        return safetensors.torch.load_file(path)
    except (OSError, safetensors.SafetensorError) as error:
        raise ConfigurationError(f"cannot read initial_weights {path} as safetensors: {error}") from error


def _check_exported_codes(weights_path: Path, features: Sequence[FeatureSpec]) -> None:
    """Refuse an export's weights if an index has another code in `features`. Tensors are loaded by index."""
    path = weights_path.with_name("definition.json")
    if weights_path.name != "model.safetensors" or not path.exists():
        return
    try:
        exported = msgspec.json.decode(path.read_bytes(), type=_ExportedDefinition).features
    except msgspec.DecodeError as error:
        raise ConfigurationError(f"cannot read {path}: {error}") from error
    for number, (old, new) in enumerate(zip(exported, features, strict=False), 1):
        if normalize_spelling(old.code) != normalize_spelling(new.code):
            raise ConfigurationError(
                f"code {number} is {old.code!r} in {path}, but {new.code!r} in the features, so "
                "initial_weights would apply to other codes. Use the export's codes and order, and change "
                "them with a later `admin apply`. If only the names differ, "
                "copy the weights out of the export"
            )


def _load_weights(encoder: Encoder, weights: dict[str, torch.Tensor], path: Path) -> None:
    """Load the state dictionary from `path`. It needs every trainable tensor, once if the tensor is tied."""
    if all(f"encoder.{key}" in weights for key in encoder.parameters):  # The file of an export.
        weights = {
            key.removeprefix("encoder."): value
            for key, value in weights.items()
            if key.startswith("encoder.")
        }
    targets = encoder.module.state_dict(keep_vars=True) | encoder.get_constants()
    loaded_ids = {id(targets[key]) for key in weights if key in targets}
    missing = [key for key, parameter in encoder.parameters.items() if id(parameter) not in loaded_ids]
    unexpected = [key for key in weights if key not in targets]
    if missing or unexpected:
        raise ConfigurationError(
            f"{path} does not match the encoder: missing tensors {missing}, unexpected tensors {unexpected}"
        )
    for key, value in weights.items():
        target = targets[key]
        if value.shape != target.shape:
            raise ConfigurationError(
                f"tensor {key} has shape {list(value.shape)} in {path}, "
                f"but {list(target.shape)} in the encoder"
            )
        target.data = value.to(target.dtype)
