"""The validation metrics of the served model, and the alerts on them.

Sums that repeat a site's report isolate it when the site misses a round. So the sites report once on a model
that no longer changes. See journal/validation-reports.md.
"""

import math
from collections.abc import Collection, Iterator, Mapping

from msgspec.structs import replace

from mtfed.learning.drift import record_loss_check
from mtfed.learning.learner import SealedRound
from mtfed.learning.state import LearnerState, TaskValidation, read_state
from mtfed.protocol.base import encode
from mtfed.protocol.listings import extract_validation
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.validation import BestVersion, ValidationScope, ValidationSummary
from mtfed.tasks import create_task_type
from mtfed.tasks.statistics import TaskStatistics, list_outputs

_MINIMUM_SCORE_DROP = 0.02
_STANDARD_ERROR_COUNT = 2.0
_MINIMUM_CALIBRATION_COVERAGE = 0.5
_CALIBRATION_Z_LIMIT = 3.0
_RISK_RATIO_LIMIT = 1.25
_RELATIVE_BIAS_LIMIT = 0.25
"""The limit of a regression task's mean error, relative to its root mean squared error."""


def select_validation_scope(state: LearnerState, task: str) -> ValidationScope:
    if state.is_migrating:  # The sites have the features of only the challenger.
        return "change_flag"
    if (item := state.validations.get(task)) is None or not item.is_current:
        return "report"
    return "loss_change" if item.loss_check and item.loss_check.is_due else "change_flag"


def expire_validations(state: LearnerState, *, incomparable_tasks: Collection[str] = ()) -> LearnerState:
    """Have the sites report again, because the served model or the data has changed.

    `incomparable_tasks` lose the score against which a fall is measured.
    """
    validations = {
        task: replace(
            item,
            is_current=False,
            loss_check=None,
            reference=None if task in incomparable_tasks else item.reference,
        )
        for task, item in state.validations.items()
    }
    return replace(state, validations=validations)


def collect_validations(state: LearnerState, sealed: SealedRound) -> dict[str, TaskValidation]:
    """Return the metrics that describe the base version, for a round that was planned on `state`."""
    version, is_frozen = (
        sealed.plan.base_version,
        bool(state.incumbent or (state.cycle and state.cycle.has_ended)),
    )
    validations = {
        task: record_loss_check(replace(item, version=version), sealed, task)
        for task, item in state.validations.items()
        if item.is_current
    }
    for task in sealed.sums.tasks.keys() - validations.keys():
        if summary := _summarize_reports(sealed, task):
            reference = state.validations[task].reference if task in state.validations else None
            if is_frozen and summary.score is not None and not _has_fallen(summary, reference):
                reference = BestVersion(version=version, score=summary.score, summary=summary)
            validations[task] = TaskValidation(
                summary=summary, version=version, is_current=is_frozen, reference=reference
            )
    return validations


def _summarize_reports(sealed: SealedRound, task: str) -> ValidationSummary | None:
    plan, terms, member_counts = (
        sealed.plan,
        list_outputs(sealed.sums.outputs[task])[0],
        sealed.member_counts[task],
    )
    subject_counts = {site_id: member_counts[site_id] for site_id in sealed.task_sites[task]}
    total_count = sum(member_counts.values()) + sum(
        max(counts.get(task, 0) - member_counts.get(site_id, 0), 0)
        for site_id, counts in plan.noisy_counts.items()
    )
    share_count = sum(plan.members[site_id].noise_scope == "all" for site_id in subject_counts)
    return create_task_type(plan.settings.tasks[task]).summarize_validation(
        sealed.sums.outputs[task],
        coverage=_count_reported_subjects(terms, subject_counts) / total_count,
        is_masked=plan.masking is not None,
        noise_ratio=share_count / plan.reporting_site_counts[task],
    )


def _count_reported_subjects(terms: TaskStatistics, subject_counts: Mapping[str, int]) -> float:
    """Return the sum of `subject_counts` over the sites that reported."""
    sums, delivered_count = terms["validation"], sum(subject_counts.values())
    if round(float(sums["site_count"])) >= len(subject_counts):
        return delivered_count
    return min(max(float(sums["training_subject_count"]), 0.0), delivered_count)


def find_best_versions(latest: Manifest) -> dict[str, BestVersion]:
    """Return each trained task's last scored version. A worse model is never promoted, so it is the best."""
    parent = extract_validation(encode(latest))  # An earlier release's state lacks these.
    validations = read_state(latest).validations | {
        task: TaskValidation(summary=summary, version=parent.version)
        for task, summary in parent.tasks.items()
    }
    return {
        task: BestVersion(version=item.version, score=item.summary.score, summary=item.summary)
        for task, item in validations.items()
        if item.version >= max(latest.specification_version, 1) and item.summary.score is not None
        if task in latest.heads and latest.heads[task].changed_version
    }


def list_task_alerts(latest: Manifest) -> dict[str, str]:
    """Return a message for each task whose completed head has fallen or is miscalibrated."""
    return {
        task: f"task {task} " + "; it ".join(problems)
        for task, item in read_state(latest).validations.items()
        if task in latest.heads and latest.heads[task].changed_version and item.is_current
        if (problems := list(_describe_problems(item.summary, item.reference)))
    }


def _describe_problems(summary: ValidationSummary, reference: BestVersion | None) -> Iterator[str]:
    if reference and _has_fallen(summary, reference):
        yield (
            f"is falling: its {summary.score_name} is {summary.score:.3f}, against {reference.score:.3f} in "
            f"version {reference.version}, which may not suit the current data. Check features.csv and the "
            "sites' exports. To accept the fall, run `mtfed admin retrain` after the cycle has ended"
        )
    if summary.coverage >= _MINIMUM_CALIBRATION_COVERAGE and _is_miscalibrated(summary):
        yield f"is miscalibrated: {_describe_calibration(summary)}"


def _has_fallen(summary: ValidationSummary, reference: BestVersion | None) -> bool:
    """Return whether neither sampling error nor the sites that only one score has explain the fall."""
    if reference is None or summary.score is None:
        return False
    fall, former = reference.score - summary.score, reference.summary
    error = math.hypot(summary.score_standard_error or 0, former.score_standard_error or 0)
    # A score is a mean over sites with a range of about 1, so absent sites move it by at most their share.
    margin = _STANDARD_ERROR_COUNT * error + abs(summary.coverage - former.coverage)
    return fall > max(margin, _MINIMUM_SCORE_DROP)


def _is_miscalibrated(summary: ValidationSummary) -> bool:
    """Return whether the mean error is both statistically significant and large."""
    if summary.mean_error is None or abs(summary.calibration_z_score or 0.0) < _CALIBRATION_Z_LIMIT:
        return False
    if summary.squared_error is not None:
        return abs(summary.mean_error) > _RELATIVE_BIAS_LIMIT * math.sqrt(summary.squared_error)
    ratio = summary.predicted_over_observed
    return ratio is None or not 1 / _RISK_RATIO_LIMIT <= ratio <= _RISK_RATIO_LIMIT


def _describe_calibration(summary: ValidationSummary) -> str:
    if summary.squared_error is not None or summary.predicted_over_observed is None:
        label = "clipped label" if summary.is_clipped else "label"
        return f"its mean prediction differs from the mean {label} by {summary.mean_error:+.3g}"
    return f"it predicts {summary.predicted_over_observed:.2f} times the observed risk"
