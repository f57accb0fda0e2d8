"""Whether a task's sites have labels that its head lacks, and whether a cycle could train on them.

An update in a validation round does not show that its site can deliver one in a training round. So a cycle
that starts for missing labels is recorded as a `ReturnAttempt`, and a failed one is repeated only on evidence
that the next would differ. See journal/return-attempts.md.
"""

import math
from collections.abc import Collection, Mapping

from msgspec import UNSET
from msgspec.structs import replace

from mtfed.learning.counts import limit_counts
from mtfed.learning.directive import get_state
from mtfed.learning.state import ReturnAttempt, read_state
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.rounds import RoundPlan

_RETURN_FACTOR = 2
"""The encoder lacks labels if a task has this multiple of the mean count that the cycle trained on."""
_HEAD_RETURN_FACTOR = 1.25
"""Or the head, at this multiple of the count that it was fitted to. Absences of a tenth stay below it."""
_MAXIMUM_RETRY_COUNT = 2
"""A site that delivers only a cycle's first rounds, such as one with a slow downlink, does so every time."""
_OUTAGE_BACKOFF_VERSION_COUNT = 9
"""From the start of one attempt to the next, after further outages. It is below a cycle's length and grows
fourfold with each outage, because training itself can crash a site."""
_MINIMUM_BACKOFF_VERSION_COUNT = 1008
"""A week at the default pace. Only a training round can show that a link or a machine has become faster."""
_BACKOFF_FACTOR = 3
"""A later backoff is this multiple of the versions between the first attempt and the last."""


class TaskReturn:
    """Compares the sites that deliver `task` in `base` with those that the cycle of `base` trained on."""

    def __init__(self, base: Manifest, task: str, site_counts: Mapping[str, Mapping[str, int]]) -> None:
        """`site_counts` has each member's registered label counts."""
        state = read_state(base)
        assert state.cycle is not None
        self._base, self._task, self._cycle = base, task, state.cycle
        self._head = head = base.heads[task]
        self._attempt = (self._cycle.return_attempts or {}).get(task)
        registered = {site_id: counts[task] for site_id, counts in site_counts.items() if task in counts}
        self._counts = limit_counts(registered, state.count_limits.get(task, {}))
        self._delivered_count = (self._cycle.delivered_counts or {}).get(task, 0)
        self._site_ids = {*head.site_weights, *head.withheld_sites} if self._delivered_count else set()

    @property
    def is_due(self) -> bool:
        """Whether a cycle should start for the missing labels."""
        if not self._has_missing_labels():
            return False
        if (attempt := self._attempt) is None:
            return True
        return (
            self._can_succeed(attempt)
            or self._base.settings.deadline_seconds > attempt.deadline_seconds
            or self._base.version >= self.retry_version
        )

    @property
    def is_deferred(self) -> bool:
        """Whether labels are missing, but a cycle would fail like the last one."""
        return self._has_missing_labels() and not self.is_due

    @property
    def retry_version(self) -> int:
        """The version on which a deferred cycle starts."""
        assert self._attempt is not None
        version_count = _BACKOFF_FACTOR * (self._cycle.base_version - self._attempt.first_version)
        version_count = max(version_count, _MINIMUM_BACKOFF_VERSION_COUNT)
        if self._has_failed_by_outage(self._attempt):
            outage_count = max(self._attempt.retry_count - _MAXIMUM_RETRY_COUNT, 0)
            version_count = min(version_count, _OUTAGE_BACKOFF_VERSION_COUNT * 4**outage_count)
        return self._cycle.base_version + version_count

    def create_attempt(self, *, keeps_failures: bool) -> ReturnAttempt | None:
        """Return the task's attempt in a cycle that starts on `base`."""
        failed = self._attempt if keeps_failures else None
        if failed and self._cycle.has_ended and not self._lacks_labels(failed.site_ids):
            failed = None
        if not self._has_missing_labels():
            return failed  # Otherwise the slow sites of two tasks would start cycles in turn.
        attempt = ReturnAttempt(
            first_version=self._base.version,
            deadline_seconds=self._base.settings.deadline_seconds,
            site_ids=tuple(sorted(self._site_ids)),
            untrained_sites=tuple(sorted(self._site_ids)),
            pending_sites=tuple(sorted(self._site_ids)),
        )
        if failed is None:
            return attempt
        return replace(
            attempt,
            first_version=failed.first_version,
            site_ids=tuple(sorted(self._site_ids.union(failed.site_ids))),
            untrained_sites=tuple(sorted(self._site_ids.union(failed.untrained_sites))),
            retry_count=failed.retry_count + self._is_retry(failed),
        )

    def list_unable_sites(self) -> list[str]:
        """Return the sites of `base` that have delivered the task in validation rounds only, or crashed."""
        if (attempt := self._attempt) is None:
            return []
        offline_sites = attempt.offline_sites if self._has_failed_by_outage(attempt) else ()
        return sorted(self._site_ids & attempt.unable_sites.union(offline_sites))

    def _can_succeed(self, attempt: ReturnAttempt) -> bool:
        """Return whether labels are missing even without the sites that cannot train."""
        site_ids = self._site_ids - attempt.unable_sites
        if attempt.retry_count < _MAXIMUM_RETRY_COUNT and self._is_retry(attempt):
            return True
        if site_ids.issubset(attempt.site_ids):
            return False
        count = self._sum_counts(site_ids)
        if attempt.first_version < self._cycle.base_version:
            # Slow sites catch up in any order, so one that only replaces another is no evidence.
            count -= self._sum_counts(attempt.unable_sites - self._site_ids)
        return self._lacks_labels(site_ids, count)

    def _is_retry(self, attempt: ReturnAttempt) -> bool:
        """Return whether labels are missing of those sites of `attempt` that may be able to train."""
        return self._lacks_labels(self._site_ids.intersection(attempt.site_ids) - attempt.unable_sites)

    def _has_failed_by_outage(self, attempt: ReturnAttempt) -> bool:
        """Return whether `_is_retry` holds only because of sites that were offline."""
        online_sites = self._site_ids.intersection(attempt.site_ids).difference(attempt.offline_sites)
        return self._is_retry(attempt) and not self._lacks_labels(online_sites - attempt.unable_sites)

    def _sum_counts(self, site_ids: Collection[str]) -> int:
        return sum(self._counts.get(site_id, 0) for site_id in site_ids)

    def _has_missing_labels(self) -> bool:
        """A count that has grown since `base` is left to a `growth` cycle."""
        return bool(self._cycle.has_ended) and self._lacks_labels(self._site_ids, self._delivered_count)

    def _lacks_labels(self, site_ids: Collection[str], maximum_count: float = math.inf) -> bool:
        """Return whether `site_ids` meet the quorum, with far more labels than the cycle trained on."""
        if len(site_ids) < self._head.quorum:
            return False
        if self._head.is_outdated or not self._head.changed_version:
            return True
        count = min(self._sum_counts(site_ids), maximum_count)
        trained_count = (self._cycle.trained_counts or {}).get(self._task, 0)
        fitted_count = (self._cycle.fitted_counts or {}).get(self._task, count)
        return count > _RETURN_FACTOR * trained_count or count > _HEAD_RETURN_FACTOR * fitted_count


def advance_attempts(plan: RoundPlan, task_sites: Mapping[str, Collection[str]]) -> dict[str, ReturnAttempt]:
    """Return the attempts after the round of `plan`, in which `task_sites` have delivered each task."""
    cycle, attempts = get_state(plan).cycle, {}
    assert cycle is not None
    for task, site_ids in task_sites.items():
        if (attempt := (cycle.return_attempts or {}).get(task)) is None:
            continue
        pending_sites = set(attempt.site_ids if attempt.pending_sites is UNSET else attempt.pending_sites)
        members = {site_id for site_id, member in plan.members.items() if task in member.label_counts}
        offline_sites = (pending_sites - members.difference(plan.offline_sites)).union(attempt.offline_sites)
        untrained_sites = set(attempt.untrained_sites)
        (pending_sites if cycle.has_ended else untrained_sites).difference_update(site_ids)
        attempts[task] = replace(
            attempt,
            untrained_sites=tuple(sorted(untrained_sites)),
            offline_sites=tuple(sorted(offline_sites)),
            pending_sites=tuple(sorted(pending_sites)),
        )
    return attempts
