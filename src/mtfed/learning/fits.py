"""What each head was fitted to, and how that differs from the present. See journal/head-fits.md.

A `HeadFit` changes only together with its head. No code marks a head: a head that misses a round, for
whatever reason, keeps its record, and `list_mismatches` compares that with the model and the plan.
"""

import math
from collections.abc import Collection, Mapping
from typing import Literal, TypeVar

from msgspec.structs import replace

from mtfed.learning.budget_weights import MAXIMUM_BIAS_DEVIATION
from mtfed.learning.learner import LabelCounts, SealedRound
from mtfed.learning.schedule import compute_head_rate
from mtfed.learning.state import Cycle, HeadFit, Incumbent, LearnerState, TaskRecord
from mtfed.protocol.finishing import FinishingState
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.manifest import Mismatch

ModelT = TypeVar("ModelT", LearnerState, Incumbent)

MAXIMUM_UNFITTED_SHARE = 0.05
"""A head has a `sites` mismatch if its bias lacks more than this share of the task's subjects."""
_MINIMUM_SITE_FRACTION = 0.7
"""A site counts as fitted from this value of `HeadFit.site_fractions`. It may miss one of four rounds."""
_MAXIMUM_LAG = 0.1
"""A head whose lag exceeds this multiple of the peak rate has not followed the encoder."""
_MIXED_DEFINITION = "mixed"
"""It equals no `TaskSettings.definition`, so the head has a mismatch under each of them."""


def list_mismatches(model: LearnerState | Incumbent, sealed: SealedRound, task: str) -> tuple[Mismatch, ...]:
    """Return what the head of `task` in `model`, after the round `sealed`, was not fitted to."""
    fit = model.tasks.get(task, TaskRecord()).fit
    conditions: dict[Mismatch, bool] = {
        "encoder": not follows_encoder(model, task),
        "definition": task in list_redefined_tasks(model, {task: sealed.plan.settings.tasks[task]}),
        "sites": lacks_sites(fit, count_site_subjects(sealed, task)),
        "mean": has_uncertain_mean(model.tasks.get(task, TaskRecord())),
    }
    return tuple(mismatch for mismatch, is_present in conditions.items() if is_present)


def follows_encoder(model: LearnerState | Incumbent, task: str) -> bool:
    """Return whether the head is finished on the encoder of `model`, or the current cycle can finish it."""
    if isinstance(model, LearnerState) and model.is_training and model.cycle:
        return model.cycle.phase == "training" or not is_lagging(model.get_record(task).fit, model.cycle)
    return is_finished_on_encoder(model, task)


def is_finished_on_encoder(model: LearnerState | Incumbent, task: str) -> bool:
    fit = model.tasks.get(task, TaskRecord()).fit
    return fit is not None and fit.encoder_version == model.encoder_version


def list_finishings(record: TaskRecord) -> list[FinishingState]:
    """Return the states with which the outputs of the record's head were completed, if they were."""
    return [
        finishing
        for output in record.outputs or (record,)
        if (finishing := output.finishing) and finishing.is_complete
        if record.fit and record.fit.cycle_version == finishing.cycle_version
    ]


def has_uncertain_mean(record: TaskRecord) -> bool:
    return any(finishing.bias_deviation > MAXIMUM_BIAS_DEVIATION for finishing in list_finishings(record))


def list_redefined_tasks(model: LearnerState | Incumbent, tasks: Mapping[str, TaskSettings]) -> set[str]:
    """Return those of `tasks` whose head in `model` was fitted to another definition."""
    return {
        task
        for task, settings in tasks.items()
        if (fit := model.tasks.get(task, TaskRecord()).fit) and fit.definition != _get_definition(settings)
    }


def get_cycle_state(
    state: LearnerState, tasks: Collection[str]
) -> Literal["training", "converged", "incomplete"]:
    """Return `CycleStatus.state` in a federation with `tasks`."""
    assert state.cycle is not None
    if state.cycle.is_encoder_incomplete:
        return "incomplete"
    if not state.cycle.has_ended or state.cycle.next_reason:
        return "training"
    return "converged" if any(follows_encoder(state, task) for task in tasks) else "incomplete"


def count_site_subjects(sealed: SealedRound, task: str) -> dict[str, int]:
    """Return each member's subjects. The registered count of a site with a privacy budget is far lower."""
    noisy_counts = sealed.plan.noisy_counts
    return {
        site_id: max(count, noisy_counts.get(site_id, {}).get(task, 0))
        for site_id, count in sealed.member_counts.get(task, sealed.subject_counts[task]).items()
    }


def lacks_sites(fit: HeadFit | None, subject_counts: Mapping[str, int]) -> bool:
    """Return whether a finished head has a `sites` mismatch."""
    return math.fsum(compute_unfitted_shares(fit, subject_counts).values()) > MAXIMUM_UNFITTED_SHARE


def compute_unfitted_shares(fit: HeadFit | None, subject_counts: Mapping[str, int]) -> dict[str, float]:
    """Return, by site, the share of all `subject_counts` that the bias of a finished head lacks."""
    if fit is None or fit.encoder_version is None:
        return {}
    total_count = sum(subject_counts.values())
    return {
        site_id: (1 - fraction) * count / total_count
        for site_id, count in subject_counts.items()
        if (fraction := fit.site_fractions.get(site_id, 0.0)) < _MINIMUM_SITE_FRACTION
    }


def has_outage(state: LearnerState, sealed: SealedRound, task: str) -> bool:
    """Return whether this round and the last one lack so many sites of the served head as would mark it."""
    fit, counts = state.get_served_record(task).fit, count_site_subjects(sealed, task)
    if fit is None or (head := sealed.base.heads.get(task)) is None:
        return False
    site_ids = {*sealed.task_sites[task], *head.site_weights, *head.withheld_sites}
    absent_count = sum(
        count
        for site_id, count in counts.items()
        if site_id not in site_ids and fit.site_fractions.get(site_id, 0.0) >= _MINIMUM_SITE_FRACTION
    )
    return absent_count > MAXIMUM_UNFITTED_SHARE * sum(counts.values())


def remove_absent_sites(fit: HeadFit, sealed: SealedRound, task: str) -> HeadFit:
    """Return `fit` without the sites that the round lacks, which then count as unfitted."""
    site_ids = set(sealed.task_sites[task])
    fractions = {site_id: value for site_id, value in fit.site_fractions.items() if site_id in site_ids}
    return replace(fit, site_fractions=fractions)


def record_training_steps(state: LearnerState, sealed: SealedRound, *, rate: float) -> LearnerState:
    """Record a training round at `rate`, which `state.cycle` already includes."""
    cycle, fits = state.cycle, {}
    assert cycle is not None
    for task in sealed.sums.tasks:
        settings, fit = sealed.plan.settings.tasks[task], state.get_record(task).fit
        if fit is None or fit.cycle_version != cycle.base_version:
            fit = HeadFit(cycle_version=cycle.base_version, definition=_get_definition(settings))
        lag = max(cycle.rate_sum - rate - fit.rate_sum, 0) * (1 - compute_head_rate(settings, rate))
        fits[task] = replace(record_definition(fit, settings), rate_sum=max(cycle.rate_sum - lag, 0.0))
    return replace(state.replace_fits(fits), encoder_version=sealed.plan.base_version + 1)


def record_definition(fit: HeadFit, settings: TaskSettings) -> HeadFit:
    """Record that a further round of the head's cycle had the labels of `settings`."""
    return fit if fit.definition == _get_definition(settings) else replace(fit, definition=_MIXED_DEFINITION)


def record_finishing_round(fit: HeadFit, site_ids: Collection[str], *, gain: float) -> HeadFit:
    """Record a round of `site_ids`, which has the fraction `gain` of the weight in the head's bias."""
    fractions = {site_id: (1 - gain) * value for site_id, value in fit.site_fractions.items() if gain < 1}
    fractions |= {site_id: min(fractions.get(site_id, 0.0) + gain, 1.0) for site_id in site_ids}
    return replace(fit, site_fractions=dict(sorted(fractions.items())))


def complete_fit(fit: HeadFit, state: LearnerState) -> HeadFit:
    """Record the last finishing round. It fits only a scale and a bias, which removes no lag."""
    assert state.cycle is not None
    return fit if is_lagging(fit, state.cycle) else replace(fit, encoder_version=state.encoder_version)


def add_unlisted_sites(state: LearnerState, member_counts: LabelCounts) -> LearnerState:
    """Complete each fit that `has_unlisted_sites` with the members of the first plan after the upgrade."""

    def complete_record(task: str, record: TaskRecord) -> TaskRecord:
        if not (record.fit and record.fit.has_unlisted_sites):
            return record
        site_ids = {site_id for site_id, counts in member_counts.items() if task in counts}
        listed = record.fit.site_fractions
        fractions = {site_id: 1.0 for site_id in sorted({*site_ids, *listed}) if listed.get(site_id, 1.0)}
        return replace(record, fit=replace(record.fit, site_fractions=fractions, has_unlisted_sites=False))

    def complete_model(model: ModelT) -> ModelT:
        return replace(model, tasks={task: complete_record(task, item) for task, item in model.tasks.items()})

    return replace(complete_model(state), incumbent=state.incumbent and complete_model(state.incumbent))


def is_lagging(fit: HeadFit | None, cycle: Cycle) -> bool:
    """Return whether the head has not yet made up for the training rounds of `cycle` that it missed."""
    if fit is None or fit.cycle_version != cycle.base_version:
        return True
    return cycle.rate_sum - fit.rate_sum > _MAXIMUM_LAG * cycle.peak_rate


def _get_definition(settings: TaskSettings) -> str | None:
    return settings.definition or None
