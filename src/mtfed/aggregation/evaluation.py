"""The coordinator's part of `mtfed admin evaluate`: one round, of any phase, also sums the sites' counts."""

from collections import Counter
from collections.abc import Iterable

from msgspec.structs import replace

from mtfed.learning.directive import Directive
from mtfed.learning.sums import RoundSums
from mtfed.protocol.evaluation import MAXIMUM_INDEX_LENGTH, Evaluation, EvaluationIndex, EvaluationRequest
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.rounds import RoundPlan
from mtfed.tasks.score_counts import EVALUATION_FIELD, EVALUATION_LENGTH, summarize_counts
from mtfed.tasks.statistics import list_outputs


def select_pending_request(request: EvaluationRequest | None, base: Manifest) -> EvaluationRequest | None:
    """Return `request` unless `base` has handled it, or a recovery has dropped its version."""
    is_pending = (
        request and request.number != base.evaluation_index.number and request.version <= base.version
    )
    return request if is_pending else None


def add_evaluation_fields(directive: Directive, tasks: Iterable[str]) -> Directive:
    fields = {
        task: directive.extra_fields.get(task, {}) | {EVALUATION_FIELD: EVALUATION_LENGTH} for task in tasks
    }
    return replace(directive, extra_fields=directive.extra_fields | fields)


def record_evaluation(manifest: Manifest, parent: Manifest, plan: RoundPlan, sums: RoundSums) -> Manifest:
    """Return `manifest` with the parent's index of evaluations, and with the round's own if it has one."""
    if (request := plan.evaluation) is None:
        return replace(manifest, evaluations=parent.evaluations)
    evaluation = Evaluation(
        version=request.version,
        tasks={
            task: tuple(summarize_counts(output[EVALUATION_FIELD]) for output in list_outputs(statistics))
            for task, statistics in sums.outputs.items()
        },
        member_counts=Counter(task for member in plan.members.values() for task in member.label_counts),
    )
    others = (entry for entry in parent.evaluation_index.entries if entry[0] != request.version)
    entries = (*others, (request.version, manifest.version))[-MAXIMUM_INDEX_LENGTH:]
    index = EvaluationIndex(number=request.number, entries=entries)
    return replace(manifest, evaluation=evaluation, evaluations=index)
