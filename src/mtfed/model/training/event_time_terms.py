"""A site's sum for `mtfed.learning.event_times`."""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from mtfed.learning.event_times import FIELD_NAME
from mtfed.model.training.local_round import RoundContext
from mtfed.model.training.subject_rows import draw_subject_rows
from mtfed.model.training.subject_sums import SubjectSum
from mtfed.tasks.censoring import TERM_BOUND, compute_bin_terms
from mtfed.tasks.time_to_event import decode_labels


def compute_event_time_sums(context: RoundContext) -> Iterator[SubjectSum]:
    """Each subject adds one of its rows that enter the interval."""
    directive = context.directive
    for index, name in enumerate(directive.loss_weights):
        if FIELD_NAME in directive.extra_fields.get(name, {}):
            dataset = replace(context.dataset.training, labels=context.interval_labels)
            subjects = {name: np.arange(len(dataset.subject_index))}
            rows = draw_subject_rows(dataset, directive, context.key, limit=1, subjects=subjects)
            yield SubjectSum(
                task=name,
                field=FIELD_NAME,
                terms=compute_bin_terms(*decode_labels(rows.targets[:, index].numpy())),
                subject_ids=rows.subject_indexes,
                bound=TERM_BOUND,
            )
