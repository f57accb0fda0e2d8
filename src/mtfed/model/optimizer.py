"""The encoder's local optimizer. journal/local-optimizer.md records the alternatives."""

import math
from collections.abc import Sequence

import torch
from torch import Tensor


class FlatAdam:
    """Adam on one flat vector, in fused kernels. `torch.optim` would import `torch._dynamo`.

    Epsilon is the RMS of all gradients so far. Plain Adam, reset each round, takes sign-like first
    steps, which amplify the noise in coordinates with a small gradient.
    """

    def __init__(self, values: Tensor, *, learning_rates: Sequence[tuple[slice, float]]) -> None:
        """The slices of `learning_rates` partition `values`."""
        self.values = values
        self.gradients = torch.zeros_like(values)
        self._learning_rates = learning_rates
        self._first_moment = torch.zeros_like(values)
        self._second_moment = torch.zeros_like(values)
        self._step_count = 0
        self._squared_norm_sum = 0.0

    def apply_gradients(self) -> None:
        """Update `values` in place, and reset `gradients` to zero."""
        self._step_count += 1
        self._squared_norm_sum += float(self.gradients.dot(self.gradients))
        epsilon = 1e-12 + math.sqrt(self._squared_norm_sum / (self._step_count * len(self.values)))
        step_count = self.values.new_full((), self._step_count)
        for indexes, learning_rate in self._learning_rates:
            torch._fused_adam_(
                [self.values[indexes]],
                [self.gradients[indexes]],
                [self._first_moment[indexes]],
                [self._second_moment[indexes]],
                [],
                [step_count],
                lr=learning_rate,
                beta1=0.5,
                beta2=0.999,
                weight_decay=0.0,
                eps=epsilon,
                amsgrad=False,
                maximize=False,
            )
        self.gradients.zero_()
