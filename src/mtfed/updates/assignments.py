"""A site's part of a round's plan."""

from msgspec.structs import replace

from mtfed.learning.directive import get_directive
from mtfed.learning.lifecycle import DEFAULT_LEARNER
from mtfed.learning.weights import (
    compute_task_shares,
    normalize_weights,
)
from mtfed.protocol.errors import ErrorCode, RequestError
from mtfed.protocol.label_checks import LabelCheck
from mtfed.protocol.learning import TrainingDirective
from mtfed.protocol.outputs import get_task_name
from mtfed.protocol.rounds import Assignment, Member, RoundPlan
from mtfed.updates.row_limits import select_sample_fractions


def get_member(plan: RoundPlan, site_id: str) -> Member:
    if site_id not in plan.members:
        raise RequestError(
            ErrorCode.NOT_MEMBER, f"site {site_id} is not a member of round {plan.round_number}"
        )
    return plan.members[site_id]


def _select_label_checks(plan: RoundPlan, site_id: str) -> dict[str, LabelCheck]:
    directive = get_directive(plan)
    tasks = {task for task, site_ids in directive.withholding_sites.items() if site_id in site_ids}
    return {
        output: replace(check, is_withheld=True) if get_task_name(output) in tasks else check
        for output, check in directive.label_checks.items()
    }


def create_assignment(plan: RoundPlan, site_id: str, *, seconds_remaining: float) -> Assignment:
    """Return the part of `plan` that concerns `site_id`, in time independent of the member count."""
    member = get_member(plan, site_id)
    shares = compute_task_shares(member.label_counts, plan.task_weights, plan.total_label_counts)
    # A head that stays zero fits the same error anew in each round. The encoder gradient of that fit never
    # vanishes, and would make the encoder diverge (journal/new-user-check.md).
    loss_weights = {
        task: 0.0 if task in plan.untrained_tasks else share
        for task, share in normalize_weights(shares).items()
    }
    noise_site_counts = plan.reporting_site_counts if member.noise_scope == "all" else plan.noise_site_counts
    training = plan.settings.training
    if training.reduced_noise_factor < 1 and not member.allows_reduced_encoder_noise:
        # The plan counts on all of this site's noise, even if it has consented since.
        training = replace(training, encoder_noise=1.0)
    directive = TrainingDirective(
        training=training,
        tasks=plan.settings.tasks,
        loss_weights=loss_weights,
        noise_site_counts={task: noise_site_counts[task] for task in shares},
        budget_only_tasks=tuple(task for task in plan.budget_only_tasks if task in shares),
        encoder_noise_variances={task: plan.encoder_noise_variances[task] for task in shares if plan.code},
        capped_counts={task: member.label_counts[task] for task in member.uncapped_counts},
        batch_size_limit=plan.batch_size_limit,
        sample_fractions=select_sample_fractions(plan, member),
        extra_fields={
            task: fields for task, fields in get_directive(plan).extra_fields.items() if task in shares
        },
        label_checks=_select_label_checks(plan, site_id),
        shares_validation_noise=plan.masking is not None,
        is_last_round_unread=plan.is_last_round_unread,
    )
    return Assignment(
        epoch=plan.epoch,
        round_number=plan.round_number,
        base_version=plan.base_version,
        base_model_hash=plan.base_model_hash,
        seconds_remaining=max(seconds_remaining, 0.0),
        code=plan.code,
        task_shares={task: member.weight_factor * share for task, share in shares.items()},
        label_counts=member.label_counts | member.uncapped_counts,
        path_ranges={task: value for task, value in plan.path_ranges.items() if task in shares},
        trains_only_inputs=plan.trains_only_inputs,
        clip_factor=plan.settings.aggregation.clip_factor,
        target_seconds=plan.target_seconds,
        masking=plan.masking,
        evaluated_version=plan.evaluation.version if plan.evaluation else None,
        directive=DEFAULT_LEARNER.direct_site(plan, directive),
    )
