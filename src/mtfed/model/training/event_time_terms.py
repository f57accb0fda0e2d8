"""A site's sum for `mtfed.learning.event_times`, and the outputs that select its rows' survivor weights."""

import contextlib
import math
from collections.abc import Iterator, Mapping
from dataclasses import replace

import numpy as np

from mtfed.codec import Model, Vector
from mtfed.data.dataset import Dataset
from mtfed.data.features.subject_index import Rows, hash_integers
from mtfed.learning.event_times import FIELD_NAME
from mtfed.model.encoders.encoder import Encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.model.training.local_round import RoundContext
from mtfed.model.training.sampling import compute_head_subject_limit
from mtfed.model.training.subject_rows import draw_subject_rows
from mtfed.model.training.subject_sums import BoundedSum, SubjectSum
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.outputs import get_task_name
from mtfed.tasks import create_task_type
from mtfed.tasks.censoring import TERM_BOUND, compute_bin_terms, sum_strata
from mtfed.tasks.time_to_event import decode_labels

_DISPLACEMENT_FACTOR = math.sqrt(2)
"""On the bound and the noise of a sample, in which one subject can displace another."""
_SCORED_ROW_FACTOR = 16
"""Without a privacy budget, a task with more rows than this multiple of a head's subjects is sampled."""


def compute_event_time_sums(context: RoundContext) -> Iterator[SubjectSum]:
    """Each subject adds one of its rows that enter the interval, to the stratum of that row's output."""
    directive, encoder = context.directive, context.encoder
    for index, name in enumerate(directive.loss_weights):
        if FIELD_NAME in directive.extra_fields.get(name, {}):
            dataset = replace(context.dataset.training, labels=context.interval_labels)
            subjects, factor = np.arange(len(dataset.subject_index)), 1.0
            limit = compute_head_subject_limit(encoder.layout.parameter_count)
            if len(subjects) >= limit and not context.has_budget:
                first_output = min(
                    item for item in dataset.labels if get_task_name(item) == get_task_name(name)
                )
                subjects = np.sort(dataset.subject_index.sample_subjects(dataset.labels[first_output], limit))
                factor = _DISPLACEMENT_FACTOR
            rows = draw_subject_rows(dataset, directive, context.key, limit=1, subjects={name: subjects})
            logits = _score_rows(encoder, context.inputs.base, name, dataset, rows.rows, context.has_budget)
            terms = compute_bin_terms(*decode_labels(rows.targets[:, index].numpy()))
            yield BoundedSum(
                task=name,
                field=FIELD_NAME,
                terms=sum_strata(terms, logits[:, 0])[None] / factor,
                subject_ids=np.zeros(1, np.intp),
                bound=TERM_BOUND,
                expansion_factor=factor,
            )


def score_censored_rows(
    encoder: Encoder, model: Model, tasks: Mapping[str, TaskSettings], dataset: Dataset, *, has_budget: bool
) -> dict[str, Vector]:
    """Return each time-to-event task's outputs for the rows that are censored within an interval, or NaN."""
    results = {}
    for task, labels in dataset.labels.items():
        if task not in tasks or task not in model.heads or not tasks[task].horizons_days:
            continue
        task_type = create_task_type(tasks[task])
        intervals = map(decode_labels, task_type.list_interval_labels(labels))
        rows = np.flatnonzero(np.any([~is_event & (positions < 1) for positions, is_event in intervals], 0))
        limit = _SCORED_ROW_FACTOR * compute_head_subject_limit(encoder.layout.parameter_count)
        if (ratio := np.count_nonzero(~np.isnan(labels)) / limit) > 1 and not has_budget:
            # The rate follows no outcome, and changes only when the labelled rows double.
            rows = rows[hash_integers(dataset.subject_ids[rows]) < 2 ** (64 - math.ceil(math.log2(ratio)))]
        results[task] = np.full((len(labels), task_type.output_count), np.nan, np.float32)
        with encoder.isolate_rows() if has_budget else contextlib.nullcontext():
            results[task][rows] = _score_rows(encoder, model, task, dataset, rows, has_budget)
    return results


def _score_rows(
    encoder: Encoder, model: Model, name: str, dataset: Dataset, rows: Rows, has_budget: bool
) -> Vector:
    """A custom encoder may mix the rows of a batch, so under a budget each batch then has one row."""
    needs_isolation = has_budget and not encoder.has_independent_rows
    blocks = [slice(index, index + 1) for index in range(len(rows))] if needs_isolation else None
    return compute_outputs(encoder, model, [name], dataset.features, rows=rows, blocks=blocks)
