"""The contents of report.json."""

from typing import Literal

from mtfed.protocol.base import Struct
from mtfed.protocol.errors import RefusalReason
from mtfed.simulation.history.checker import Violation
from mtfed.simulation.resources import ResourceSample, SiteSample


class TaskResult(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The metrics are those of the last version on the test data."""

    type: str
    site_count: int
    stale_round_count: int
    row_count: int | None = None
    auroc: float | None = None
    auprc: float | None = None
    calibration_error: float | None = None
    r2: float | None = None
    mean_absolute_error: float | None = None
    advice: str | None = None
    """Set if the task has fewer sites than its quorum."""


class RoundSummary(Struct, frozen=True, kw_only=True):
    round_number: int
    version: int | None
    model_hash: str | None
    refusal_reason: RefusalReason | None
    refusal_message: str | None = None
    update_count: int
    stale_tasks: tuple[str, ...]
    open_to_commit_seconds: float | None
    seal_to_commit_seconds: float | None


class SiteResult(Struct, frozen=True, kw_only=True):
    """Byte counts are HTTP, headers included, without TLS. Index 0 is before the first assignment."""

    site_class: str | None
    uploaded_bytes: list[int]
    downloaded_bytes: list[int]
    eligible_round_count: int
    included_round_count: int
    """Among the eligible rounds."""
    resources: SiteSample | None


class Distribution(Struct, frozen=True, kw_only=True):
    """A value is None if there is no sample, or if it is infinite."""

    sample_count: int
    median: float | None
    p99: float | None
    maximum: float | None


class FaultResult(Struct, frozen=True, kw_only=True):
    kind: str
    targets: tuple[str, ...]
    step: str | None
    round_number: int
    started_at_seconds: float
    recovery_seconds: float
    """From the end of the fault until its replicas served again."""
    longest_gap_seconds: float | None = None
    """The longest wait for a version, from the fault's start to the last version during it, or the next."""
    detail: str


class SimulationReport(Struct, frozen=True, kw_only=True):
    format_version: Literal[1, 2] = 2
    site_process_count: int
    replica_count: int
    metadata_store: str
    parameter_count: int
    round_seconds: float
    committed_version_count: int
    refused_round_count: int
    acknowledged_update_count: int
    violations: list[Violation]
    unfired_faults: list[str]
    tasks: dict[str, TaskResult]
    phase_seconds: dict[str, float]
    sync_seconds: Distribution
    inclusion_fraction: float | None
    """The share of eligible site-rounds whose update is in a version."""
    faults: list[FaultResult]
    rounds: list[RoundSummary]
    sites: dict[str, SiteResult]
    resources: list[ResourceSample]
