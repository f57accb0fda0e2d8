"""The noisy counts from which an alliance-wide evaluation is computed. See journal/federated-evaluation.md.

Each output has two histograms. Those of a binary output count the negative and the positive rows by predicted
probability, and those of a continuous one count the standardized labels and errors.

A subject with up to 2**k rows in a histogram is counted in its *stratum* k, with the weight 2**-k for each
row. So no subject adds more than 1 to a histogram, and yet each row has the same weight in the result.

A few subjects with many rows can be lost in a histogram's noise and yet decide the result. So a subject with
several rows also adds to its stratum's *occupancy*, as much as keeps the norm of its terms within sqrt(2).

A site multiplies each histogram by the square root of the matrix that forms cumulative sums, before it adds
noise. A cumulative count then has at most 2.4 times the noise of one value, instead of 8 times.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from mtfed.protocol.evaluation import BIN_COUNT, Histogram, OutputCounts
from mtfed.tasks.metrics import Values
from mtfed.tasks.statistics import Doubles
from mtfed.tasks.task_type import TaskType

STRATUM_COUNT = 12
"""A subject with more than 2**11 rows has the weight of that many."""
COUNTS_SHAPE = (2, STRATUM_COUNT, BIN_COUNT)
EVALUATION_FIELD = "evaluation"
"""Whether the site has scored labelled rows, whether it lacked the version, the variance of its noise, the
encoded counts, and the occupancies."""
EVALUATION_LENGTH = 3 + math.prod(COUNTS_SHAPE) + STRATUM_COUNT
PART_VARIANCE = 2.0
"""That of each of the three parts of the noise in an encoded value. See `mtfed.site.rounds.evaluation`."""
VALUE_LIMIT = 5.0
"""Standardized labels, predictions and errors are clipped to plus or minus this."""

_DECADE = (10, 12.5, 15, 20, 25, 30, 40, 50, 60, 80)
PROBABILITY_EDGES = np.array(
    [
        *(0, 2e-5, 5e-5),
        *(step / 10**exponent for exponent in (5, 4, 3) for step in _DECADE),
        *(step / 1000 for step in (*range(100, 250, 25), *range(250, 900, 50))),
        *(0.9, 0.92, 0.94, 0.96, 0.97, 0.98, 0.99, 0.995, 0.998, 0.999, 0.9995, 0.9999, 1),
    ]
)
"""Round numbers, so that each can be a threshold. A bin includes its lower edge."""
VALUE_EDGES = 0.1 * np.sinh(np.linspace(-1, 1, BIN_COUNT + 1) * math.asinh(VALUE_LIMIT / 0.1))

_COEFFICIENTS = np.array([math.comb(2 * index, index) / 4**index for index in range(BIN_COUNT)])
_LAGS = np.subtract.outer(np.arange(BIN_COUNT), np.arange(BIN_COUNT))
_ROOT = np.where(_LAGS <= 0, _COEFFICIENTS[np.abs(_LAGS)], 0.0)
"""Applied twice, it gives the count of each bin and all higher ones."""
_ROOT_NORM = math.sqrt(math.fsum(_COEFFICIENTS**2))
_BIN_NORMS = np.sqrt(np.cumsum(_COEFFICIENTS**2)) / _ROOT_NORM
_DECODER = _ROOT_NORM * np.where(
    _LAGS <= 0, (_COEFFICIENTS / (1 - 2 * np.arange(BIN_COUNT)))[np.abs(_LAGS)], 0.0
)
TOTAL_NOISE_FACTOR = _ROOT_NORM**2
"""The standard deviation of a histogram's total, over that of an encoded value."""

_CERTAIN_Z, _LIKELY_Z, _ADJACENT_Z = 4.5, 2.5, 2.0
"""A stratum counts from these standard errors: any, one that the other histogram has, or the next one."""
_OCCUPIED_Z, _NEGLIGIBLE_ROW_FRACTION = 3.8, 0.02
"""It also counts if its occupancy has that many, unless it has less than that fraction of the rows."""


def count_rows(
    task_type: TaskType, outputs: Values, labels: Values, subject_ids: NDArray[np.int64]
) -> Doubles:
    """Return the encoded histograms of one output, followed by the occupancies.

    A subject adds a norm of at most 1 to each of the three, and of at most sqrt(2) to all.
    """
    is_labelled = ~np.isnan(labels)
    outputs, labels = outputs[is_labelled], labels[is_labelled]
    _, subjects, row_counts = np.unique(subject_ids[is_labelled], return_inverse=True, return_counts=True)
    if task_type.is_continuous:
        targets = (labels.astype(np.float64) - task_type.settings.mean) / task_type.settings.std
        errors = outputs.clip(-VALUE_LIMIT, VALUE_LIMIT) - targets.clip(-VALUE_LIMIT, VALUE_LIMIT)
        parts = [(values, subjects, VALUE_EDGES) for values in (targets, errors)]
    else:
        probabilities = task_type.convert_outputs(outputs)
        parts = [(probabilities[labels == y], subjects[labels == y], PROBABILITY_EDGES) for y in (0, 1)]
    histograms, norms = zip(*(_count_strata(*part, len(row_counts)) for part in parts), strict=True)
    weights = np.sqrt((2 - np.square(norms).sum(0)).clip(0, 1)) * (row_counts > 1)
    occupancies = np.bincount(_find_strata(row_counts), weights, STRATUM_COUNT)
    return np.append(np.array(histograms) @ _ROOT.T / _ROOT_NORM, occupancies)


def _find_strata(row_counts: NDArray[np.intp]) -> NDArray[np.intp]:
    return np.minimum(np.ceil(np.log2(row_counts)), STRATUM_COUNT - 1).astype(np.intp)


def _count_strata(
    values: Values, subjects: NDArray[np.intp], edges: Doubles, subject_count: int
) -> tuple[Doubles, Doubles]:
    """Return the histogram, and a bound on the norm of each subject's encoded term."""
    row_counts = np.bincount(subjects)[subjects]
    strata, bins = _find_strata(row_counts), np.searchsorted(edges[1:-1], values, side="right")
    weights = 1 / np.maximum(2.0**strata, row_counts)
    counts = np.bincount(strata * BIN_COUNT + bins, weights, STRATUM_COUNT * BIN_COUNT)
    norms = np.bincount(subjects, weights * _BIN_NORMS[bins], subject_count)
    return counts.reshape(STRATUM_COUNT, BIN_COUNT).astype(np.float64), norms.astype(np.float64)


def decode_counts(encoded: NDArray[Any]) -> Doubles:
    """Invert the encoding of the last dimension, which may also have only noise."""
    counts: Doubles = encoded @ _DECODER.T
    return counts


def summarize_counts(field: Doubles) -> OutputCounts:
    """Return the rows in each bin from the sum of the sites' `EVALUATION_FIELD`.

    The noise of a stratum doubles with each k, so those above the last one that has subjects are omitted.
    """
    site_count, pending_site_count, variance = np.maximum(field[:3], 0).tolist()
    counts = decode_counts(field[3:-STRATUM_COUNT].reshape(COUNTS_SHAPE))
    totals, noise_scale = counts.sum(axis=2), math.sqrt(variance)
    scores = totals / max(TOTAL_NOISE_FACTOR * noise_scale, 1e-3)
    limit = max((_find_last_stratum(row > _CERTAIN_Z, row) for row in scores), default=0)
    last_strata = [_find_last_stratum(row[: limit + 1] > _LIKELY_Z, row[: limit + 1]) for row in scores]
    sizes = 2.0 ** np.arange(STRATUM_COUNT)
    row_count = max(
        sizes[: last + 1] @ row[: last + 1] for row, last in zip(totals, last_strata, strict=True)
    )
    is_occupied = (occupancies := field[-STRATUM_COUNT:]) > _OCCUPIED_Z * max(noise_scale, 1e-3)
    is_occupied &= occupancies * sizes > _NEGLIGIBLE_ROW_FRACTION * row_count
    top = int(np.flatnonzero(is_occupied).max(initial=0))
    # A class that ends well below the other, such as the positive hours, has no rows in the top stratum.
    last_strata = [
        last if (other[last + 1 : top] > _CERTAIN_Z).any() else max(last, top)
        for last, other in zip(last_strata, scores[::-1], strict=True)
    ]
    first, second = (
        _merge_strata(part[: last + 1], noise_scale) for part, last in zip(counts, last_strata, strict=True)
    )
    return OutputCounts(
        site_count=round(site_count), pending_site_count=round(pending_site_count), histograms=(first, second)
    )


def _find_last_stratum(is_occupied: NDArray[np.bool_], scores: Doubles) -> int:
    last = int(np.flatnonzero(is_occupied).max(initial=0))
    while last + 1 < len(scores) and scores[last + 1] > _ADJACENT_Z:
        last += 1
    return last


def _merge_strata(counts: Doubles, noise_scale: float) -> Histogram:
    sizes = 2.0 ** np.arange(len(counts))
    row_counts = np.maximum(sizes * counts.sum(axis=1), 1e-9)
    return Histogram(
        counts=tuple(np.round(sizes @ counts, 2).tolist()),
        noise_scale=round(noise_scale * math.sqrt(sizes @ sizes), 2),
        rows_per_subject=round(float(np.average(np.ceil(0.75 * sizes), weights=row_counts)), 2),
    )
