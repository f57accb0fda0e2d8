"""Creating the migration from a running federation's model to that of an edited federation.toml."""

import math
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from typing import Literal

import numpy as np
import torch
from msgspec import UNSET
from msgspec.structs import replace
from torch import Tensor

from mtfed.codec import Model, Vector, apply_step
from mtfed.codec.migration import (
    IndexRun,
    Migration,
    TensorMapping,
    encode_migration,
    expand_runs,
    iterate_tensors,
    mark_unmapped_entries,
)
from mtfed.data.rules.codes import list_extending_codes
from mtfed.model.definition import create_definition
from mtfed.model.encoders.encoder import load_encoder, seed_generators
from mtfed.model.encoders.encoder_checks import get_tolerance
from mtfed.model.encoders.random_rows import create_random_rows
from mtfed.model.evaluation import limit_threads
from mtfed.model.migration.comparison import list_changed_tasks
from mtfed.model.migration.tensor_mappings import (
    EMBEDDING,
    CodePairs,
    pair_codes,
    pair_input_rows,
    pair_path_codes,
)
from mtfed.model.migration.weight_transfer import ReferenceBatch, TensorChoice, WeightTransfer
from mtfed.protocol.base import hash_bytes
from mtfed.protocol.configuration import FederationConfiguration
from mtfed.protocol.definition import BUILTIN_ENCODERS, DEFINITION_VERSION, Definition, FeatureSpec
from mtfed.protocol.errors import ConfigurationError

_REFERENCE_BATCH_COUNT = 4
_PERTURBATION_FRACTION = 0.1
_MINIMUM_PERTURBATION_STD = 1e-3
_MAXIMUM_HEAD_ERROR = 0.5
"""Above this relative error of the embeddings, another encoder starts with untrained heads."""


@dataclass(frozen=True, kw_only=True)
class PlannedMigration:
    migration: Migration
    step: bytes
    output_error: float | None
    """The relative change of the embeddings of rows without a removed code, and 0 if it is only rounding.

    It is None if the old encoder is not installed.
    """
    changed_tasks: list[str] | None
    """Those of which the migration changes an output, for equal features. None likewise."""


def plan_migration(
    configuration: FederationConfiguration, source: Definition, model: Model, *, specification_version: int
) -> PlannedMigration:
    """Plan the migration of the federation whose latest version is `model`, with the definition `source`."""
    target, initial_values = _create_target(configuration, source)
    is_same_encoder = (target.encoder, target.format_version) == (source.encoder, source.format_version)
    encoder = load_encoder(target, device="cpu")
    codes = pair_input_rows(source, encoder, pair_codes(source.features, target.features))
    with limit_threads(target.layout), seed_generators(0, encoder.device):
        sources, reference = _evaluate_source(source, model, codes, encoder.get_constants())
        if not target.constants:  # The factory must reproduce constants that the specification lacks.
            sources = {key: sources[key] for key in sources.keys() - encoder.get_constants().keys()}
        if target.is_pretrained and target.encoder != source.encoder:
            sources = {EMBEDDING: sources[EMBEDDING]}
        transfer = WeightTransfer(
            target, encoder, torch.from_numpy(initial_values), sources=sources, codes=codes
        )
        error = None if reference is None else transfer.minimize_error(reference)
        if reference is not None and is_same_encoder:
            transfer.check_code_change(reference)
    if target.constants:
        constants = encoder.serialize_constants()
        target = replace(target, constants=constants, constants_hash=hash_bytes(constants))

    choices = transfer.choices
    runs = {key: runs for key in encoder.parameters if (runs := choices[key].runs) is not None}
    is_complete = len(runs) == len(target.layout.tensors) == len(source.layout.tensors)
    keeps_heads = is_complete and (error is None or is_same_encoder)
    head_runs: tuple[IndexRun, ...] = ()
    removed_outputs: tuple[float, ...] = ()
    if (axes := choices[EMBEDDING].runs) and (
        keeps_heads or (error is not None and error < _MAXIMUM_HEAD_ERROR)
    ):
        head_runs = (*axes[0], IndexRun(source.layout.head_size - 1, target.layout.head_size - 1, 1))
        if reference is not None:
            means = reference.mean_outputs.numpy()
            removed_outputs = tuple(
                np.delete(means, expand_runs(axes, "source_start", means.shape)[0]).tolist()
            )
    # A step copies only trainable tensors, so it carries the values of those that were frozen.
    unfrozen_keys = runs.keys() - {tensor.name for tensor in source.layout.tensors}
    unfrozen = {key: transfer.get_tensor(key).numpy() for key in unfrozen_keys}
    runs = {key: runs[key] for key in runs if key not in unfrozen}
    fills, values = _select_fills(target, initial_values, choices, unfrozen)
    migration = Migration(
        base_specification_version=specification_version,
        specification=target.get_specification(),
        mapping=TensorMapping(source_layout=source.layout, runs=runs),
        fills=fills,
        seed=target.seed,
        head_runs=head_runs,
        removed_outputs=removed_outputs,
        code_runs=pair_path_codes(source.features, target.features, codes),
        keeps_output_paths=True,
    )
    step, changed_tasks = encode_migration(migration, values), None
    if reference is not None:
        with limit_threads(target.layout), seed_generators(0, encoder.device):
            changed_tasks = list_changed_tasks(source, model, target, apply_step(source.layout, model, step))
    return PlannedMigration(
        migration=migration,
        step=step,
        changed_tasks=changed_tasks,
        output_error=0.0 if error is not None and error <= get_tolerance(encoder) else error,
    )


def _create_target(configuration: FederationConfiguration, source: Definition) -> tuple[Definition, Vector]:
    """Return the new definition and its initial weights. By default, an encoder keeps its version."""
    is_same_encoder = configuration.model.encoder == source.encoder
    if is_same_encoder:
        configuration = replace(configuration, model=replace(configuration.model, initial_weights=None))
    target, initial_model = create_definition(
        configuration,
        federation_id=source.federation_id,
        public_key=source.public_key,
        format_version=source.format_version if is_same_encoder else DEFINITION_VERSION,
        stored_features=source.features,
    )
    features = _mark_added_features(source.features, target.features)
    is_pretrained = source.is_pretrained if is_same_encoder else target.is_pretrained
    return replace(target, features=features, is_pretrained=is_pretrained), initial_model.encoder


def _mark_added_features(
    source: Sequence[FeatureSpec], target: Sequence[FeatureSpec]
) -> tuple[FeatureSpec, ...]:
    """Return `target` with the fields that features.csv lacks. A retained code keeps those of `source`."""
    retained = {index: source[old] for old, index in pair_codes(source, target).target_indexes.items()}
    added_codes = [feature.code for index, feature in enumerate(target) if index not in retained]
    extending_codes = set(list_extending_codes(added_codes, source))
    return tuple(
        replace(feature, is_optional=old.is_optional, keeps_categories=old.keeps_categories)
        if (old := retained.get(index))
        else replace(feature, is_optional=True, keeps_categories=feature.code not in extending_codes or UNSET)
        for index, feature in enumerate(target)
    )


def _evaluate_source(
    source: Definition, model: Model, codes: CodePairs, frozen_keys: Collection[str]
) -> tuple[dict[str, Tensor], ReferenceBatch | None]:
    """Return the old tensors, and their outputs if the old encoder is installed.

    The weights are perturbed, because the migration applies to a later version in which none may be zero.
    Those of `frozen_keys` become constants of the new encoder, and keep their values.
    """
    values = model.encoder.copy()
    tensors = {key: torch.from_numpy(value) for key, value in iterate_tensors(source.layout, values)}
    for tensor in (tensor for key, tensor in tensors.items() if key not in frozen_keys):
        std = max(_PERTURBATION_FRACTION * math.sqrt(tensor.square().mean()), _MINIMUM_PERTURBATION_STD)
        tensor.add_(torch.randn_like(tensor), alpha=std)
    tensors[EMBEDDING] = torch.empty(source.layout.head_size - 1)
    try:
        encoder = load_encoder(source, device="cpu")
    except ConfigurationError:
        return tensors, None
    rows = torch.cat([create_random_rows(codes.target_count) for _ in range(_REFERENCE_BATCH_COUNT)])
    source_rows = rows.new_zeros(len(rows), codes.source_count, rows.shape[2])
    source_rows[:, list(codes.target_indexes)] = rows[:, list(codes.target_indexes.values())]
    with encoder.bind_parameters(torch.tensor(model.encoder)):
        means = encoder.embed(source_rows.clone()).nanmean(0).nan_to_num(0, 0, 0)
    with encoder.bind_parameters(torch.from_numpy(values)):
        return tensors | encoder.get_constants(), ReferenceBatch(rows, encoder.embed(source_rows), means)


def _select_fills(
    target: Definition,
    initial_values: Vector,
    choices: dict[str, TensorChoice],
    unfrozen: Mapping[str, Vector],
) -> tuple[dict[str, Literal["seed", "values"]], list[Vector]]:
    """Return `Migration.fills` and the values that the step must contain."""
    fills: dict[str, Literal["seed", "values"]] = {}
    values = []
    for key, tensor in iterate_tensors(target.layout, initial_values):
        scale, is_unmapped = (
            choices[key].initial_scale,
            mark_unmapped_entries(tensor.shape, choices[key].runs),
        )
        if key in unfrozen:
            fills[key] = "values"
            values.append(unfrozen[key].ravel())
        elif scale and is_unmapped.any():
            is_seeded = scale == 1 and target.encoder in BUILTIN_ENCODERS and not target.has_initial_snapshot
            fills[key] = "seed" if is_seeded else "values"
            if not is_seeded:
                values.append(np.float32(scale) * tensor[is_unmapped])
    return fills, values
