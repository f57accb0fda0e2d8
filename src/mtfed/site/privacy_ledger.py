"""The durable record of what a site has spent of its privacy budget, and the only source of its noise."""

import contextlib
import functools
import math
import secrets
from collections import Counter
from collections.abc import Iterator, Mapping
from pathlib import Path

import msgspec
import numpy as np
from msgspec import UNSET, UnsetType
from msgspec.structs import replace
from numpy.typing import NDArray

from mtfed.protocol import site_api
from mtfed.protocol.base import Count, NonNegative, Struct, encode
from mtfed.protocol.errors import ConfigurationError, MtfedError
from mtfed.protocol.site_api import BudgetSpending, ClaimRequest, FederationResponse
from mtfed.site.configuration import Policy
from mtfed.site.egress_log import contains_field, read_records
from mtfed.site.growth_detector import GrowthDetector
from mtfed.site.privacy_budget import DETECTOR_COST_FRACTION, PrivacyBudget, compute_epsilon
from mtfed.site.records import RequestRecord, ResponseRecord, UpdateRecord
from mtfed.site.state import SiteState, StateFile, encode_file, read_file, read_recomputable_file
from mtfed.storage.files import lock_directory, write_atomically

INCOMPLETE_LEDGER_MESSAGE = (
    "the site may have run from another state directory; copy privacy/ledger.msgpack from there, "
    "or delete that file here to continue from the total that the coordinator has recorded"
)


class BudgetSpentError(MtfedError):
    """A release would exceed the privacy budget."""


class LedgerRecord(StateFile, frozen=True, kw_only=True):
    spent_cost: NonNegative = 0.0
    subject_counts: dict[str, float] = {}
    """With noise. They are reused when the data changes, because a new release would reveal the change."""
    counted_budget: PrivacyBudget | None = None
    """The budget under which `subject_counts` were released. A new budget has them released again."""
    is_incomplete: bool = False
    """The site has run from another state directory, so it may have spent any amount."""
    is_copy_outdated: bool = False
    """Whether the coordinator's total, from which an incomplete ledger starts, predates a restore."""
    has_uncovered_releases: bool | None = None
    """Whether the site has sent anything that `spent_cost` omits. If None, the egress log decides."""
    count_claim: ClaimRequest | UnsetType = UNSET
    """New `subject_counts` are not sent until the coordinator has granted this claim of their cost."""
    label_fingerprints: dict[str, str] | UnsetType = UNSET
    """Those of each task's label files, at the last load."""
    label_change_count: Count | UnsetType = UNSET
    """Only release 0.4.2 used it."""
    growth_detector: GrowthDetector | UnsetType | None = UNSET
    """None once it has found growth. Format version 3 adds it: earlier counts did not pay for one."""

    @property
    def spending(self) -> BudgetSpending:
        """What the coordinator keeps of the ledger. It does not depend on any subject."""
        return BudgetSpending(spent_cost=self.spent_cost, has_uncovered_releases=self.has_uncovered_releases)

    def check_policy(self, policy: Policy) -> None:
        """Raise `ConfigurationError` if `policy` lacks a budget that the site has had, or may have had."""
        policy.check_budget(self.spent_cost)
        if self.is_incomplete and self.is_copy_outdated and policy.needs_budget_consent:
            raise ConfigurationError(
                "site.toml has no privacy_budget, and the restored coordinator cannot tell whether the site "
                f"has had one. If it has, set it again. In either case, {INCOMPLETE_LEDGER_MESSAGE}"
            )

    def add_copy(self, spending: BudgetSpending | None) -> "LedgerRecord":
        merged = self.spending.merge_copy(spending)
        return replace(
            self, spent_cost=merged.spent_cost, has_uncovered_releases=merged.has_uncovered_releases
        )

    def add_count_claim(self, cost: float) -> "LedgerRecord":
        """Return a copy that has yet to claim the last `cost` of its total."""
        spending = replace(self.spending, ledger_hash=secrets.token_hex(32))
        return replace(self, count_claim=ClaimRequest(budget_spending=spending, release_cost=cost))


class LedgerFile:
    """A ledger whose total never falls while this object lives, even if the file is deleted or replaced.

    Without `path`, or with `is_preview`, changes stay in memory, and the releases must not be sent.
    """

    def __init__(self, path: Path | None = None, *, is_preview: bool = False) -> None:
        self._path = None if is_preview else path
        stored = read_recomputable_file(path, LedgerRecord) if path and is_preview else None
        self.record = stored or LedgerRecord()
        self.has_read_log = False
        """Whether `record` covers the egress log, which shows that a file was outdated at the start."""
        self.has_searched_log = False
        """Whether the log has been searched for a total, which a site without a budget may have too."""

    def read_record(self) -> LedgerRecord:
        if self._path is not None:
            self._adopt_record(read_file(self._path, LedgerRecord))
        return self.record

    def get_spending(self) -> BudgetSpending | None:
        """Return None if the site has never spent any budget."""
        return self.record.spending if self.record.spent_cost else None

    @contextlib.contextmanager
    def update_record(self) -> Iterator[None]:
        """The block assigns `record`, which is durable before the block's result reaches the caller."""
        if self._path is None:
            yield
            return
        with lock_directory(self._path.parent):
            stored = read_file(self._path, LedgerRecord)
            self._adopt_record(stored)
            previous = self.record
            try:
                yield
                if self.record != stored:
                    write_atomically(self._path, encode_file(self.record))
            except BaseException:
                self.record = previous  # Nothing was released.
                raise

    def require_count_claim(self, cost: float) -> None:
        """Within `update_record`, add `cost` to the pending claim. A ledger in memory has no copy."""
        if self._path is not None:
            pending = self.record.count_claim
            self.record = self.record.add_count_claim(cost + (pending.release_cost if pending else 0.0))

    def resolve_count_claim(self, claim: ClaimRequest, stored: BudgetSpending) -> bool:
        """Apply the coordinator's total after `claim`. A denied cost is charged again, with a new claim.

        Return False if the budget does not cover that, in which case the counts are discarded.
        """
        with self.update_record():
            record = self.record = replace(self.record.add_copy(stored), count_claim=UNSET)
            if stored.ledger_hash == claim.budget_spending.ledger_hash:
                return True
            spent_cost = record.spent_cost + claim.release_cost
            if record.counted_budget is None or spent_cost > record.counted_budget.total_cost:
                self.record = replace(record, subject_counts={}, counted_budget=None)
                return False
            self.record = replace(record, spent_cost=spent_cost).add_count_claim(claim.release_cost)
            return True

    def _adopt_record(self, stored: LedgerRecord | None) -> None:
        known = self.record
        self.record = stored.add_copy(known.spending) if stored else replace(known, is_incomplete=False)


class BudgetStatus(Struct, frozen=True, kw_only=True):
    epsilon: float
    delta: float
    spent_epsilon: float
    remaining_round_count: int
    is_ledger_incomplete: bool
    has_uncovered_releases: bool
    """Whether the site has sent counts or updates without a budget, or under an abandoned one."""


class PrivacyLedger:
    def __init__(self, budget: PrivacyBudget, *, secret_seed: bytes, file: LedgerFile | None = None) -> None:
        self.budget = budget
        self._secret_seed = secret_seed
        self._file = file or LedgerFile()
        self._file.read_record()

    def count_remaining_rounds(self) -> int:
        """Return the number of updates that the site can still send at least."""
        remaining_cost = 0 if self._file.record.is_incomplete else self._compute_remaining_cost()
        if remaining_cost < self.budget.lowest_round_cost:
            return 0
        return max(int(remaining_cost / self.budget.round_cost), 1)

    def compute_round_cost(self, budget_share: float) -> float:
        """Return the cost of a round that asks for `TrainingDirective.budget_share` of the remainder.

        The remainder excludes one update, so that the site is still a member after the cycle's last round.
        """
        cost = budget_share * (self._compute_remaining_cost() - self.budget.lowest_round_cost) * (1 - 1e-6)
        return min(max(cost, self.budget.lowest_round_cost), self.budget.round_cost)

    def _compute_remaining_cost(self) -> float:
        record, budget = self._file.record, self.budget
        count_cost = 0 if budget.has_equal_costs(record.counted_budget) else budget.count_cost
        return budget.total_cost - record.spent_cost - count_cost

    def get_status(self) -> BudgetStatus:
        return BudgetStatus(
            epsilon=self.budget.epsilon,
            delta=self.budget.delta,
            spent_epsilon=compute_epsilon(self._file.record.spent_cost, self.budget.delta),
            remaining_round_count=self.count_remaining_rounds(),
            is_ledger_incomplete=self._file.record.is_incomplete,
            has_uncovered_releases=bool(self._file.record.has_uncovered_releases),
        )

    def get_released_counts(self) -> Mapping[str, float]:
        """Return the last noisy counts, which are already paid for."""
        return self._file.record.subject_counts

    def compute_count_error(self) -> float:
        """Return the standard error of the released counts, under the budget that paid for them."""
        cost = (1 - DETECTOR_COST_FRACTION) * self._get_paid_count_cost()
        return math.sqrt(len(self._file.record.subject_counts) / cost)

    def release_counts(self, subject_counts: Mapping[str, int]) -> dict[str, float]:
        """Return the counts with noise. Only a new task, a new budget or a detected growth is charged."""
        with self._update_record():
            record = self._file.record
            known = record.subject_counts if self.budget.has_equal_costs(record.counted_budget) else {}
            is_expired = record.growth_detector is None and self._can_afford_recount()
            if tasks := sorted(task for task in subject_counts if is_expired or task not in known):
                scale = math.sqrt(len(tasks) / (1 - DETECTOR_COST_FRACTION))
                values = np.array([subject_counts[task] for task in tasks]) / scale
                noisy_values = scale * self._add_noise(values, self.budget.count_cost)
                known = known | {  # New noise must not take an admitted task below the minimum.
                    task: max(count, known.get(task, count))
                    for task, count in zip(tasks, noisy_values.tolist(), strict=True)
                }
                self._file.record = replace(
                    self._file.record,
                    format_version=3,
                    subject_counts=known,
                    counted_budget=self.budget,
                    growth_detector=GrowthDetector(spent_cost=self._file.record.spent_cost),
                )
                self._file.require_count_claim(self.budget.count_cost)
        return {task: known[task] for task in subject_counts}

    def expire_outgrown_counts(
        self, subject_counts: Mapping[str, int], label_fingerprints: Mapping[str, str], minimum_count: int
    ) -> None:
        """After a write to label files, make `release_counts` count again if a task has grown."""
        with self._file.update_record():
            record = self._file.record
            detector, previous = record.growth_detector, record.label_fingerprints or {}
            changed_counts = [
                count
                for task, count in record.subject_counts.items()
                if task in subject_counts and task in previous and previous[task] != label_fingerprints[task]
            ]
            if detector is UNSET and any(count < minimum_count for count in changed_counts):
                detector = None
            elif detector and changed_counts:
                has_grown = detector.detect_growth(
                    subject_counts,
                    record.subject_counts,
                    minimum_count=minimum_count,
                    cost=DETECTOR_COST_FRACTION * self._get_paid_count_cost(),
                    secret_seed=self._secret_seed,
                    label_fingerprints=label_fingerprints,
                )
                detector = None if has_grown else replace(detector, test_count=detector.test_count + 1)
            self._file.record = replace(
                record, label_fingerprints=previous | dict(label_fingerprints), growth_detector=detector
            )

    def _can_afford_recount(self) -> bool:
        required_cost = self._file.record.spent_cost + self.budget.count_cost + self.budget.round_cost
        return required_cost <= self.budget.total_cost

    def _get_paid_count_cost(self) -> float:
        return (self._file.record.counted_budget or self.budget).count_cost

    def release_sums(self, sums: NDArray[np.float64], cost: float) -> NDArray[np.float64]:
        """Charge `cost`, and add noise to `sums`, to which a subject adds a norm of at most 1."""
        with self._update_record():
            return self._add_noise(sums, cost)

    @contextlib.contextmanager
    def _update_record(self) -> Iterator[None]:
        with self._file.update_record():
            if self._file.record.is_incomplete:
                raise BudgetSpentError(INCOMPLETE_LEDGER_MESSAGE)
            if not self.count_remaining_rounds():
                raise BudgetSpentError(f"the privacy budget of epsilon {self.budget.epsilon:g} is spent")
            yield

    def _add_noise(self, values: NDArray[np.float64], cost: float) -> NDArray[np.float64]:
        from mtfed.model.noise import derive_key, draw_normal_vector  # Imports PyTorch.

        if self._file.record.spent_cost + cost > self.budget.total_cost:
            raise BudgetSpentError("the rest of the privacy budget does not cover the counts of a new task")
        self._file.record = replace(self._file.record, spent_cost=self._file.record.spent_cost + cost)
        # With `values` in the key, not even a rolled-back ledger adds the same noise to different values.
        key = derive_key(self._secret_seed, "release", encode([self._file.record, cost]), values.tobytes())
        return values + draw_normal_vector(key, len(values)) / np.float64(cost**0.5)


def create_ledger(state: SiteState, federation: FederationResponse) -> None:
    """Write the ledger of a new state directory, so that a missing one is known to be lost."""
    if not state.ledger_path.exists():
        record = LedgerRecord(
            is_incomplete=federation.has_registered,
            is_copy_outdated=federation.is_spending_outdated,
            has_uncovered_releases=None if federation.has_registered else False,
        )
        write_atomically(state.ledger_path, encode_file(record.add_copy(federation.budget_spending)))


def open_ledger(state: SiteState, budget: PrivacyBudget | None, file: LedgerFile) -> PrivacyLedger | None:
    """Without `budget`, record that exact values are about to leave the site."""
    if budget is not None:
        return PrivacyLedger(budget, secret_seed=state.load_secret_seed(), file=file)
    with file.update_record():
        file.record = replace(file.record, has_uncovered_releases=True)
    return None


def get_budget_status(
    state: SiteState, budget: PrivacyBudget, federation: FederationResponse | None
) -> BudgetStatus:
    """Return the status that the ledger has once it is repaired. Nothing is written."""
    file = LedgerFile(state.ledger_path, is_preview=True)
    logged = _read_logged_spending(state)
    file.record = _repair_record(file.record, logged, federation, is_lost=_is_ledger_lost(state))
    return PrivacyLedger(budget, secret_seed=b"", file=file).get_status()


def reconcile_ledger(state: SiteState, file: LedgerFile, federation: FederationResponse) -> None:
    """Add what a lost, corrupt or outdated ledger lacks. A coordinator can only raise the spent cost."""
    if is_lost := _is_ledger_lost(state):
        state.ledger_path.unlink(missing_ok=True)
    is_log_needed = file.read_record().has_uncovered_releases is None
    with contextlib.suppress(ConfigurationError):  # Nothing is released while site.toml is invalid.
        is_log_needed |= (
            not file.has_read_log and state.read_configuration().policy.privacy_budget is not None
        )
    if not (is_log_needed or file.has_searched_log):
        is_log_needed = contains_field(state.directory, "spent_cost")
    logged = _read_logged_spending(state) if is_log_needed else None
    with file.update_record():
        file.record = _repair_record(file.record, logged, federation, is_lost=is_lost)
    file.has_read_log |= is_log_needed
    file.has_searched_log = True


def _is_ledger_lost(state: SiteState) -> bool:
    return read_recomputable_file(state.ledger_path, LedgerRecord) is None


def _repair_record(
    record: LedgerRecord,
    logged: BudgetSpending | None,
    federation: FederationResponse | None,
    *,
    is_lost: bool,
) -> LedgerRecord:
    is_unknown = record.has_uncovered_releases is None and (is_lost or record.is_incomplete)
    record = record.add_copy(logged).add_copy(federation.budget_spending if federation else None)
    # If a site has registered label counts and has spent nothing, it did so without a budget.
    if (
        federation
        and not record.spent_cost
        and (federation.label_counts or (is_unknown and federation.has_registered))
    ):
        return replace(record, has_uncovered_releases=True)
    return record


def _read_logged_spending(state: SiteState) -> BudgetSpending:
    """Counts or a piece of an update have left without a budget if their request has an empty total.

    A line has no checksum, so a total counts only if two have it: its request, and a retry or the next poll's
    response. Releases up to 0.3.1 sent no flag, but sent reports before any total only without a budget.
    """
    counts = Counter[BudgetSpending]()
    has_early_reports = has_exact_release = False
    for entry in read_records(state.directory):
        if isinstance(entry, UpdateRecord) and not counts:
            reports = entry.reports.values()
            has_early_reports |= any(isinstance(report, dict) and any(report.values()) for report in reports)
        elif isinstance(entry, RequestRecord | ResponseRecord) and (message := entry.message):
            if fields := message.get("budget_spending"):
                with contextlib.suppress(msgspec.ValidationError):
                    counts[msgspec.convert(fields, BudgetSpending).remove_claim()] += 1
            elif isinstance(entry, RequestRecord) and "budget_spending" in message:
                has_exact_release |= entry.path == site_api.UPLOAD.path or bool(message.get("label_counts"))
    has_flag = any(logged.has_uncovered_releases is not None for logged in counts)
    is_uncovered = has_exact_release or (has_early_reports and not has_flag)
    return functools.reduce(
        BudgetSpending.merge_copy,
        (logged for logged, count in counts.items() if count > 1),
        BudgetSpending(spent_cost=0.0, has_uncovered_releases=is_uncovered),
    )
