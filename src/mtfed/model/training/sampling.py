"""The weights of a site's labelled rows, and the rows that it draws in a round."""

import math
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from mtfed.codec import Vector
from mtfed.data.dataset import Dataset
from mtfed.data.features.subject_index import Rows as Rows
from mtfed.data.features.subject_index import hash_integers, merge_indexes
from mtfed.learning.row_weights import estimate_row_ratio, limit_row_counts
from mtfed.model.training.label_classes import LabelClass, list_label_classes
from mtfed.protocol.learning import MAXIMUM_BATCH_FACTOR, TrainingSettings

SUBJECT_WEIGHT_FACTOR = 3
"""A subject's weight is its row count, up to this multiple of the median subject's."""
EPOCH_COUNT = 2.0
"""A round's steps cover the site's rows this many times, within the limits of the batch size."""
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


def compute_site_scale(
    subject_count: int, settings: TrainingSettings, batch_size_limit: float = math.inf
) -> SiteScale:
    """The gain also makes up for the shorter steps of batches that `batch_size_limit` reduces."""
    full_count = MAXIMUM_BATCH_FACTOR * settings.batch_size * max(settings.step_count, 1) / EPOCH_COUNT
    local_fraction = min(subject_count / full_count, 1)
    batch_fraction = min(local_fraction, batch_size_limit / (MAXIMUM_BATCH_FACTOR * settings.batch_size))
    return SiteScale(
        subject_count=subject_count,
        local_fraction=local_fraction,
        gain=1 / local_fraction / math.sqrt(max(batch_fraction, 1 / MAXIMUM_BATCH_FACTOR)),
        head_fraction=min(subject_count / settings.batch_size, 1),
    )


def compute_head_subject_limit(parameter_count: int) -> int:
    """Return how many subjects of a task a site embeds in a round, for an encoder of `parameter_count`."""
    return min(_HEAD_SAMPLE_COST // parameter_count, MAXIMUM_HEAD_SUBJECT_COUNT)


def compute_row_weights(subject_indexes: Rows) -> NDArray[np.float64]:
    """Return weights that add up to 1, for rows whose subjects are numbered from 0 without a gap."""
    return _weigh_subject_rows(np.bincount(subject_indexes))[subject_indexes]


def _weigh_subject_rows(row_counts: NDArray[np.integer]) -> NDArray[np.float64]:
    """Return the weight of one row of each subject. Those of all rows add up to 1."""
    limit = SUBJECT_WEIGHT_FACTOR * np.quantile(row_counts[row_counts > 0], 0.5, method="lower")
    subject_weights = np.minimum(row_counts, limit)
    weights: NDArray[np.float64] = subject_weights / subject_weights.sum() / row_counts.clip(min=1)
    return weights


class RowSampler:
    """Draws rows of `dataset`. The columns of a sample's weights are in the order of the given tasks.

    A sample has `minimum_subject_count` subjects of each class of each task, or all that the class has.
    """

    def __init__(
        self,
        dataset: Dataset,
        head_subject_limit: int = MAXIMUM_HEAD_SUBJECT_COUNT,
        task_subject_counts: Mapping[str, int] = {},
    ) -> None:
        self.dataset = dataset
        self.index = dataset.subject_index
        self._head_subject_limit = head_subject_limit
        self.classes = {
            task: classes for task in dataset.labels if (classes := list_label_classes(dataset, task))
        }
        """It has the tasks with at least one label."""
        self.row_counts = {
            task: sum((label_class.row_counts for label_class in classes[1:]), classes[0].row_counts)
            for task, classes in self.classes.items()
        }
        """Each subject's labelled rows."""
        self.subject_counts = {
            task: int(np.count_nonzero(counts)) for task, counts in self.row_counts.items()
        }
        self.task_subject_counts = self.subject_counts | dict(task_subject_counts)
        """For an interval, those of its whole task. Unlike `subject_counts`, none follows the labels."""
        self._row_weights = {task: _weigh_subject_rows(counts) for task, counts in self.row_counts.items()}

    def count_weighted_rows(self, task: str, row_ratio: float) -> NDArray[np.float64]:
        """Return each subject's rows that count at the federation's `row_ratio`, or for 0 at the site's."""
        counts = self.row_counts[task]
        return limit_row_counts(counts, row_ratio or estimate_row_ratio(counts))

    def compute_expansion_factor(self, task: str, fractions: Mapping[str, float] = {}) -> float:
        """Return how many of the task's subjects one subject of a head sample stands for, at most.

        It does not depend on the labels. `fractions` are the directive's `sample_fractions`.
        """
        limit = max(fractions.get(task, 1) * self._head_subject_limit, _MINIMUM_HEAD_SUBJECT_COUNT)
        return max(self.task_subject_counts[task] / limit, 1)

    def draw_head_sample(
        self,
        row_ratios: Mapping[str, float],
        generator: np.random.Generator,
        minimum_subject_count: int,
        fractions: Mapping[str, float] = {},
    ) -> Sample:
        """Return distinct rows for the heads' terms. A task's weights estimate those of `row_weights`.

        `row_ratios` has the federation's row ratio for each task. While that is 0, every subject has the
        weight 1: the site's own ratio would let one subject change all terms.
        The weights are divided by `compute_expansion_factor`, because the bound on a subject's term would
        clip larger ones. A task's rows do not depend on the other tasks.
        """
        subject_draws, row_key = generator.random(len(self.index)), int(generator.integers(2**63))
        tasks, selections, initial_state = row_ratios, [], generator.bit_generator.state
        for task, row_ratio in row_ratios.items():
            factor, parts, weights = self.compute_expansion_factor(task, fractions), [], []
            row_budget = HEAD_ROWS_PER_SUBJECT * self.subject_counts[task] / len(self.classes[task])
            row_counts = self.row_counts[task].clip(min=1)
            kept_fractions = self.count_weighted_rows(task, row_ratio) / row_counts
            row_weights = kept_fractions / row_ratio if row_ratio else 1 / row_counts
            has_additions = False
            for label_class in self.classes[task]:
                class_row_count = kept_fractions @ label_class.row_counts
                probabilities = np.minimum(row_budget / class_row_count * kept_fractions, 1)
                subject_fraction = min(
                    max(1 / factor, _RARE_CLASS_SUBJECT_COUNT / label_class.subject_count), 1
                )
                subjects = np.flatnonzero((subject_draws < subject_fraction) & (label_class.row_counts > 0))
                rows = self.index.list_rows(subjects)[0]
                rows = rows[label_class.contains_rows(rows)]
                draws = hash_integers(rows, row_key) / 2.0**64  # Tasks share their rows.
                rows, count = rows[draws < probabilities[self.index.find_subjects(rows)]], 0
                # The additions do not depend on the other draws, so they leave no bias.
                if subject_fraction * probabilities[label_class.row_counts > 0].min() < 1:
                    count = min(max(minimum_subject_count, 1), label_class.subject_count)
                    if not has_additions:  # Each task's start from one state, whatever the others have drawn.
                        generator.bit_generator.state, has_additions = initial_state, True
                    rows = np.union1d(rows, label_class.draw_subjects(count, generator))
                subjects = self.index.find_subjects(rows)
                inclusions = subject_fraction * probabilities[subjects]
                inclusions += (1 - inclusions) * label_class.compute_probabilities(count, rows)
                parts.append(rows)
                weights.append(row_weights[subjects] / (factor * inclusions))
            selections.append((np.concatenate(parts), np.concatenate(weights)))
        all_rows = merge_indexes(rows for rows, _ in selections)
        sample = Sample(all_rows, np.zeros((len(all_rows), len(tasks)), np.float32))
        for index, (rows, task_weights) in enumerate(selections):
            sample.weights[all_rows.searchsorted(rows), index] = task_weights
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
        """Draw the rows of all steps, in proportion to their weight in the loss.

        `batch_size_limit` also counts the rows that the subject minimum adds.
        """
        total_weight = math.fsum(loss_weights.values()) or 1.0
        shares = {
            task: max(weight / total_weight, _MINIMUM_TASK_SHARE) for task, weight in loss_weights.items()
        }
        shares = {task: share / math.fsum(shares.values()) for task, share in shares.items()}
        maximum_batch_size = MAXIMUM_BATCH_FACTOR * minimum_batch_size
        row_count = self._count_effective_rows(shares, limit=maximum_batch_size * step_count / EPOCH_COUNT)
        batch_size = max(round(EPOCH_COUNT * row_count / step_count), minimum_batch_size)
        requirements = [
            (label_class, min(minimum_subject_count, label_class.subject_count))
            for task in (loss_weights if minimum_subject_count else ())
            for label_class in self.classes[task]
        ]
        draw_limit = step_count * batch_size_limit - sum(count for _, count in requirements)
        draw_count = int(min(step_count * batch_size, max(draw_limit, step_count * minimum_batch_size)))
        sample = self._draw_sample(shares, requirements, draw_count, generator)
        subject_ids, required_draw_counts = self.dataset.subject_ids[sample.rows], []
        for label_class, count in requirements:
            draws = np.flatnonzero(label_class.contains_rows(sample.rows))
            first_draws = np.sort(draws[np.unique(subject_ids[draws], return_index=True)[1]])
            required_draw_counts.append(int(first_draws[count - 1]) + 1)
        return Batches(
            Sample(sample.rows, step_count * sample.weights),
            steps=np.array_split(np.arange(len(sample.rows)), step_count),
            required_draw_count=max(required_draw_counts, default=0),
        )

    def _count_effective_rows(self, shares: Mapping[str, float], *, limit: float) -> float:
        """Return the inverse of the sum of the rows' squared weights, or `limit` if that is lower."""
        # The triangle inequality bounds each subject's part, which saves a large site a pass over its rows.
        norms = np.zeros(len(self.index))
        for task, share in shares.items():
            norms += share * self._row_weights[task] * np.sqrt(self.row_counts[task])
        if np.square(norms).sum() * limit <= 1:
            return limit
        subjects = self.index.find_subjects(np.arange(self.dataset.row_count))
        weights = np.zeros(self.dataset.row_count)
        for task, share in shares.items():
            weights += (share * self._row_weights[task])[subjects] * ~np.isnan(self.dataset.labels[task])
        return min(1 / float(np.square(weights).sum()), limit)

    def _draw_sample(
        self,
        shares: Mapping[str, float],
        requirements: Sequence[tuple[LabelClass, int]],
        draw_count: int,
        generator: np.random.Generator,
    ) -> Sample:
        """Draw by the tasks' `shares`, and add subjects of each class that could otherwise have too few.

        The additions do not depend on the other draws, so dividing by the expected counts leaves no bias.
        """
        share_vector = np.array(list(shares.values()))
        draws = [self._draw_systematically(shares, draw_count, generator)]
        # Every row with an expected count above 1 is among the draws. The margin covers rounding.
        certain_rows = draws[0][draw_count * self._weigh_rows(shares, draws[0]) @ share_vector > 1.001]
        additions = [
            (label_class, count)
            for label_class, count in requirements
            if len(np.unique(self.dataset.subject_ids[certain_rows[label_class.contains_rows(certain_rows)]]))
            < count
        ]
        draws += [label_class.draw_subjects(count, generator) for label_class, count in additions]
        rows = generator.permutation(np.concatenate(draws))
        weights = self._weigh_rows(shares, rows)
        expected_counts = draw_count * weights @ share_vector
        for label_class, count in additions:
            expected_counts += label_class.compute_probabilities(count, rows)
        return Sample(rows, (weights / expected_counts[:, None]).astype(np.float32))

    def _draw_systematically(
        self, shares: Mapping[str, float], draw_count: int, generator: np.random.Generator
    ) -> Rows:
        """The number of draws of each subject, and of each row, is its expected number, rounded randomly."""
        weights = np.zeros(len(self.index))
        for task, share in shares.items():
            weights += share * self._row_weights[task] * self.row_counts[task]
        subjects = generator.permutation(np.flatnonzero(weights))
        boundaries = weights[subjects].cumsum()
        points = (np.arange(draw_count) + generator.random()) * (boundaries[-1] / draw_count)
        positions = boundaries[:-1].searchsorted(points)
        remainders = boundaries[positions] - points
        positions, subject_numbers = np.unique(positions, return_inverse=True)
        rows, numbers = self.index.list_rows(subjects[positions])
        row_weights = self._weigh_rows(shares, rows) @ np.array(list(shares.values()))
        order = np.flatnonzero(row_weights)
        order = order[(numbers[order] + generator.random(len(order)) / 2).argsort()]
        first, stop = (numbers[order].searchsorted(subject_numbers + offset) for offset in (0, 1))
        boundaries = row_weights[order].cumsum()
        draws: Rows = rows[
            order[boundaries.searchsorted(boundaries[stop - 1] - remainders).clip(first, stop - 1)]
        ]
        return draws

    def weigh_subjects(self, tasks: Collection[str], rows: Rows) -> Vector:
        """Return `[len(rows), len(tasks)]`: the weight of each row's subject over the mean subject's."""
        subjects = self.index.find_subjects(rows)
        columns = [
            self.subject_counts[task] * self._row_weights[task][subjects] * self.row_counts[task][subjects]
            for task in tasks
        ]
        return np.stack(columns, 1).astype(np.float32)

    def _weigh_rows(self, tasks: Collection[str], rows: Rows) -> NDArray[np.float64]:
        """Return `[len(rows), len(tasks)]`."""
        subjects, labels = self.index.find_subjects(rows), self.dataset.labels
        return np.stack(
            [self._row_weights[task][subjects] * ~np.isnan(labels[task][rows]) for task in tasks], 1
        )
