"""The part of `mtfed admin apply` that changes the features or the encoder."""

import asyncio
import operator
from dataclasses import dataclass

from mtfed.admin.archive import Archive
from mtfed.admin.encoder_process import check_encoder_in_new_process
from mtfed.admin.feature_changes import is_unit_conversion, needs_other_values
from mtfed.codec.migration import bind_migration, defer_migration
from mtfed.codec.untrained import freezes_tensors
from mtfed.data.rules.codes import list_extending_codes
from mtfed.learning.state import read_state
from mtfed.model.migration.planning import PlannedMigration, plan_migration
from mtfed.model.migration.tensor_mappings import pair_codes
from mtfed.protocol.admin_api import format_names
from mtfed.protocol.code_selection import count_path_codes
from mtfed.protocol.configuration import FederationConfiguration
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.manifest import Manifest


@dataclass(frozen=True, kw_only=True)
class ModelChange:
    step: bytes
    descriptions: list[str]
    warnings: list[str]
    """The reasons why predictions will change."""


async def plan_model_change(
    archive: Archive, federation: FederationConfiguration, definition: Definition, manifest: Manifest
) -> ModelChange:
    """Plan the migration from the version of `manifest`, which has `definition`, to `federation`."""
    model = await archive.fetch_model(manifest.version)
    planned = await asyncio.to_thread(
        plan_migration,
        federation,
        definition,
        model.in_force,
        specification_version=manifest.specification_version,
    )
    migration, target = planned.migration, planned.migration.specification
    state = read_state(manifest)
    # The forgetting could end before the migration, whose constants would then bring the influence back.
    if (
        state.cycle
        and state.cycle.forgetting_count != state.forgotten_count
        and freezes_tensors(planned.step)
    ):
        raise ConfigurationError(
            "nothing was applied, because the change would freeze weights that have the influence of a site "
            "that was revoked with --forget; repeat it once `mtfed status` no longer reports that influence"
        )
    if target.encoder != definition.encoder:
        await asyncio.to_thread(check_encoder_in_new_process, definition.apply_specification(target))
    target_indexes = pair_codes(definition.features, target.features).target_indexes
    pairs = {definition.features[old]: target.features[new] for old, new in target_indexes.items()}
    retained = set(pairs.values())
    added = [feature.code for feature in target.features if feature not in retained]
    removed = [feature.code for feature in definition.features if feature not in pairs]
    rescaled = [new.code for old, new in pairs.items() if (old.mean, old.std) != (new.mean, new.std)]
    changed_units = [new.code for old, new in pairs.items() if old.unit != new.unit]
    get_meaning = operator.attrgetter("kind", "is_static", "is_dated", "minimum", "maximum")
    reinterpreted = [new.code for old, new in pairs.items() if get_meaning(old) != get_meaning(new)]
    changes = {"Added": added, "Removed": removed, "Rescaled": rescaled, "Changed the unit of": changed_units}
    changes["Changed the kind, static, dated or range of"] = reinterpreted
    descriptions = [f"{verb} codes: {format_names(codes)}." for verb, codes in changes.items() if codes]
    if list(target_indexes.values()) != sorted(target_indexes.values()):
        descriptions.append("The order of the codes changes.")
    if target.encoder != definition.encoder:
        descriptions.append(
            f"The encoder changes from {definition.encoder} to {target.encoder}, "
            f"which has {target.layout.parameter_count:,} parameters."
        )
    elif target.format_version != definition.format_version:
        descriptions.append(
            f"The encoder changes from version {definition.format_version} to {target.format_version}, "
            f"which has {target.layout.parameter_count:,} parameters."
        )
    if extending := list_extending_codes(added, definition.features):
        descriptions.append(f"These codes can take events from existing codes: {format_names(extending)}.")
    has_other_values = any(
        needs_other_values(old, new) and not is_unit_conversion(old, new) for old, new in pairs.items()
    )
    has_other_inputs = bool(removed or reinterpreted or extending or has_other_values)
    is_preserved = planned.changed_tasks == [] and not planned.output_error and not has_other_inputs
    if model.in_force is not model or (model.heads and not is_preserved):
        step = defer_migration(planned.step, definition.get_specification())
        descriptions.append(
            "The served model keeps its features, its encoder and its predictions until a new model has been "
            "trained with this change, which then replaces it without a comparison."
        )
        warnings = _list_warnings(planned, removed, rescaled)
        return ModelChange(step=step, descriptions=descriptions, warnings=warnings)
    descriptions.append(
        f"{len(migration.mapping.runs)} of {len(target.layout.tensors)} tensors and "
        f"{'all' if migration.head_runs else 'no'} heads carry over. "
        f"Each site downloads {len(planned.step):,} bytes."
    )
    if model.heads and not rescaled:
        descriptions.append("Predictions are preserved.")
    kept_code_count = sum(run.length for run in migration.code_runs or ())
    depends_on_weights = freezes_tensors(planned.step) or kept_code_count < count_path_codes(
        definition.features
    )
    return ModelChange(
        step=bind_migration(planned.step, model) if model.heads and depends_on_weights else planned.step,
        descriptions=descriptions,
        warnings=_list_warnings(planned, [], rescaled) if model.heads else [],
    )


def _list_warnings(planned: PlannedMigration, removed: list[str], rescaled: list[str]) -> list[str]:
    conditions = {
        "the encoder in force is not installed here, so the two encoders' outputs were not compared": (
            planned.output_error is None
        ),
        "predictions will change for rows that have a removed code": bool(removed),
        "predictions will change for rows that have a rescaled code, unless the sites convert it to match": (
            bool(rescaled)
        ),
    }
    return [warning for warning, is_due in conditions.items() if is_due]
