"""The durable record of what a site has spent of its privacy budget, and the only source of its noise."""

import contextlib
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Literal

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from mtfed.protocol.base import NonNegative, Struct, encode, hash_bytes
from mtfed.protocol.errors import MtfedError
from mtfed.protocol.site_api import BudgetSpending, FederationResponse
from mtfed.site.egress_log import read_records
from mtfed.site.privacy_budget import PrivacyBudget, compute_epsilon
from mtfed.site.records import UpdateRecord
from mtfed.site.state import SiteState, read_file
from mtfed.storage.files import lock_directory, write_atomically

INCOMPLETE_LEDGER_MESSAGE = (
    "the site may have run from another state directory; copy privacy/ledger.msgpack from there, "
    "or delete that file here to start a new budget"
)


class BudgetSpentError(MtfedError):
    """A release would exceed the privacy budget."""


class LedgerRecord(Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    spent_cost: NonNegative = 0.0
    subject_counts: dict[str, float] = {}
    """With noise. They are reused when the data changes, because a new release would reveal the change."""
    counted_budget: PrivacyBudget | None = None
    """The budget under which `subject_counts` were released. A new budget has them released again."""
    is_incomplete: bool = False
    """The site has run from another state directory, so it may have spent any amount."""
    has_uncovered_releases: bool | None = None
    """Whether the site has sent anything that `spent_cost` omits. If None, the egress log decides."""


class BudgetStatus(Struct, frozen=True, kw_only=True):
    epsilon: float
    delta: float
    spent_epsilon: float
    remaining_round_count: int
    is_ledger_incomplete: bool
    has_uncovered_releases: bool
    """Whether the site has sent counts or updates without a budget, or under an abandoned one."""


class PrivacyLedger:
    """Without `path`, or with `is_preview`, charges stay in memory, and the releases must not be sent."""

    def __init__(
        self, budget: PrivacyBudget, *, secret_seed: bytes, path: Path | None = None, is_preview: bool = False
    ) -> None:
        self.budget = budget
        self._secret_seed = secret_seed
        self._path = None if is_preview else path
        self._record = (read_file(path, LedgerRecord) if path else None) or LedgerRecord()

    def count_remaining_rounds(self) -> int:
        record, budget = self._record, self.budget
        remaining_cost = budget.total_cost - record.spent_cost
        remaining_cost -= budget.count_cost * (record.counted_budget != budget)
        return 0 if record.is_incomplete else max(int(remaining_cost / budget.round_cost), 0)

    def get_status(self) -> BudgetStatus:
        return BudgetStatus(
            epsilon=self.budget.epsilon,
            delta=self.budget.delta,
            spent_epsilon=compute_epsilon(self._record.spent_cost, self.budget.delta),
            remaining_round_count=self.count_remaining_rounds(),
            is_ledger_incomplete=self._record.is_incomplete,
            has_uncovered_releases=bool(self._record.has_uncovered_releases),
        )

    def release_counts(self, subject_counts: Mapping[str, int]) -> dict[str, float]:
        """Return the counts with noise. Only a new task or a new budget is charged."""
        with self._update_record():
            known = self._record.subject_counts if self._record.counted_budget == self.budget else {}
            if tasks := sorted(subject_counts.keys() - known.keys()):
                sensitivity = len(tasks) ** 0.5
                values = np.array([subject_counts[task] for task in tasks]) / sensitivity
                noisy_values = sensitivity * self._add_noise(values, self.budget.count_cost)
                known = known | dict(zip(tasks, noisy_values.tolist(), strict=True))
                self._record = replace(self._record, subject_counts=known, counted_budget=self.budget)
        return {task: known[task] for task in subject_counts}

    def release_sums(self, sums: NDArray[np.float64]) -> NDArray[np.float64]:
        """Charge one round, and add noise to `sums`, to which a subject adds a norm of at most 1."""
        with self._update_record():
            return self._add_noise(sums, self.budget.round_cost)

    @contextlib.contextmanager
    def _update_record(self) -> Iterator[None]:
        """The block's changes are durable before its result reaches the caller."""
        with lock_directory(self._path.parent) if self._path else contextlib.nullcontext():
            self._record = previous = (self._path and read_file(self._path, LedgerRecord)) or self._record
            if previous.is_incomplete:
                raise BudgetSpentError(INCOMPLETE_LEDGER_MESSAGE)
            if not self.count_remaining_rounds():
                raise BudgetSpentError(f"the privacy budget of epsilon {self.budget.epsilon:g} is spent")
            yield
            if self._path and self._record != previous:
                write_atomically(self._path, encode(self._record))

    def _add_noise(self, values: NDArray[np.float64], cost: float) -> NDArray[np.float64]:
        from mtfed.model.noise import derive_key, draw_normal_vector  # Imports PyTorch.

        if self._record.spent_cost + cost > self.budget.total_cost:
            raise BudgetSpentError("the rest of the privacy budget does not cover the counts of a new task")
        self._record = replace(self._record, spent_cost=self._record.spent_cost + cost)
        # With `values` in the key, not even a rolled-back ledger adds the same noise to different values.
        key = derive_key(self._secret_seed, "release", encode([self._record, cost]), values.tobytes())
        return values + draw_normal_vector(key, len(values)) / np.float64(cost**0.5)


def open_ledger(state: SiteState, budget: PrivacyBudget | None, *, is_preview: bool) -> PrivacyLedger | None:
    """Without `budget` and `is_preview`, record that exact values are about to leave the site."""
    if budget is None:
        if not is_preview:
            _change_record(state, lambda record: replace(record, has_uncovered_releases=True))
        return None
    return PrivacyLedger(
        budget, secret_seed=state.load_secret_seed(), path=state.ledger_path, is_preview=is_preview
    )


def get_budget_status(state: SiteState, budget: PrivacyBudget) -> BudgetStatus:
    status = PrivacyLedger(budget, secret_seed=b"", path=state.ledger_path, is_preview=True).get_status()
    return replace(status, has_uncovered_releases=_has_uncovered_releases(state, _read_record(state)))


def read_spending(state: SiteState) -> BudgetSpending | None:
    """Return what the coordinator should keep of the ledger. It does not depend on any subject."""
    spent_cost = _read_record(state).spent_cost
    return BudgetSpending(ledger_hash=_get_ledger_hash(state), spent_cost=spent_cost) if spent_cost else None


def reconcile_ledger(state: SiteState, federation: FederationResponse) -> None:
    """Add what a lost or outdated ledger lacks. A coordinator can only raise the spent cost."""
    spending = federation.budget_spending
    own_cost = spending.spent_cost if spending and spending.ledger_hash == _get_ledger_hash(state) else 0.0
    is_restarted = federation.has_registered and not own_cost and not state.ledger_path.exists()
    _change_record(
        state,
        lambda record: replace(
            record,
            spent_cost=max(record.spent_cost, own_cost),
            has_uncovered_releases=is_restarted or _has_uncovered_releases(state, record),
        ),
    )


def _get_ledger_hash(state: SiteState) -> str:
    return hash_bytes(b"mtfed ledger\0" + state.load_secret_seed())


def _read_record(state: SiteState) -> LedgerRecord:
    return read_file(state.ledger_path, LedgerRecord) or LedgerRecord()


def _change_record(state: SiteState, change: Callable[[LedgerRecord], LedgerRecord]) -> None:
    with lock_directory(state.ledger_path.parent):
        previous = _read_record(state)
        if (record := change(previous)) != previous:
            write_atomically(state.ledger_path, encode(record))


def _has_uncovered_releases(state: SiteState, record: LedgerRecord) -> bool:
    """Up to release 0.2.0 no ledger recorded this, but only an update without a budget had reports."""
    if record.has_uncovered_releases is not None:
        return record.has_uncovered_releases
    updates = (entry for entry in read_records(state.directory) if isinstance(entry, UpdateRecord))
    reports = (report for update in updates for report in update.reports.values())
    return any(isinstance(report, dict) and any(report.values()) for report in reports)
