"""The weights of a site's labelled rows, and the rows that it draws in a round."""

import math
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from mtfed.codec import Vector
from mtfed.data.dataset import Dataset
from mtfed.data.labels.classes import split_classes
from mtfed.protocol.learning import TrainingSettings

SUBJECT_WEIGHT_FACTOR = 3
"""A subject's weight is its row count, up to this multiple of the median subject's."""
EPOCH_COUNT = 2.0
"""A round's steps cover the site's rows this many times, within the limits of the batch size."""
MAXIMUM_BATCH_FACTOR = 8
"""The largest batch is this multiple of `batch_size`."""
MAXIMUM_HEAD_SUBJECT_COUNT = 65_536
"""A task with more subjects at a site gets a sample of about this many for its head's terms."""
HEAD_ROWS_PER_SUBJECT = 4
"""The expected number of a subject's rows in a head's sample, besides the rows of a rare class."""

_HEAD_SAMPLE_COST = 4096 * 40_000_000
"""A head sample's subjects times the encoder's parameters are at most this."""
_MINIMUM_HEAD_SUBJECT_COUNT = 400
"""No sample of a task has fewer subjects, because its noise grows with the subjects that each stands for."""
_RARE_CLASS_SUBJECT_COUNT = 128
"""A reduced head sample keeps about this many subjects of each class, or all that the class has."""
_MINIMUM_TASK_SHARE = 0.05
"""A task's rows are drawn as if it had at least this fraction of the loss weights."""

Rows = NDArray[np.intp]


@dataclass(frozen=True)
class Sample:
    rows: Rows
    weights: Vector
    """`[row_count, task_count]`. `weights[:, t] @ losses` estimates the mean loss of task t at the site."""


@dataclass(frozen=True)
class Batches:
    sample: Sample
    """Its weights are those of one step's estimate."""
    steps: list[Rows]
    """Each step's consecutive indexes in `sample`."""
    required_draw_count: int
    """Training must use this many draws before it stops, to meet the subject minimum."""


@dataclass(frozen=True, kw_only=True)
class SiteScale:
    """How a site's local steps depend on its size, so that a subject counts alike at any site.

    A step is divided by its gradient's RMS, which is mostly sampling noise, and so grows with the root of the
    batch size. A small site would also fit its few subjects within a few steps. So it moves only
    `local_fraction` as far, and multiplies its delta by `gain`. See journal/small-sites.md.
    """

    subject_count: int
    local_fraction: float
    """The site's subjects, over those of a site that just fills the largest batches."""
    gain: float
    head_fraction: float
    """The site's subjects, over those of the smallest batch. It scales the training heads' rate."""


def compute_site_scale(subject_count: int, settings: TrainingSettings) -> SiteScale:
    full_count = MAXIMUM_BATCH_FACTOR * settings.batch_size * max(settings.step_count, 1) / EPOCH_COUNT
    local_fraction = min(subject_count / full_count, 1)
    return SiteScale(
        subject_count=subject_count,
        local_fraction=local_fraction,
        gain=1 / local_fraction / math.sqrt(max(local_fraction, 1 / MAXIMUM_BATCH_FACTOR)),
        head_fraction=min(subject_count / settings.batch_size, 1),
    )


def compute_head_subject_limit(parameter_count: int) -> int:
    """Return how many subjects of a task a site embeds in a round, for an encoder of `parameter_count`."""
    return min(_HEAD_SAMPLE_COST // parameter_count, MAXIMUM_HEAD_SUBJECT_COUNT)


def compute_row_weights(subject_indexes: Rows) -> NDArray[np.float64]:
    """Return weights that add up to 1, for rows whose subjects are numbered from 0 without a gap."""
    row_counts = np.bincount(subject_indexes)
    limit = SUBJECT_WEIGHT_FACTOR * np.quantile(row_counts, 0.5, method="lower")
    subject_weights = np.minimum(row_counts, limit)
    weights: NDArray[np.float64] = (subject_weights / subject_weights.sum() / row_counts)[subject_indexes]
    return weights


class LabelClass:
    """The rows of one of `split_classes`, grouped by subject."""

    def __init__(self, rows: Rows, subject_ids: NDArray[np.int64]) -> None:
        self.rows = rows[np.argsort(subject_ids[rows], kind="stable")]
        _, self._starts, self._row_counts = np.unique(
            subject_ids[self.rows], return_index=True, return_counts=True
        )
        self.subject_count = len(self._starts)

    def draw_subjects(self, count: int, generator: np.random.Generator) -> tuple[Rows, NDArray[np.float64]]:
        """Return one row each of `count` distinct subjects, and that probability for each of `self.rows`."""
        subjects = generator.choice(self.subject_count, count, replace=False)
        rows = self.rows[self._starts[subjects] + generator.integers(self._row_counts[subjects])]
        return rows, np.repeat(count / self.subject_count / self._row_counts, self._row_counts)

    def reduce_rows(self, function: np.ufunc, values: NDArray[Any]) -> NDArray[Any]:
        """Reduce `values`, which has an entry for each row of the dataset, to one for each subject."""
        return function.reduceat(values[self.rows], self._starts)


class RowSampler:
    """Draws rows of `dataset`. The columns of a sample's weights are in the order of the given tasks.

    A sample has `minimum_subject_count` subjects of each class of each task, or all that the class has.
    """

    def __init__(self, dataset: Dataset, head_subject_limit: int = MAXIMUM_HEAD_SUBJECT_COUNT) -> None:
        self.dataset = dataset
        self._subject_indexes = np.unique(dataset.subject_ids, return_inverse=True)[1]
        self._head_subject_limit = head_subject_limit
        self.subject_counts: dict[str, int] = {}
        """It has the tasks with at least one label."""
        self.classes: dict[str, list[LabelClass]] = {}
        self._weights: dict[str, Vector] = {}
        for task, labels in dataset.labels.items():
            if len(rows := np.flatnonzero(~np.isnan(labels))):
                subjects, subject_indexes = np.unique(dataset.subject_ids[rows], return_inverse=True)
                self.subject_counts[task] = len(subjects)
                self.classes[task] = [
                    LabelClass(part, dataset.subject_ids) for part in split_classes(labels) if len(part)
                ]
                self._weights[task] = np.zeros(dataset.row_count, np.float32)
                self._weights[task][rows] = compute_row_weights(subject_indexes)

    def get_row_ratio(self, task: str) -> float:
        return sum(len(label_class.rows) for label_class in self.classes[task]) / self.subject_counts[task]

    def estimate_head_row_count(self) -> float:
        """Return the approximate size of a whole head sample for all tasks."""
        subject_count = self._subject_indexes.max() + 1
        row_count = min(self.dataset.row_count, HEAD_ROWS_PER_SUBJECT * subject_count)
        return float(min(self._head_subject_limit / subject_count, 1) * row_count)

    def compute_expansion_factor(self, task: str, fraction: float = 1.0) -> float:
        """Return how many of the task's subjects one subject of a head sample stands for, at most.

        It does not depend on the labels.
        """
        count = self.subject_counts[task]
        return max(
            count / max(fraction * min(count, self._head_subject_limit), _MINIMUM_HEAD_SUBJECT_COUNT), 1
        )

    def draw_head_sample(
        self,
        row_ratios: Mapping[str, float],
        generator: np.random.Generator,
        minimum_subject_count: int,
        fraction: float = 1.0,
    ) -> Sample:
        """Return distinct rows for the heads' terms. A task's weights estimate its rows over its row ratio.

        `row_ratios` has the federation's rows per subject for each task, or 0 for the site's own. `fraction`
        reduces the sample. The weights are divided by `compute_expansion_factor`, because the bound on a
        subject's term would clip larger ones.
        """
        subject_draws = generator.random(self.dataset.row_count)[self._subject_indexes]
        row_draws = generator.random(len(subject_draws))
        tasks, selections = row_ratios, []
        for task, row_ratio in row_ratios.items():
            row_ratio = row_ratio or self.get_row_ratio(task)
            factor = self.compute_expansion_factor(task, fraction)
            row_budget = HEAD_ROWS_PER_SUBJECT * self.subject_counts[task] / len(self.classes[task])
            inclusions, is_drawn = np.zeros(self.dataset.row_count), np.zeros(self.dataset.row_count, bool)
            for label_class in self.classes[task]:
                rows, probability = label_class.rows, min(row_budget / len(label_class.rows), 1)
                subject_fraction = min(
                    max(1 / factor, _RARE_CLASS_SUBJECT_COUNT / label_class.subject_count), 1
                )
                is_drawn[rows] = (subject_draws[rows] < subject_fraction) & (row_draws[rows] < probability)
                inclusions[rows] = inclusion = subject_fraction * probability
                if inclusion < 1:  # The additions do not depend on the other draws, so they leave no bias.
                    count = min(max(minimum_subject_count, 1), label_class.subject_count)
                    added_rows, added_probabilities = label_class.draw_subjects(count, generator)
                    is_drawn[added_rows] = True
                    inclusions[rows] += (1 - inclusion) * added_probabilities
            rows = np.flatnonzero(is_drawn)
            selections.append((rows, 1 / (factor * row_ratio * inclusions[rows])))
        all_rows = np.unique(np.concatenate([rows for rows, _ in selections]))
        sample = Sample(all_rows, np.zeros((len(all_rows), len(tasks)), np.float32))
        for index, (rows, weights) in enumerate(selections):
            sample.weights[all_rows.searchsorted(rows), index] = weights
        return sample

    def draw_batches(
        self,
        loss_weights: Mapping[str, float],
        generator: np.random.Generator,
        *,
        step_count: int,
        minimum_batch_size: int,
        minimum_subject_count: int,
        batch_size_limit: float = math.inf,
    ) -> Batches:
        """Draw the rows of all steps, in proportion to their weight in the loss."""
        total_weight = math.fsum(loss_weights.values()) or 1.0
        probabilities = np.zeros(self.dataset.row_count, np.float32)
        for task, weight in loss_weights.items():
            probabilities += max(weight / total_weight, _MINIMUM_TASK_SHARE) * self._weights[task]
        probabilities /= probabilities.sum()
        effective_row_count = 1 / float(probabilities @ probabilities)
        batch_size = max(round(EPOCH_COUNT * effective_row_count / step_count), minimum_batch_size)
        batch_size = int(min(batch_size, MAXIMUM_BATCH_FACTOR * minimum_batch_size, batch_size_limit))
        requirements = [
            (label_class, min(minimum_subject_count, label_class.subject_count))
            for task in (loss_weights if minimum_subject_count else ())
            for label_class in self.classes[task]
        ]
        sample = self._draw_sample(
            loss_weights, requirements, probabilities, step_count * batch_size, generator
        )
        first_draws = np.full(self.dataset.row_count, len(sample.rows))
        np.minimum.at(first_draws, sample.rows, np.arange(len(sample.rows)))
        required_draw_counts = [
            int(np.sort(label_class.reduce_rows(np.minimum, first_draws))[count - 1]) + 1
            for label_class, count in requirements
        ]
        return Batches(
            Sample(sample.rows, step_count * sample.weights),
            steps=np.array_split(np.arange(len(sample.rows)), step_count),
            required_draw_count=max(required_draw_counts, default=0),
        )

    def _draw_sample(
        self,
        tasks: Collection[str],
        requirements: Iterable[tuple[LabelClass, int]],
        probabilities: Vector,
        draw_count: int,
        generator: np.random.Generator,
    ) -> Sample:
        """Draw by `probabilities`, and add subjects of each class that could otherwise have too few.

        The additions do not depend on the other draws, so dividing by the expected counts leaves no bias.
        """
        draws = [_draw_systematically(probabilities, draw_count, generator)]
        expected_counts = draw_count * probabilities
        is_certain = expected_counts > 1.001  # The margin covers float32 rounding.
        for label_class, count in requirements:
            if label_class.reduce_rows(np.logical_or, is_certain).sum() < count:
                rows, row_probabilities = label_class.draw_subjects(count, generator)
                draws.append(rows)
                expected_counts[label_class.rows] += row_probabilities
        rows = generator.permutation(np.concatenate(draws))
        weights = np.stack([self._weights[task][rows] for task in tasks], axis=1)
        return Sample(rows, weights / expected_counts[rows, None])


def _draw_systematically(weights: Vector, draw_count: int, generator: np.random.Generator) -> Rows:
    """Return rows in random order. The number of draws of each is its expected number, rounded randomly."""
    rows = generator.permutation(np.flatnonzero(weights))
    boundaries = weights[rows].cumsum(dtype=np.float64)
    points = (generator.permutation(draw_count) + generator.random()) * (boundaries[-1] / draw_count)
    draws: Rows = rows[boundaries[:-1].searchsorted(points)]
    return draws
