"""The initial values with which a new encoder reproduces the outputs of the old one, and can still train."""

import math
from collections.abc import Mapping
from dataclasses import dataclass, replace

import torch
from torch import Tensor, nn

from mtfed.codec.migration import AxisRuns, expand_runs, mark_unmapped_entries
from mtfed.model.encoders.encoder import Encoder
from mtfed.model.encoders.encoder_checks import get_tolerance
from mtfed.model.migration.tensor_mappings import EMBEDDING, CodeAxes, CodePairs
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import ConfigurationError

_ERROR_MARGIN = 1e-6
_ACTIVATION_SCALE = 1e-5
_CODE_MIXING_MODULES = (nn.MultiheadAttention, nn.RNNBase)


@dataclass(frozen=True)
class TensorChoice:
    runs: AxisRuns | None
    """None if nothing is copied."""
    initial_scale: float
    """The factor on the initial value of each entry that is not copied."""


@dataclass(frozen=True)
class ReferenceBatch:
    rows: Tensor
    """They have the new schema, with events of the added codes."""
    expected_outputs: Tensor
    mean_outputs: Tensor
    """Those of the latest version, whose weights are not perturbed."""


class WeightTransfer:
    """Holds a `TensorChoice` for each tensor of `encoder`, and writes the chosen constants into it."""

    def __init__(
        self,
        target: Definition,
        encoder: Encoder,
        initial_values: Tensor,
        *,
        sources: Mapping[str, Tensor],
        codes: CodePairs,
    ) -> None:
        self._name = target.encoder
        self._encoder = encoder
        self._codes = codes
        self._axes = axes = CodeAxes(target, encoder)
        self._sources = sources
        self._values = initial_values.clone()
        constants = {key: value for key, value in encoder.get_constants().items() if key in sources}
        self._targets = _name_tensors(encoder, self._values) | constants
        self._initial = _name_tensors(encoder, initial_values) | {
            key: constants[key].clone() for key in constants
        }
        self.choices: dict[str, TensorChoice] = {}
        for key in (EMBEDDING, *self._targets):
            runs = axes.map_tensor(key, sources[key].shape, codes) if key in sources else None
            has_codes = key in axes.sizes_per_code or key in codes.row_runs
            is_zeroed = key in encoder.parameters and has_codes and runs is not None
            self._set_choice(key, TensorChoice(runs, 0.0 if is_zeroed else 1.0))

    def minimize_error(self, reference: ReferenceBatch) -> float:
        """Update `choices`, and return the error of the outputs relative to their standard deviation."""
        previous = {key: self.choices[key] for key in self._encoder.parameters}
        for key, choice in previous.items():
            self._set_choice(key, replace(choice, initial_scale=0.0))
        # The factory may derive a constant from the schema, such as the indexes of a table.
        constants = [key for key in self._targets if key not in previous]
        self._try_choices(
            self._remove_added_codes(reference), {key: TensorChoice(None, 1.0) for key in constants}
        )
        # New layers start at zero only if that reproduces the outputs, as for a new residual branch.
        if self._measure_error(reference) > get_tolerance(self._encoder):
            for key, choice in previous.items():
                self._set_choice(key, choice)
        # Two consecutive layers of zeros would give each other no gradient.
        zeroed = self._list_zeroed_tensors()
        self._try_choices(reference, {key: replace(self.choices[key], initial_scale=1.0) for key in zeroed})
        self._activate_tensors(reference)
        if not self._axes.is_declared:
            self._check_default_orders(reference)
        return self._measure_error(reference)

    def get_tensor(self, key: str) -> Tensor:
        """Return the values of a trainable tensor or a constant under the current `choices`."""
        return self._targets[key]

    def check_code_change(self, reference: ReferenceBatch) -> None:
        """Raise `ConfigurationError` if a change of only the codes alters the outputs unexpectedly."""
        if (error := self._measure_error(reference)) <= get_tolerance(self._encoder):
            return
        if self._axes.has_tensors_per_code and self._changes_retained_codes(reference):
            raise ConfigurationError(
                f"encoder {self._name!r} has separate tensors for each code, which cannot follow a code to "
                "another index; keep the order of the codes, and add new ones at the end"
            )
        modules = self._encoder.module.modules()
        if not (
            self._axes.is_declared or any(isinstance(module, _CODE_MIXING_MODULES) for module in modules)
        ):
            raise ConfigurationError(
                f"the new codes alter the outputs of encoder {self._name!r} by {100 * error:.3g}% "
                "of their standard deviation, as frozen weights of a new code do. To accept that, set the "
                "module's attribute `code_axes`, to {} if it has no other order (docs/changing-the-model.md)"
            )

    def _remove_added_codes(self, reference: ReferenceBatch) -> ReferenceBatch:
        rows, retained = torch.zeros_like(reference.rows), list(self._codes.target_indexes.values())
        rows[:, retained] = reference.rows[:, retained]
        return replace(reference, rows=rows)

    def _changes_retained_codes(self, reference: ReferenceBatch) -> bool:
        return self._measure_error(self._remove_added_codes(reference)) > get_tolerance(self._encoder)

    def _try_choices(self, reference: ReferenceBatch, choices: Mapping[str, TensorChoice]) -> None:
        """Adopt, one at a time, each of `choices` that does not raise the error."""
        error = self._measure_error(reference)
        for key, choice in choices.items():
            previous = self.choices[key]
            self._set_choice(key, choice)
            if (new_error := self._measure_error(reference)) > error + _ERROR_MARGIN:
                self._set_choice(key, previous)
            error = min(error, new_error)

    def _check_default_orders(self, reference: ReferenceBatch) -> None:
        """Raise `ConfigurationError` if outputs change without an added code, and an order may be why."""
        codes, retained = self._codes, list(self._codes.target_indexes.values())
        keys = [key for key, choice in self.choices.items() if choice.runs and self._axes.is_ambiguous(key)]
        if not keys or retained == list(range(max(codes.source_count, codes.target_count))):
            return
        if self._changes_retained_codes(reference):
            raise ConfigurationError(
                f"the outputs of encoder {self._name!r} change if the entries of {', '.join(keys)} are "
                "ordered by code; declare each other order in the module's attribute `code_axes` "
                "(docs/changing-the-model.md), or set it to {} if there is none"
            )

    def _activate_tensors(self, reference: ReferenceBatch) -> None:
        """Give tiny values to the zeros that have no gradient, such as those before a ReLU."""
        gradients = torch.zeros_like(self._values)
        with self._encoder.bind_parameters(self._values.clone(), gradients):
            outputs = self._encoder.embed(reference.rows.clone())
            torch.autograd.backward((outputs * torch.randn_like(outputs)).sum())
        named_gradients = _name_tensors(self._encoder, gradients)
        for key in self._list_zeroed_tensors():
            gradient, choice = named_gradients[key].numpy(), self.choices[key]
            if not gradient[mark_unmapped_entries(gradient.shape, choice.runs)].any():
                self._set_choice(key, replace(choice, initial_scale=_ACTIVATION_SCALE))

    def _list_zeroed_tensors(self) -> list[str]:
        return [
            key
            for key, choice in self.choices.items()
            if not choice.initial_scale and mark_unmapped_entries(self._targets[key].shape, choice.runs).any()
        ]

    def _set_choice(self, key: str, choice: TensorChoice) -> None:
        if key != EMBEDDING and choice != self.choices.get(key):
            target, initial = self._targets[key], self._initial[key]
            target.copy_(initial if choice.initial_scale == 1 else choice.initial_scale * initial)
            if choice.runs is not None:
                source = self._sources[key].to(target.dtype)
                entries = source[expand_runs(choice.runs, "source_start", source.shape)]
                target[expand_runs(choice.runs, "target_start", target.shape)] = entries
        self.choices[key] = choice

    def _measure_error(self, reference: ReferenceBatch) -> float:
        if (runs := self.choices[EMBEDDING].runs) is None:
            return math.inf
        try:
            with self._encoder.bind_parameters(self._values):
                actual = self._encoder.embed(reference.rows.clone()).T
        except (IndexError, RuntimeError):  # A copied constant may hold indexes of the old schema.
            return math.inf
        expected = reference.expected_outputs.T
        expected = expected[expand_runs(runs, "source_start", expected.shape[:1])]
        actual = actual[expand_runs(runs, "target_start", actual.shape[:1])]
        error = (actual - expected).square().sum() / (
            expected - expected.mean(1, keepdim=True)
        ).square().sum()
        return math.sqrt(error) if error.isfinite() else math.inf


def _name_tensors(encoder: Encoder, vector: Tensor) -> dict[str, Tensor]:
    """Return a view of `vector` for each trainable tensor, by name."""
    return dict(zip(encoder.parameters, encoder.split_vector(vector), strict=True))
