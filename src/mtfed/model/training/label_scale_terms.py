"""A site's sum for `mtfed.learning.label_scale`."""

from collections.abc import Iterator

import numpy as np

from mtfed.learning.label_scale import FIELD_NAME, FREQUENCIES, TERM_BOUND
from mtfed.model.training.local_round import RoundContext
from mtfed.model.training.subject_rows import draw_subject_rows
from mtfed.model.training.subject_sums import SubjectSum


def compute_label_scale_sums(context: RoundContext) -> Iterator[SubjectSum]:
    directive = context.directive
    for index, name in enumerate(directive.loss_weights):
        if FIELD_NAME in directive.extra_fields.get(name, {}):
            rows = draw_subject_rows(context.dataset.training, directive, context.key, limit=1)
            targets = rows.targets[:, index].double().numpy()
            is_drawn = ~np.isnan(targets)
            values = np.exp(1j * np.outer(targets[is_drawn], FREQUENCIES)).view(np.float64)
            yield SubjectSum(
                task=name,
                field=FIELD_NAME,
                terms=np.c_[np.ones(len(values)), values],
                subject_ids=rows.subject_indexes[is_drawn],
                bound=TERM_BOUND,
            )
