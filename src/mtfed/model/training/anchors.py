"""Stale protection: a loss that keeps a stale head's outputs. See journal/stale-protection.md."""

from collections import ChainMap, defaultdict
from collections.abc import Iterable, Mapping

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
        anchors: Iterable[Mapping[str, Model]],
        features: RowFeatures,
        rows: Rows,
    ) -> None:
        self._rows = np.unique(rows)
        self._weight = _WEIGHT_FACTOR * directive.training.anchor_strength / len(directive.tasks)

        def compute_anchor_outputs(models: Mapping[str, Model]) -> dict[str, Tensor]:
            """The heads of one encoder share a pass. A linear path does not depend on the encoder."""
            names, outputs = defaultdict[int, list[str]](list), dict[str, Tensor]()
            for name in sorted(models.keys() & directive.tasks.keys()):
                if name in models[name].heads:
                    names[id(models[name].encoder)].append(name)
            for group in names.values():
                model = Model(models[group[0]].encoder, {name: models[name].heads[name] for name in group})
                columns = compute_outputs(encoder, model, group, features, rows=self._rows).T
                outputs |= dict(zip(group, torch.from_numpy(columns), strict=True))
            return outputs

        outputs = ChainMap(*map(compute_anchor_outputs, anchors if self._weight else ()))
        self._terms = []
        for name in sorted(outputs):
            task_loss = create_task_loss(directive.tasks[name])
            self._terms.append(
                (task_loss, torch.tensor(base.heads[name]), task_loss.compute_means(outputs[name]))
            )

    def compute_gradient(self, embeddings: Tensor, rows: Rows) -> Tensor:
        """Return the loss's gradient with respect to the `embeddings` of `rows`."""
        gradient = torch.zeros_like(embeddings)
        for task_loss, head, targets in self._terms:
            outputs = split_head(head).compute_output(embeddings)
            errors = task_loss.compute_gradients(outputs, targets[self._rows.searchsorted(rows)])
            gradient.addr_(errors, split_head(head).weights[0], alpha=self._weight / len(rows))
        return gradient
