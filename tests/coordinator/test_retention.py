from mtfed.coordinator.retention import list_retained_snapshots
from mtfed.protocol.manifest import CHECKPOINT_INTERVAL, SNAPSHOT_INTERVAL

YEAR_OF_VERSIONS = 52_560


def test_retention_keeps_the_checkpoints_and_the_newest_snapshots_and_never_needs_a_deleted_one():
    previous = {0}
    for version in range(SNAPSHOT_INTERVAL, YEAR_OF_VERSIONS, SNAPSHOT_INTERVAL):
        retained = set(list_retained_snapshots(version))
        assert {0, version - SNAPSHOT_INTERVAL, version} <= retained
        assert retained <= previous | {version}
        checkpoints = set(range(0, version, CHECKPOINT_INTERVAL))
        assert checkpoints <= retained and len(retained - checkpoints) <= 5
        previous = retained
