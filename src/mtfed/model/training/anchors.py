"""Stale protection: a loss that keeps a stale head's outputs. See journal/stale-protection.md."""

from collections.abc import Mapping
from dataclasses import replace

import numpy as np
import torch
from torch import Tensor

from mtfed.codec import Model, split_head
from mtfed.data.features.sparse_rows import RowFeatures
from mtfed.model.encoders.encoder import Encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.model.losses import create_task_loss
from mtfed.model.training.sampling import Rows
from mtfed.protocol.learning import TrainingDirective

_WEIGHT_FACTOR = 2.0
"""At `anchor_strength` 1, a stale head's loss has this multiple of the mean task weight."""


class AnchorLoss:
    """The loss of each stale head of `base` on `rows`, against its version in `anchors`."""

    def __init__(
        self,
        encoder: Encoder,
        base: Model,
        directive: TrainingDirective,
        *,
        anchors: Mapping[str, Model],
        features: RowFeatures,
        rows: Rows,
    ) -> None:
        self._rows = np.unique(rows)
        self._weight = _WEIGHT_FACTOR * directive.training.anchor_strength / len(directive.tasks)
        self._terms = []
        names = [name for name in sorted(anchors) if name in directive.tasks and name in anchors[name].heads]
        for name in names if self._weight else ():
            task_loss = create_task_loss(directive.tasks[name])
            anchor = replace(anchors[name], linear_paths={})  # A path does not depend on the encoder.
            outputs = compute_outputs(encoder, anchor, [name], features, rows=self._rows)
            targets = task_loss.compute_means(torch.from_numpy(outputs[:, 0]))
            self._terms.append((task_loss, torch.tensor(base.heads[name]), targets))

    def compute_gradient(self, embeddings: Tensor, rows: Rows) -> Tensor:
        """Return the loss's gradient with respect to the `embeddings` of `rows`."""
        gradient = torch.zeros_like(embeddings)
        for task_loss, head, targets in self._terms:
            outputs = split_head(head).compute_output(embeddings)
            errors = task_loss.compute_gradients(outputs, targets[self._rows.searchsorted(rows)])
            gradient.addr_(errors, split_head(head).weights[0], alpha=self._weight / len(rows))
        return gradient
