"""The earlier versions that a site keeps, to protect the outputs of stale heads."""

from collections.abc import Iterable, Mapping

import numpy as np

from mtfed.codec import Model

MAXIMUM_ANCHOR_COUNT = 4


def select_anchor_versions(
    previous: Mapping[str, int], *, model: Model, stale_tasks: Iterable[str], candidate_version: int
) -> dict[str, int]:
    """Return the anchor of each stale head of `model`. A head that was never trained needs none.

    A head that has become stale gets `candidate_version`. If the site already keeps
    `MAXIMUM_ANCHOR_COUNT` versions, it gets the newest of those.
    """
    tasks = [task for task in stale_tasks if task in model.heads or task in model.trained.heads]
    kept_versions = {previous[task] for task in tasks if task in previous}
    if len(kept_versions) >= MAXIMUM_ANCHOR_COUNT:
        candidate_version = max(kept_versions)
    return {task: previous.get(task, candidate_version) for task in tasks}


def select_anchor_models(anchors: Mapping[str, Model], base: Model) -> dict[str, Model]:
    """Return, for each task of `anchors`, the model whose head the round on `base` has to keep useful.

    A challenger from the initial weights has none of the incumbent's heads, so it never follows its outputs.
    """
    if base.challenger is None:
        return dict(anchors)
    heads = base.challenger.heads
    return {
        task: model
        for task, anchor in anchors.items()
        for model in (base, anchor, anchor.trained)  # The last match is kept.
        if task in heads and task in model.heads and np.array_equal(heads[task], model.heads[task])
    }
