"""The search for the initial weights with which a new encoder reproduces the outputs of the old one.

A custom encoder does not declare how its tensors are arranged, so each candidate is run on random rows.
"""

import itertools
import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

import torch
from torch import Tensor

from mtfed.codec.migration import AxisRuns, expand_runs, mark_unmapped_entries
from mtfed.model.encoders.encoder import Encoder
from mtfed.model.encoders.encoder_checks import get_tolerance
from mtfed.model.migration.tensor_mappings import ARRANGEMENTS, CodePairs, map_tensor

EMBEDDING = ""
"""The key of the encoder's output, which is mapped like a tensor so that the heads can follow it."""

_MINIMUM_IMPROVEMENT_FACTOR = 0.95
_ERROR_MARGIN = 1e-6
_ACTIVATION_SCALE = 1e-5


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


def list_shapes(encoder: Encoder) -> dict[str, Sequence[int]]:
    """Return the shapes of the trainable tensors, the constants and the embedding."""
    tensors = encoder.parameters | encoder.get_constants()
    return {
        EMBEDDING: (encoder.layout.head_size - 1,),
        **{key: value.shape for key, value in tensors.items()},
    }


class WeightTransfer:
    """Holds a `TensorChoice` for each tensor of `encoder`, and writes the chosen constants into it."""

    def __init__(
        self,
        encoder: Encoder,
        initial_values: Tensor,
        *,
        sources: Mapping[str, Tensor],
        codes: CodePairs,
        sizes_per_code: Mapping[str, Sequence[int]],
    ) -> None:
        self._encoder = encoder
        self._sources = sources
        self._values = initial_values.clone()
        constants = encoder.get_constants()
        self._targets = name_tensors(encoder, self._values) | constants
        self._initial = name_tensors(encoder, initial_values) | {
            key: constants[key].clone() for key in constants.keys() & sources.keys()
        }
        self._code_tensors = {key for key, sizes in sizes_per_code.items() if any(sizes)}
        self._candidates = {
            key: [
                map_tensor(
                    codes,
                    arrangement,
                    source_shape=sources[key].shape,
                    target_shape=shape,
                    sizes_per_code=sizes_per_code.get(key, [0] * len(shape)),
                )
                if key in sources
                else None
                for arrangement in ARRANGEMENTS
            ]
            for key, shape in list_shapes(encoder).items()
            if key == EMBEDDING or key in self._initial
        }
        self.choices: dict[str, TensorChoice] = {}
        self._set_choices(self._create_choices(0, copies_constants=False, zeroes_new_layers=False))

    def minimize_error(self, reference: ReferenceBatch) -> float:
        """Update `choices`, and return the error of the outputs relative to their standard deviation."""
        tolerance = get_tolerance(self._encoder)
        # New layers start at zero only if that reproduces the outputs, as for a new residual branch.
        if self._search_arrangements(reference, tolerance, zeroes_new_layers=True) > tolerance:
            self._search_arrangements(reference, tolerance, zeroes_new_layers=False)
        error = self._measure_error(reference)
        # Two consecutive layers of zeros would give each other no gradient.
        for key in self._list_zeroed_tensors():
            choice = self.choices[key]
            self._set_choices({key: replace(choice, initial_scale=1.0)})
            if self._measure_error(reference) > error + _ERROR_MARGIN:
                self._set_choices({key: choice})
        self._activate_tensors(reference)
        return self._measure_error(reference)

    def _search_arrangements(
        self, reference: ReferenceBatch, tolerance: float, *, zeroes_new_layers: bool
    ) -> float:
        """Try each arrangement on all tensors at once, and then on single tensors."""
        first, *alternatives = (
            self._create_choices(index, copies_constants=copies, zeroes_new_layers=zeroes_new_layers)
            for copies, index in itertools.product((False, True), range(len(ARRANGEMENTS)))
        )
        alternatives += [
            {key: choice}
            for key in first
            for choice in dict.fromkeys(choices[key] for choices in (first, *alternatives))
        ]
        self._set_choices(first)
        best_error = self._measure_error(reference)
        for choices in alternatives:
            previous = {key: self.choices[key] for key in choices}
            if best_error > tolerance and choices != previous:
                self._set_choices(choices)
                if (error := self._measure_error(reference)) < _MINIMUM_IMPROVEMENT_FACTOR * best_error:
                    best_error = error
                else:
                    self._set_choices(previous)
        return best_error

    def _create_choices(
        self, arrangement_index: int, *, copies_constants: bool, zeroes_new_layers: bool
    ) -> dict[str, TensorChoice]:
        choices = {}
        for key, candidates in self._candidates.items():
            runs = candidates[arrangement_index]
            if key in self._encoder.parameters:
                is_zeroed = zeroes_new_layers or (runs is not None and key in self._code_tensors)
                choices[key] = TensorChoice(runs, 0.0 if is_zeroed else 1.0)
            else:
                choices[key] = TensorChoice(runs if copies_constants or key == EMBEDDING else None, 1.0)
        return choices

    def _activate_tensors(self, reference: ReferenceBatch) -> None:
        """Give tiny values to the zeros that have no gradient, such as those before a ReLU."""
        gradients = torch.zeros_like(self._values)
        with self._encoder.bind_parameters(self._values.clone(), gradients):
            outputs = self._encoder.embed(reference.rows.clone())
            torch.autograd.backward((outputs * torch.randn_like(outputs)).sum())
        named_gradients = name_tensors(self._encoder, gradients)
        for key in self._list_zeroed_tensors():
            gradient, choice = named_gradients[key].numpy(), self.choices[key]
            if not gradient[mark_unmapped_entries(gradient.shape, choice.runs)].any():
                self._set_choices({key: replace(choice, initial_scale=_ACTIVATION_SCALE)})

    def _list_zeroed_tensors(self) -> list[str]:
        return [
            key
            for key, choice in self.choices.items()
            if not choice.initial_scale and mark_unmapped_entries(self._targets[key].shape, choice.runs).any()
        ]

    def _set_choices(self, choices: Mapping[str, TensorChoice]) -> None:
        for key, choice in choices.items():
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


def name_tensors(encoder: Encoder, vector: Tensor) -> dict[str, Tensor]:
    """Return a view of `vector` for each trainable tensor, by name."""
    return dict(zip(encoder.parameters, encoder.split_vector(vector), strict=True))
