"""Sums over subjects in which each subject's term is bounded, and the noise that covers one subject.

A new sum is a `SumFunction` in `trainer.SUM_FUNCTIONS`, and one of the round's `extra_fields`. The trainer
bounds it and adds its noise, with or without a privacy budget.
"""

import math
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass

import numpy as np
import torch
from numpy.typing import NDArray

from mtfed.model.noise import derive_key, draw_normal_vector
from mtfed.model.training.local_round import RoundContext
from mtfed.tasks.statistics import (
    NOISE_RATIO,
    Doubles,
    flatten_statistics,
)


@dataclass(frozen=True, kw_only=True)
class SubjectSum:
    """One field of a task's statistics, before the bound and the noise.

    A subject's terms must depend only on its own rows and on the round's inputs. Under a privacy budget, a
    site scales the sum down until its noise is the site's share. So a mean needs its count among the terms.
    """

    task: str
    field: str
    terms: Doubles
    """`[row_count, value_count]`, in the order of the flattened field."""
    subject_ids: NDArray[np.integer]
    bound: float
    """The largest norm of one subject's summed terms. The sum's noise is `NOISE_RATIO` times that."""
    spends_budget: bool = True
    """If not, a site with a privacy budget sends only its share of the noise."""
    group: str = ""
    """Under a privacy budget, a task's sums of one group cost as much as one sum. Their `terms` have the same
    rows, and a subject's are scaled down until their squared norms over their bounds add up to at most 1."""
    expansion_factor: float = 1.0
    """How many of the site's subjects each of a sample's stands for. It must not depend on the labels."""
    constant_noise_variance: float = 0.0
    """For a sum that rounds repeat, see `CONSTANT_NOISE_VARIANCE`. A privacy budget pays for each instead."""

    def sum_terms(self) -> Doubles:
        return sum_bounded_terms(self.terms, self.subject_ids, self.bound)


class BoundedSum(SubjectSum):
    """A sum whose terms are too long to keep for all subjects. `terms` is the total of the bounded ones."""

    @classmethod
    def create_empty(cls, task: str, field: str, length: int, bound: float) -> "BoundedSum":
        terms, subject_ids = np.zeros((1, length)), np.zeros(1, np.intp)
        return cls(
            task=task, field=field, terms=terms, subject_ids=subject_ids, bound=bound, spends_budget=False
        )

    def sum_terms(self) -> Doubles:
        total: Doubles = self.terms[0]
        return total


SumFunction = Callable[[RoundContext], Iterable[SubjectSum]]
"""It yields nothing in a round that lacks its field. Which sums it yields must not depend on the data."""


def sum_bounded_terms(terms: NDArray[np.floating], subject_ids: NDArray[np.integer], bound: float) -> Doubles:
    """Add up the rows of `terms`, with each subject's sum scaled down to a norm of at most `bound`.

    A subject with a non-finite term counts as 0, because a failure would reveal that subject.
    """
    subjects, subject_indexes = np.unique(subject_ids, return_inverse=True)
    subject_terms = torch.zeros(len(subjects), terms.shape[1], dtype=torch.float64)
    subject_terms.index_add_(0, torch.from_numpy(subject_indexes), torch.tensor(terms, dtype=torch.float64))
    norms = subject_terms.norm(dim=1)
    if not (is_finite := norms.isfinite()).all():
        subject_terms, norms = subject_terms[is_finite], norms[is_finite]
    sums: Doubles = ((norms / bound).clamp(min=1).reciprocal() @ subject_terms).numpy()
    return sums


def sum_group(items: Sequence[SubjectSum]) -> Doubles:
    """Return the concatenated sums of one group over their bounds. A subject adds a norm of at most 1."""
    first, *others = items
    if not others:
        return first.sum_terms() / first.bound
    assert all(np.array_equal(item.subject_ids, first.subject_ids) for item in others)
    return sum_bounded_terms(np.hstack([item.terms / item.bound for item in items]), first.subject_ids, 1.0)


def equalize_subject_weights(weights: NDArray[np.floating], subject_indexes: NDArray[np.integer]) -> Doubles:
    """Return the rows' `weights`, scaled so that all subjects have the same part of a total of 1."""
    equalized: Doubles = weights / np.bincount(subject_indexes, weights)[subject_indexes]
    return equalized / math.fsum(equalized)


def compute_noise_share(site_count: int, expansion_factor: float = 1.0) -> float:
    """Return the factor on a sum's noise that gives one of `site_count` sites its share.

    If a sampled subject stands for `expansion_factor` subjects, the site alone adds what makes the sum's
    noise as many times larger.
    """
    return math.sqrt(1 / site_count + expansion_factor**2 - 1)


def add_noise(context: RoundContext, values: Doubles, scales: Doubles, key: bytes) -> None:
    """Add normal noise with the standard deviations `scales` to `values`, in place."""
    key = context.inputs.derive_noise_key(key, values[scales != 0].tobytes() + scales.tobytes())
    values += scales * draw_normal_vector(key, len(values))


def store_sum(context: RoundContext, item: SubjectSum, sums: Doubles, *, noise_scale: float = 0.0) -> None:
    """Put `sums` into the field of `item`, with exactly the site's share of the noise.

    `noise_scale` is the standard deviation of the noise that `sums` already have.
    """
    site_count = context.directive.noise_site_counts[item.task]
    share = NOISE_RATIO * item.bound * compute_noise_share(site_count, item.expansion_factor)
    values = flatten_statistics(context.statistics[item.task][item.field])
    values[:] = sums * item.expansion_factor * (share / max(noise_scale, share))
    if context.minimum_subject_count or context.has_budget:
        scales = np.full(len(values), math.sqrt(max(share**2 - noise_scale**2, 0)))
        add_noise(context, values, scales, derive_key(context.key, "sum", item.task, item.field))
    if item.constant_noise_variance and context.minimum_subject_count and not context.has_budget:
        # It cancels in the difference of two rounds, which therefore keep all of their own noise.
        key = derive_key(context.secret_seed, "constant", item.task, item.field)
        values += share * math.sqrt(item.constant_noise_variance) * draw_normal_vector(key, len(values))
