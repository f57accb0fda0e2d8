"""The latest schema and tasks, and the mapping with which the site's data has fitted each schema."""

import logging
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from mtfed.data.dataset import SiteDataset
from mtfed.data.features.event_table import EventFeatures
from mtfed.data.rules.mapping import apply_pinned_lines
from mtfed.data.rules.records import MappingRecord
from mtfed.data.rules.version_mapping import (
    PinnedLines,
    Scaling,
    SchemaMapping,
    inherit_initial_means,
    pin_site_lines,
    select_accepted_lines,
)
from mtfed.data.scaling import estimate_scaling
from mtfed.data.vocabulary import normalize_spelling
from mtfed.protocol.base import Name, Struct
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import StorageError
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.manifest import Manifest
from mtfed.site.state import SiteState, StateFile, StateVersion, encode_file, read_recomputable_file
from mtfed.storage.files import write_atomically

_SERIES_LIMIT = 10**6
"""The size of the sample from which the scalings of all codes are estimated."""
_MINIMUM_RECORDED_COUNT = 5
"""The scaling of fewer values would keep an erased patient's."""

_logger = logging.getLogger(__name__)


class TrainedEdit(Struct, frozen=True, kw_only=True):
    """One local code's lines, with which the site trains although they may be meant for a later schema."""

    lines: tuple[MappingRecord, ...]
    first_bases: tuple[tuple[int, int], ...] = ()
    """Each epoch, and the base version of the site's first update with them. A restore repeats versions."""

    def applies_to_version(self, manifest: Manifest) -> bool:
        trained_version = max((head.changed_version for head in manifest.heads.values()), default=0)
        return any(
            epoch <= manifest.epoch and version < trained_version for epoch, version in self.first_bases
        )


class AcceptedMapping(Struct, frozen=True, kw_only=True):
    features: tuple[FeatureSpec, ...]
    mapping: tuple[MappingRecord, ...]
    edits: tuple[TrainedEdit, ...] = ()
    """Oldest first. They replace lines of `mapping` only for a version that was trained with them."""
    site_scalings: dict[str, Scaling] = {}
    initial_means: dict[str, float] = {}
    """Both are by code, with two significant digits."""

    def create_mapping(self, manifest: Manifest | None = None) -> SchemaMapping:
        lines, trained_codes = self.mapping, []
        for edit in self.edits:
            if manifest and edit.applies_to_version(manifest):
                lines = apply_pinned_lines(lines, edit.lines)
                trained_codes.append(edit.lines[0].local_code)
        return SchemaMapping(self.features, lines, self.site_scalings, trained_codes, self.initial_means)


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
        manifest: Manifest,
        features: Sequence[FeatureSpec],
        mapping: Sequence[MappingRecord],
        exported: Sequence[MappingRecord] | None = None,
    ) -> PinnedLines:
        """Return what a version with `features` needs in place of `mapping`. `exported` is its own."""
        accepted = [item.create_mapping(manifest) for item in self.accepted]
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
        groups = _group_values(dataset, features)
        scalings = {code: estimate_scaling(values) for code, values in groups.items()}
        recorded_codes = [code for code, values in groups.items() if len(values) >= _MINIMUM_RECORDED_COUNT]
        entry = _create_entry(
            SchemaMapping(features, dataset.rules.mapping, scalings), recorded_codes, stored
        )
        _write_history(state, replace(stored, accepted=(entry, *others)), stored)


def record_first_update(state: SiteState, epoch: int, base_version: int) -> None:
    """Call it once the first update after `record_accepted_mapping`, or of an epoch, has a receipt."""
    if (stored := read_schema_history(state)) and stored.accepted:
        newest, *others = stored.accepted
        edits = (
            replace(edit, first_bases=tuple(sorted(({epoch: base_version} | dict(edit.first_bases)).items())))
            for edit in newest.edits
        )
        entry = replace(newest, edits=tuple(edits))
        _write_history(state, replace(stored, accepted=(entry, *others)), stored)


def _create_entry(
    current: SchemaMapping, recorded_codes: Sequence[str], history: SchemaHistory
) -> AcceptedMapping:
    means = {code: mean for code, (mean, _) in current.site_scalings.items()}
    accepted = [item.create_mapping() for item in history.accepted]
    kept = SchemaMapping(
        current.features, select_accepted_lines(current, accepted, lambda spec: means.get(spec.code))
    )
    scalings = {
        code: (float(f"{mean:.2g}"), float(f"{std:.2g}"))
        for code in recorded_codes
        for mean, std in [current.site_scalings[code]]
    }
    edits: list[TrainedEdit] = []
    for key, local_code in {
        normalize_spelling(line.local_code): line.local_code for line in kept.records
    }.items():
        if (lines := tuple(current.get_lines(local_code))) == tuple(kept.get_lines(local_code)):
            continue
        previous = history.accepted[0]
        trained = [
            edit
            for edit in previous.edits
            if edit.first_bases and normalize_spelling(edit.lines[0].local_code) == key
        ]
        edits += trained if trained and trained[-1].lines == lines else [*trained, TrainedEdit(lines=lines)]
        for spec in kept.list_specs(kept.get_lines(local_code)):  # Its scaling was not measured under `kept`.
            scalings.pop(spec.code, None)
            if spec.code in previous.site_scalings:
                scalings[spec.code] = previous.site_scalings[spec.code]
    return AcceptedMapping(
        features=tuple(current.features),
        mapping=tuple(kept.records),
        edits=tuple(edits),
        site_scalings=scalings,
        initial_means=inherit_initial_means(
            SchemaMapping(kept.features, kept.records, scalings), next(iter(accepted), None)
        ),
    )


def _group_values(dataset: SiteDataset, features: Sequence[FeatureSpec]) -> dict[str, NDArray[np.float32]]:
    """Return each subject's first value of each code that has a scaling and any values."""
    if not isinstance(dataset.training.features, EventFeatures):
        return {}
    arrays = dataset.training.features.table.arrays
    series = np.arange(min(count := len(arrays.code_indexes), _SERIES_LIMIT))
    if count > _SERIES_LIMIT:  # A constant stride could equal a subject's number of codes.
        series = np.sort(np.random.default_rng(0).integers(count, size=_SERIES_LIMIT))
    values = arrays.values[arrays.event_offsets[series]]
    indexes, values = arrays.code_indexes[series][np.isfinite(values)], values[np.isfinite(values)]
    order = indexes.argsort(kind="stable")
    distinct, starts = np.unique(indexes[order], return_index=True)
    groups = zip(distinct, np.split(values[order], starts)[1:], strict=True)
    return {features[index].code: part for index, part in groups if features[index].std}


def _write_history(state: SiteState, history: SchemaHistory, stored: SchemaHistory | None) -> None:
    if history != stored:
        try:
            write_atomically(state.schema_history_path, encode_file(history))
        except (StorageError, OSError) as error:  # The site can still train.
            _logger.warning("cannot record the schema and the mapping for `mtfed serve`: %s", error)
