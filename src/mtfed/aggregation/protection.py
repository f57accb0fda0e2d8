"""Which members really add to a round's noise and to its encoder. See journal/single-sites-under-masks.md.

A sum's noise is divided only among the sites that add it, so no site's policy lowers another's protection.
"""

import math
from collections import Counter
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field

from mtfed.protocol.learning import TrainingSettings
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.masking import NoiseScope, has_dominant_site, has_trainer_quorum

LabelCounts = Mapping[str, Mapping[str, int]]


@dataclass(frozen=True)
class SitePolicy:
    """What a site has registered of its policy."""

    noise_scope: NoiseScope = "all"
    masked_only_tasks: Collection[str] = ()
    allows_reduced_encoder_noise: bool = False
    noisy_counts: Mapping[str, int] = field(default_factory=dict)
    withheld_tasks: Collection[str] = ()
    """Those whose labels contradict the median site's. The site still counts toward their quorums."""

    def compute_noise_factor(self, training: TrainingSettings) -> float:
        """Return the multiple of the plan's `encoder_noise_variances` that the site adds."""
        if self.noise_scope not in ("all", "training"):
            return 0.0
        return training.reduced_noise_factor if self.allows_reduced_encoder_noise else 1.0


def count_noise_sites(
    label_counts: LabelCounts,
    policies: Mapping[str, SitePolicy],
    quorums: Mapping[str, int],
    scopes: tuple[NoiseScope, ...],
) -> dict[str, int]:
    """Return how many sites with one of `scopes` a task's sum has at its quorum, but at least 1."""
    site_counts = Counter(task for counts in label_counts.values() for task in counts)
    other_counts = Counter(
        task
        for site_id, counts in label_counts.items()
        if policies[site_id].noise_scope not in scopes
        for task in counts
    )
    return {
        task: max(min(quorums[task], math.ceil(2 * count / 3)) - other_counts[task], 1)
        for task, count in site_counts.items()
    }


def list_budget_only_tasks(
    members: LabelCounts, registered_counts: LabelCounts, policies: Mapping[str, SitePolicy]
) -> tuple[str, ...]:
    """Return `RoundPlan.budget_only_tasks`. A budget's registered count measures its sums' precision."""
    tasks = []
    for task in sorted({task for counts in members.values() for task in counts}):
        pairs = [
            (policies[site_id].noisy_counts.get(task, 0), registered_counts[site_id][task])
            for site_id, counts in members.items()
            if task in counts
        ]
        counts, precisions = zip(*pairs, strict=True)
        variance = math.fsum(count * count / precision for count, precision in pairs)
        if all(counts) and sum(counts) ** 2 / variance >= sum(precisions) / 2:
            tasks.append(task)
    return tuple(tasks)


def select_encoder_counts(
    label_counts: LabelCounts,
    policies: Mapping[str, SitePolicy],
    *,
    pooled_tasks: Collection[str],
    untrained_tasks: Collection[str],
) -> LabelCounts:
    """Return the sites that train the encoder, with the counts of the tasks on which they do."""
    selected = {
        site_id: {
            task: count
            for task, count in counts.items()
            if task not in untrained_tasks
            and (task in pooled_tasks or task not in policies[site_id].masked_only_tasks)
        }
        for site_id, counts in label_counts.items()
    }
    return {site_id: counts for site_id, counts in selected.items() if counts}


def scale_noise_variances(
    variances: Mapping[str, float],
    totals: Mapping[str, int],
    encoder_counts: LabelCounts,
    noise_factors: Mapping[str, float],
) -> dict[str, float]:
    """Raise each task's variance per subject, so that the sites that add encoder noise add all of it.

    `noise_factors` has the multiple of that variance that each site's subjects add to the sum. The sum gets
    as much noise as if all sites of the task had the highest one.
    """

    def scale_variance(task: str, variance: float) -> float:
        site_ids = [site_id for site_id, counts in encoder_counts.items() if task in counts]
        if not (highest := max((noise_factors[site_id] for site_id in site_ids), default=0)):
            return variance
        noisy_total = math.fsum(
            noise_factors[site_id] / highest * encoder_counts[site_id][task] for site_id in site_ids
        )
        return variance * (totals[task] / noisy_total)

    return {task: scale_variance(task, variance) for task, variance in variances.items()}


def list_trainer_groups(
    trainers: Collection[str], policies: Mapping[str, SitePolicy], base: Manifest
) -> list[set[str]]:
    """Return the sets of `trainers` that a tensor's sum is expected to have, each before its supersets.

    A site with a budget trains only one tensor, and one that has missed the round of `base` may return.
    """
    other_sites = {site_id for site_id in trainers if policies[site_id].noise_scope != "budget"}
    present_sites = {receipt.site_id for receipt in base.receipts}.intersection(trainers)
    return [other_sites & present_sites, present_sites, other_sites, set(trainers)]


def can_train_encoder(trainers: Collection[str], base: Manifest) -> bool:
    """Return whether the round of `base` had enough of `trainers` for the release of the encoder's sum."""
    count = sum(receipt.site_id in trainers for receipt in base.receipts)
    return has_trainer_quorum(
        trainer_count=count, idle_count=len(base.receipts) - count, quorum=base.encoder_quorum
    )


def has_lone_site(weights: Mapping[str, float], policies: Mapping[str, SitePolicy], base: Manifest) -> bool:
    """Return whether in effect at most one site would train the tensors that sites with a budget do not.

    `weights` has the sites that train the encoder.
    A site that has missed the round of `base` is expected to miss this one.
    """
    other_sites = {site_id for site_id in weights if policies[site_id].noise_scope != "budget"}
    present_sites = {receipt.site_id for receipt in base.receipts} or other_sites
    present_weights = [weights[site_id] for site_id in other_sites & present_sites]
    return len(other_sites) < len(weights) and (not present_weights or has_dominant_site(present_weights))
