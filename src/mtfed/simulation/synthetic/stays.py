"""The hour-by-hour process of the large variant. Its codes and relations have no medical meaning.

A stay has latent factors that drift, and two topics that select its codes. Each task's logit is a function of
the events so far, so the best possible score is known.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from mtfed.runtime.compilation import compile_kernel

VITAL_COUNT = 6
MEASUREMENT_COUNT = 256
"""Code 0 is the age. The vital signs and laboratory tests follow, and then the codes without a value."""
COMMON_CODE_LIMIT = 512
"""A code from this index on is in the tail."""
FACTOR_COUNT, TOPIC_COUNT = 12, 48
COMPONENT_COUNT = 5
LEVEL, SHAPE, TREND, COMMON_CODES, TAIL_CODES = range(COMPONENT_COUNT)

_ZIPF_EXPONENT, _ZIPF_OFFSET = 1.1, 3.0
_CONCEPT_COUNT, _SHARED_FRACTION = 6, 0.85
"""The tasks share that fraction of each component's variance through that many concepts."""
_EFFECTIVE_CODE_FRACTION = 0.3
_ADMISSION_CODE_RATE, _HOURLY_CODE_RATE = 22.0, 0.6
_VITAL_PROBABILITY, _PANEL_PROBABILITY, _PANEL_SIZE = 0.3, 0.07, 12.0
_MAXIMUM_HOURLY_EVENT_COUNT = 200
_NOISE_CORRELATION = 0.97
"""Between consecutive hours, so that positive hours come in episodes."""


class Process(NamedTuple):
    test_distribution: NDArray[np.float64]
    code_distribution: NDArray[np.float64]
    """Cumulative Zipf probabilities of the laboratory tests, and of the codes without a value."""
    topic_means: NDArray[np.float64]
    loadings: NDArray[np.float64]
    thresholds: NDArray[np.float64]
    effects: NDArray[np.float32]
    """[component, code, task]."""


class CaseMix(NamedTuple):
    factor_means: NDArray[np.float64]
    topic_distribution: NDArray[np.float64]


class Stays(NamedTuple):
    stay_indexes: NDArray[np.int32]
    minutes: NDArray[np.int32]
    """Since the admission."""
    code_indexes: NDArray[np.int32]
    values: NDArray[np.float32]
    """In standard deviations. These four have one item per event."""
    components: NDArray[np.float32]
    """[hour, component, task], at the end of each hour of each stay."""
    label_quantiles: NDArray[np.float32]
    """[hour], uniform. An hour is positive if its probability exceeds this."""


def create_process(generator: np.random.Generator, code_count: int, task_count: int) -> Process:
    mixing = generator.normal(size=(_CONCEPT_COUNT, task_count))
    mixing[0] = np.abs(mixing[0]) + 1  # Most outcomes rise with one severity.
    concepts = generator.normal(size=(COMPONENT_COUNT, code_count, _CONCEPT_COUNT))
    effects = np.sqrt(_SHARED_FRACTION) * concepts @ (mixing / np.linalg.norm(mixing, axis=0))
    effects += np.sqrt(1 - _SHARED_FRACTION) * generator.normal(size=effects.shape)
    is_effective = generator.random((COMPONENT_COUNT, code_count, 1)) < _EFFECTIVE_CODE_FRACTION
    is_effective[:, : VITAL_COUNT + 1] = True
    loadings = generator.normal(size=(MEASUREMENT_COUNT, FACTOR_COUNT)) ** 3
    return Process(
        test_distribution=_compute_zipf_distribution(MEASUREMENT_COUNT - VITAL_COUNT - 1),
        code_distribution=_compute_zipf_distribution(code_count - MEASUREMENT_COUNT),
        topic_means=0.4 * generator.normal(size=(TOPIC_COUNT, FACTOR_COUNT)),
        loadings=0.7 * loadings / np.linalg.norm(loadings, axis=1, keepdims=True),
        thresholds=generator.uniform(-1.5, 1.5, MEASUREMENT_COUNT),
        effects=(effects * is_effective).astype(np.float32),
    )


def draw_case_mix(generator: np.random.Generator | None) -> CaseMix:
    """Without `generator`, return the average of all sites."""
    if generator is None:
        return CaseMix(np.zeros(FACTOR_COUNT), np.arange(1, TOPIC_COUNT + 1) / TOPIC_COUNT)
    weights = generator.dirichlet(np.full(TOPIC_COUNT, 2.0))
    return CaseMix(0.2 * generator.normal(size=FACTOR_COUNT), weights.cumsum())


def _compute_zipf_distribution(count: int) -> NDArray[np.float64]:
    totals = np.cumsum((np.arange(count) + _ZIPF_OFFSET) ** -_ZIPF_EXPONENT)
    return np.asarray(totals / totals[-1])


@compile_kernel
def _draw_index(generator: np.random.Generator, distribution: NDArray[np.float64]) -> int:
    return min(np.searchsorted(distribution, generator.random()), len(distribution) - 1)  # type: ignore[return-value]


@compile_kernel
def _draw_codes(
    generator: np.random.Generator,
    process: Process,
    topics: tuple[int, int],
    hour: int,
    order_rate: float,
    codes: NDArray[np.int32],
) -> int:
    """Write one hour's codes, which may repeat, to `codes`. Return their count."""
    is_admission, count = hour == 0, 0
    if is_admission or generator.random() < _VITAL_PROBABILITY * order_rate:
        for code in range(0 if is_admission else 1, VITAL_COUNT + 1):
            codes[count] = code
            count += 1
    if is_admission or generator.random() < _PANEL_PROBABILITY * order_rate:
        for _ in range(min(generator.poisson(_PANEL_SIZE), len(codes) // 2)):
            codes[count] = VITAL_COUNT + 1 + _draw_index(generator, process.test_distribution)
            count += 1
    rate = order_rate * (_ADMISSION_CODE_RATE if is_admission else _HOURLY_CODE_RATE)
    for index in range(min(generator.poisson(rate), len(codes) - count)):
        rank = _draw_index(generator, process.code_distribution)
        topic_rank = rank - rank % TOPIC_COUNT + topics[index % 2]
        if generator.random() < 0.5 and topic_rank < len(process.code_distribution):
            rank = topic_rank
        codes[count] = MEASUREMENT_COUNT + rank
        count += 1
    return count


@compile_kernel
def _compute_contributions(
    series: NDArray[np.float64], value: float, code: int, threshold: float
) -> tuple[float, float, float]:
    """Update the fast mean, slow mean and variability in `series`. Return its level, shape and trend."""
    series[2] += 0.3 * (abs(value - series[0]) - series[2])
    series[0] += 0.6 * (value - series[0])
    series[1] += 0.15 * (value - series[1])
    level = series[0]
    shape = min(abs(level), 2.5) - 0.75 if code % 2 else 1.5 * ((level - threshold) * threshold > 0)
    return level, shape, level - series[1] if code % 3 else 2 * (series[2] - 0.45)


@compile_kernel
def simulate_stays(
    generator: np.random.Generator, process: Process, case_mix: CaseMix, hour_counts: NDArray[np.int64]
) -> Stays:
    _, code_count, task_count = process.effects.shape
    events = np.empty((3, 8 * hour_counts.sum() + _MAXIMUM_HOURLY_EVENT_COUNT), np.int32)
    values = np.zeros(events.shape[1], np.float32)
    components = np.empty((hour_counts.sum(), COMPONENT_COUNT, task_count), np.float32)
    label_quantiles = np.empty(len(components), np.float32)
    last_rows, codes = np.full(code_count, -1), np.empty(_MAXIMUM_HOURLY_EVENT_COUNT, np.int32)
    series, contributions = np.zeros((MEASUREMENT_COUNT, 4)), np.zeros((MEASUREMENT_COUNT, 3))
    event_count, row = 0, 0
    for stay, hour_count in enumerate(hour_counts):
        topics = (
            _draw_index(generator, case_mix.topic_distribution),
            _draw_index(generator, case_mix.topic_distribution),
        )
        factors = case_mix.factor_means + process.topic_means[topics[0]]
        factors += 0.8 * generator.standard_normal(FACTOR_COUNT)
        slopes = 0.02 * generator.standard_normal(FACTOR_COUNT)
        noise_std = 0.35 * np.exp(0.35 * generator.standard_normal())
        order_rate = np.exp(0.25 * min(factors[0], 3.0))  # A sicker patient has more orders.
        sums, noise = np.zeros((COMPONENT_COUNT, task_count), np.float32), generator.standard_normal()
        first_row = row
        for hour in range(hour_count):
            for factor in range(FACTOR_COUNT):
                factors[factor] = 0.985 * factors[factor] + slopes[factor] + 0.1 * generator.standard_normal()
            minute = 60 * hour + 1 + int(59 * generator.random())
            count = _draw_codes(generator, process, topics, hour, order_rate, codes)
            for code in codes[: min(count, len(values) - event_count)]:
                if last_rows[code] == row:
                    continue
                is_first, last_rows[code] = last_rows[code] < first_row, row
                events[0, event_count], events[1, event_count], events[2, event_count] = stay, minute, code
                if code < MEASUREMENT_COUNT:
                    if is_first:
                        series[code, 3] = 0.55 * generator.standard_normal()  # The patient's own baseline.
                    value = series[code, 3] + noise_std * generator.standard_normal()
                    for factor in range(FACTOR_COUNT):
                        value += process.loadings[code, factor] * factors[factor]
                    values[event_count] = value = round(min(max(value, -4.5), 4.5), 2)
                    if is_first:
                        series[code, :2], series[code, 2], contributions[code] = value, 0.45, 0.0
                    terms = _compute_contributions(series[code], value, code, process.thresholds[code])
                    for component, term in enumerate(terms):
                        change, contributions[code, component] = term - contributions[code, component], term
                        for task in range(task_count):
                            sums[component, task] += change * process.effects[component, code, task]
                elif is_first:
                    component = TAIL_CODES if code >= COMMON_CODE_LIMIT else COMMON_CODES
                    for task in range(task_count):
                        sums[component, task] += process.effects[component, code, task]
                event_count += 1
            noise *= _NOISE_CORRELATION
            noise += np.sqrt(1 - _NOISE_CORRELATION**2) * generator.standard_normal()
            components[row], label_quantiles[row] = sums, 0.5 * math.erfc(-noise / math.sqrt(2))
            row += 1
    stay_indexes, minutes, code_indexes = (
        events[0, :event_count],
        events[1, :event_count],
        events[2, :event_count],
    )
    return Stays(stay_indexes, minutes, code_indexes, values[:event_count], components, label_quantiles)
