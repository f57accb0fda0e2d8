"""The latest schema and tasks, and the mapping with which the site's data has fitted each schema."""

import functools
import logging
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from mtfed.data.dataset import SiteDataset
from mtfed.data.features.event_table import EventFeatures
from mtfed.data.rules.records import MappingRecord
from mtfed.data.rules.version_mapping import PinnedLines, SchemaMapping, pin_site_lines, select_accepted_lines
from mtfed.data.scaling import estimate_scaling
from mtfed.protocol.base import Name, Struct
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import StorageError
from mtfed.protocol.learning import TaskSettings
from mtfed.site.state import SiteState, StateFile, StateVersion, encode_file, read_recomputable_file
from mtfed.storage.files import write_atomically

_logger = logging.getLogger(__name__)


class AcceptedMapping(Struct, frozen=True, kw_only=True):
    features: tuple[FeatureSpec, ...]
    mapping: tuple[MappingRecord, ...]


class SchemaHistory(StateFile, frozen=True, kw_only=True):
    """Without an entry for its schema, a version refuses the values whose unit is in doubt."""

    format_version: StateVersion = 3
    features: tuple[FeatureSpec, ...]
    tasks: dict[Name, TaskSettings]
    """Both are the federation's latest ones that the site has heard of."""
    accepted: tuple[AcceptedMapping, ...] = ()
    """One for each schema, newest first."""

    def pin_lines(
        self,
        features: Sequence[FeatureSpec],
        mapping: Sequence[MappingRecord],
        exported: Sequence[MappingRecord] | None = None,
    ) -> PinnedLines:
        """Return what a version with `features` needs in place of `mapping`. `exported` is its own."""
        accepted = [SchemaMapping(item.features, item.mapping) for item in self.accepted]
        if exported is not None:
            accepted.append(SchemaMapping(features, exported))
        return pin_site_lines(features, SchemaMapping(self.features, mapping), accepted)


def read_schema_history(state: SiteState) -> SchemaHistory | None:
    return read_recomputable_file(state.schema_history_path, SchemaHistory)


def record_schema(
    state: SiteState, features: tuple[FeatureSpec, ...], tasks: Mapping[str, TaskSettings]
) -> None:
    stored = read_schema_history(state)
    history = SchemaHistory(features=features, tasks=dict(tasks), accepted=stored.accepted if stored else ())
    _write_history(state, history, stored)


def record_accepted_mapping(
    state: SiteState, features: tuple[FeatureSpec, ...], dataset: SiteDataset
) -> None:
    """Call it after `record_schema`, with a `dataset` that has passed its inspection under `features`.

    Only labelled rows are inspected, so a dataset without any shows nothing.
    """
    if dataset.rules is None or not dataset.training.row_count:
        return
    if (stored := read_schema_history(state)) and stored.features == features:
        others = (item for item in stored.accepted if item.features != features)
        lines = select_accepted_lines(
            SchemaMapping(features, dataset.rules.mapping),
            [SchemaMapping(item.features, item.mapping) for item in stored.accepted],
            functools.partial(_estimate_mean, dataset, features),
        )
        entry = AcceptedMapping(features=features, mapping=lines)
        _write_history(state, replace(stored, accepted=(entry, *others)), stored)


def _estimate_mean(dataset: SiteDataset, features: Sequence[FeatureSpec], spec: FeatureSpec) -> float | None:
    """Estimate the mean of `spec` from each subject's first value. Return None if there is no value."""
    if not isinstance(dataset.training.features, EventFeatures):
        return None
    arrays = dataset.training.features.table.arrays
    values = arrays.values[arrays.event_offsets[:-1][arrays.code_indexes == features.index(spec)]]
    values = values[np.isfinite(values)]
    return estimate_scaling(values)[0] if len(values) else None


def _write_history(state: SiteState, history: SchemaHistory, stored: SchemaHistory | None) -> None:
    if history != stored:
        try:
            write_atomically(state.schema_history_path, encode_file(history))
        except (StorageError, OSError) as error:  # The site can still train.
            _logger.warning("cannot record the schema and the mapping for `mtfed serve`: %s", error)
