"""A `DashboardSource` with 1,000 sites and a year of versions, which a test could not train."""

from msgspec.structs import replace

from mtfed.coordinator.dashboard.views import Highlights
from mtfed.protocol.admin_api import ClusterStatus, MissingSite, ReplicaStatus, SiteStatus, TaskStatus
from mtfed.protocol.base import encode
from mtfed.protocol.cluster import BlobKind, ReplicaAddress
from mtfed.protocol.errors import RefusalReason
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.manifest import HeadRecord, IncludedUpdate, Manifest, Refusal, RoundResult
from mtfed.protocol.settings import Settings
from mtfed.protocol.site_api import DeclineReason
from mtfed.protocol.validation import BestVersion, ValidationSummary
from tests.support.records import DIGEST, create_receipt, create_version_record

TOKEN = "token"
LATEST_VERSION = 52_560
MARKUP = "<img src=x onerror=alert(1)>"
TASKS = (MARKUP, "constructor", "__proto__", "败血症" * 20)
SITE_IDS = (MARKUP, *(f"site-{index:03}" for index in range(999)))
SETTINGS = Settings(tasks={task: TaskSettings(type="binary") for task in TASKS})
BEST_VERSION = 12_345
COMMIT_TIME = 1_800_000_000.0
"""15 January 2027, 08:00 UTC."""
VALIDATION = ValidationSummary(site_count=1000, subject_count=9000, coverage=1.0, auroc=0.8)


def create_manifest():
    head = HeadRecord(
        quorum=30,
        is_stale=False,
        changed_version=1,
        site_weights=dict.fromkeys(SITE_IDS, 0.001),
        parent_validation=VALIDATION,
        lending_tasks=TASKS,
    )
    return Manifest(
        epoch=1,
        version=1,
        round_number=1,
        parent_hash=DIGEST,
        definition_hash=DIGEST,
        model_hash=DIGEST,
        step_hash=DIGEST,
        optimizer_state_hash=DIGEST,
        settings=SETTINGS,
        encoder_quorum=500,
        updates=tuple(
            IncludedUpdate(receipt=create_receipt(site, round_number=1, tasks=TASKS), weight=0.001)
            for site in SITE_IDS
        ),
        heads=dict.fromkeys(TASKS, head),
        learning_state={"affinity": {task: dict.fromkeys(TASKS, 0.5) for task in TASKS}},
    )


class LargeHistory:
    """Its last round was refused."""

    def __init__(self):
        self.manifest_read_count = 0
        self._manifest = create_manifest()

    async def get_status(self):
        site = SiteStatus(
            site_id=MARKUP,
            state="enrolled",
            label_counts=dict.fromkeys(TASKS, 100),
            outcome="included",
            decline_reason=None,
            uplink_kilobits_per_second=1000,
            uplink_bits=0.57,
        )
        slow_site = replace(
            site,
            site_id=SITE_IDS[-1],
            outcome="late",
            uplink_kilobits_per_second=9,
            decline_reason=DeclineReason.OUT_OF_TIME,
            declined_round=7,
        )
        task = TaskStatus(
            state="fresh", changed_version=1, changed_at=COMMIT_TIME, site_count=1000, quorum=30
        )
        missing_sites = tuple(MissingSite(site_id=site_id, reason="absent") for site_id in SITE_IDS)
        stale_task = replace(task, state="stale", missing_sites=missing_sites)
        address = ReplicaAddress(name=MARKUP, host="localhost", port=1)
        return ClusterStatus(
            name=MARKUP,
            epoch=1,
            definition_hash=DIGEST,
            settings=SETTINGS,
            is_paused=False,
            latest=create_version_record(LATEST_VERSION),
            last_round_number=LATEST_VERSION + 1,
            current_round=None,
            sites=(*(replace(site, site_id=site_id) for site_id in SITE_IDS[:-1]), slow_site),
            site_count=len(SITE_IDS),
            tasks=dict.fromkeys(TASKS, task)
            | {"constructor": replace(task, state="converged"), "__proto__": stale_task},
            seconds_to_next_round=75,
            refused_round_count=1,
            refusal_reason=RefusalReason.NO_ENCODER_QUORUM,
            replicas=(
                ReplicaStatus(address=address, state="unreachable", is_leader=False, alerts=(MARKUP,)),
            ),
        )

    async def create_card_page(self, version):
        raise AssertionError("no version has an evaluation")

    async def get_highlights(self):
        best = BestVersion(version=BEST_VERSION, score=0.9, summary=replace(VALIDATION, auroc=0.9))
        return Highlights(
            tags={MARKUP: 7},
            best_versions=dict.fromkeys(TASKS, best),
            task_alerts={MARKUP: MARKUP},
            commit_times={BEST_VERSION: COMMIT_TIME},
        )

    async def get_commit_time(self, version):
        return COMMIT_TIME

    async def list_versions(self, first_version, version_count):
        return [
            create_version_record(version)
            for version in range(first_version, LATEST_VERSION + 1)[:version_count]
        ]

    async def list_rounds(self, first_round, round_count):
        records = await self.list_versions(first_round, round_count)
        results = [RoundResult(round_number=record.version, version=record) for record in records]
        return [*results, RoundResult(round_number=LATEST_VERSION + 1, refusal_hash=DIGEST)][:round_count]

    async def read_blob(self, key):
        if key.kind is BlobKind.REFUSAL:
            reason = RefusalReason.NO_ENCODER_QUORUM
            return encode(
                Refusal(epoch=1, round_number=key.round_number, reason=reason, message=MARKUP, receipts=())
            )
        self.manifest_read_count += 1
        return encode(replace(self._manifest, version=key.round_number))
