"""Keeping the optimizer state recoverable after the loss of any minority of the replicas.

Each replica computes or fetches its own state, so a commit transfers one only if a majority lags.
"""

import contextlib
from dataclasses import dataclass

from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.blobs.replication import Replicator
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.coordinator.rounds.aggregator import Aggregator
from mtfed.protocol.errors import UnavailableError
from mtfed.protocol.manifest import VersionRecord
from mtfed.storage import records


@dataclass
class OptimizerCopies:
    _view: ClusterView
    _history: History
    _replicator: Replicator
    _aggregator: Aggregator
    _durable_version: int = 0
    """A majority is known to have the state of this version or of a later one, or that version has none."""

    async def replicate_state(self, parent: VersionRecord) -> None:
        """Return once a majority could recompute the state of the successor of `parent`.

        That needs a state from which all later updates are retained. A state that is lost is skipped.
        """
        first_version = parent.version + 1 - self._view.settings.settings.retained_round_count
        if self._durable_version >= first_version:
            return
        with contextlib.suppress(UnavailableError):
            self._durable_version = await self._find_durable_version(first_version, parent.version)
            return
        key = records.get_optimizer_key(await self._history.get_manifest(parent))
        if key is not None and (state := await self._aggregator.load_optimizer_state(parent)) is not None:
            await self._replicator.store_blobs_durably({key: state})
            self._durable_version = parent.version

    async def _find_durable_version(self, first_version: int, last_version: int) -> int:
        """Raise `UnavailableError` unless a majority has states of the versions in that range."""
        versions = {}
        for record in reversed(
            await self._history.list_versions(first_version, last_version + 1 - first_version)
        ):
            if (key := records.get_optimizer_key(await self._history.get_manifest(record))) is None:
                return record.version
            versions[key] = record.version
        return min(
            max(versions[key] for key in keys)
            for keys in await self._replicator.list_majority_copies(list(versions))
        )
