import numpy as np

from mtfed.codec import Model
from mtfed.site.versions.anchors import MAXIMUM_ANCHOR_COUNT, select_anchor_versions

TASKS = [f"task-{index}" for index in range(MAXIMUM_ANCHOR_COUNT + 1)]


def replay_versions(stale_tasks_by_version, *, trained_tasks):
    model = Model(np.zeros(1, np.float32), dict.fromkeys(trained_tasks, np.ones(2, np.float32)))
    anchors = {}
    for version, stale_tasks in enumerate(stale_tasks_by_version):
        anchors = select_anchor_versions(
            anchors, model=model, stale_tasks=stale_tasks, candidate_version=version
        )
    return anchors


def list_growing_prefixes():
    return [TASKS[: index + 1] for index in range(len(TASKS))]


def test_untrained_tasks_do_not_displace_the_anchor_of_a_trained_head():
    assert replay_versions(list_growing_prefixes(), trained_tasks=TASKS[-1:]) == {
        TASKS[-1]: MAXIMUM_ANCHOR_COUNT
    }


def test_a_head_beyond_the_limit_shares_the_newest_anchor():
    anchors = replay_versions(list_growing_prefixes(), trained_tasks=TASKS)
    assert list(anchors.values()) == [*range(MAXIMUM_ANCHOR_COUNT), MAXIMUM_ANCHOR_COUNT - 1]


def test_an_anchor_lasts_until_its_head_is_fresh():
    assert replay_versions([["a", "b"], ["a"], ["a", "b"]], trained_tasks="ab") == {"a": 0, "b": 2}
