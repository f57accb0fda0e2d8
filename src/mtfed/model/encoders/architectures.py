"""The built-in encoders. journal/encoder.md records the alternatives."""

import math
from collections.abc import Mapping, Sequence
from functools import partial
from itertools import compress

import torch
from torch import Tensor, nn
from torch.nn import functional

from mtfed.codec.subspace import TAIL_TENSOR
from mtfed.data.features import BIN_VALUES, CHANNEL_COUNT, LAST, LOG_COUNT, MAXIMUM, MEAN, MINIMUM, RECENCY
from mtfed.model.encoders.batches import Batch
from mtfed.model.encoders.code_rows import CodeRows
from mtfed.model.encoders.gated_block import GatedBlock, Quantizer, compile_block_kernel, has_kernel
from mtfed.model.encoders.gated_kernels import CHUNK_GATE_COUNT, INPUT_SIZE, OUTPUT_SIZE
from mtfed.model.encoders.series_basis import BASIS_SIZE, SeriesBasis, has_quantity
from mtfed.model.encoders.sparse_product import compile_product_kernels
from mtfed.model.encoders.tail_layer import TAIL_RANK, compute_tail_values, count_tail_rows
from mtfed.model.encoders.trained_tensors import RowAdapter
from mtfed.protocol.code_selection import EARLIER_PRIMARY_LIMITS, PRIMARY_LIMITS, mark_first_codes
from mtfed.protocol.definition import FeatureSpec, TensorSpec

EMBEDDING_SIZE = OUTPUT_SIZE

_FILTER_HIDDEN_WIDTH = 16
_GATE_COUNT = 448
_ACTIVE_CODE_COUNT = 32
"""The input layer's fan-in counts at most this many codes, because a row has events of few of them."""
_WIDE_WIDTH = INPUT_SIZE
_WIDE_GATE_COUNT = 121 * CHUNK_GATE_COUNT
_GATE_BIAS_BOUND = 2.0
_FILTER_STEP_SCALE = 0.05
_TAIL_STEP_SCALE = 0.02
_PROJECTION_RATE_FACTOR = 0.4

Filters = Sequence[Mapping[int, float]]


def weigh_bins(*weights: float) -> dict[int, float]:
    return dict(enumerate(weights, BIN_VALUES.start))


FIXED_FILTERS: Filters = (
    {MEAN: 0.25, LAST: 0.1, MINIMUM: 0.05, MAXIMUM: 0.05} | weigh_bins(0.45, 0.35, 0.45, 0.25),  # Level.
    {LAST: 0.7, MEAN: -0.7},  # Latest change.
    weigh_bins(-0.2, -0.8, 0.4, 0.45),  # Trend.
    {MAXIMUM: 0.25, MINIMUM: -0.25},  # Range.
    {LOG_COUNT: 0.7},
    {RECENCY: 0.35},
)
_OCCURRENCE_FILTERS = range(4, 6)
"""The other fixed filters are zero for a code without a value."""


def create_filter_matrix(filters: Filters) -> Tensor:
    """Return `[CHANNEL_COUNT, len(filters)]`."""
    return torch.tensor(
        [[weights.get(channel, 0.0) for weights in filters] for channel in range(CHANNEL_COUNT)]
    )


class EncoderControls:
    """What a module supports beyond `forward`, and the options of its next passes.

    A built-in encoder is its own controls. A custom one has these defaults, and ignores the options.
    """

    preserves_parameters = False
    """Whether `forward` is known not to write to a parameter."""
    can_freeze_codes = False
    adapted_names: tuple[str, ...] = ()
    """The matrices that train through `adapters`, without a copy or a full gradient."""
    gain_exponent = 0.0
    """A hashed matrix's step is longer by this power of its size over its coefficient count. Such a matrix
    has no weight decay, so a gain makes an ordinary network overfit. See journal/additive-code.md."""
    quantity_rows: Mapping[str, Tensor] = {}
    """By matrix, the indexes of the rows of the codes with a quantity. Their rates follow their weights."""

    dropout_rate = 0.0
    quantizer: Quantizer | None = None
    adapters: tuple[RowAdapter, ...] = ()

    def compile_kernels(self, device: torch.device) -> None:
        """Compile or load the kernels of training now, so that no round waits for the compiler."""


class BuiltinEncoder(nn.Module, EncoderControls):
    """The common part of the built-in encoders: a temporal filter that all codes share, and an input layer.

    The filter reduces a code's channels (summaries, and ordered time bins with their masks) to six
    values. It is a fixed linear map plus a learned linear map and a small learned MLP, which can
    treat a missing bin differently from an average value. It maps a code without events to zeros.
    With `has_basis`, a code that has a quantity adds the values of `SeriesBasis`. The codes beyond the
    primary ones pass through `mtfed.model.encoders.tail_layer` instead. With `is_compact`, a code without a
    value has rows only for `_OCCURRENCE_FILTERS`, because every row is in each update and each step.
    """

    preserves_parameters = can_freeze_codes = True
    gain_exponent = 0.25
    code_axes: Mapping[str, object] = {}

    def __init__(
        self,
        features: Sequence[FeatureSpec],
        *,
        width: int,
        filters: Filters,
        active_code_count: float = math.inf,
        has_basis: bool = False,
        is_compact: bool = False,
    ) -> None:
        super().__init__()
        is_primary = mark_first_codes(features, PRIMARY_LIMITS if has_basis else EARLIER_PRIMARY_LIMITS)
        has_curves = torch.tensor([has_basis and has_quantity(feature) for feature in features])
        row_counts = (len(filters) + BASIS_SIZE * has_curves) * torch.tensor(is_primary)
        tail_counts = torch.tensor([count_tail_rows(feature) for feature in features]) * (row_counts == 0)
        full_row_count = int(row_counts.sum())
        is_shifted = torch.tensor([is_compact and feature.mean is None for feature in features])
        is_shifted &= row_counts == len(filters)
        row_counts[is_shifted] = len(_OCCURRENCE_FILTERS)
        self._is_shifted = is_shifted[row_counts > 0] if is_shifted.any() else None
        self.code_rows = CodeRows(row_counts.tolist(), (_OCCURRENCE_FILTERS.start * is_shifted).tolist())
        self.tail_rows = CodeRows(tail_counts.tolist())
        self._basis = (
            SeriesBasis(list(compress(features, is_primary))) if row_counts.max() > len(filters) else None
        )
        self.specs: dict[str, TensorSpec] = {}
        self.step_scales: dict[str, float] = {}
        """Each tensor's local step is proportional to its entry."""
        # Not a buffer: it is part of the code, not of a federation's definition.
        self._fixed_filter = create_filter_matrix(filters)
        add_filter = partial(self._add_tensor, step_scale=_FILTER_STEP_SCALE)
        self.filter_weight = add_filter("filter_weight", (CHANNEL_COUNT, len(filters)))
        self.filter_expansion = add_filter(
            "filter_expansion", (CHANNEL_COUNT, _FILTER_HIDDEN_WIDTH), bound=0.45
        )
        self.filter_projection = add_filter(
            "filter_projection", (_FILTER_HIDDEN_WIDTH, len(filters)), bound=0.07
        )
        gain = math.sqrt(max(self.code_rows.code_count / active_code_count, 1))
        gain *= math.sqrt(self.code_rows.row_count / full_row_count)
        self.input_weight = self._add_matrix("input_weight", self.code_rows.row_count, width, gain=gain)
        if self._basis:
            rows = has_curves.repeat_interleave(self.code_rows.row_counts).nonzero()[:, 0]
            self.quantity_rows = {"input_weight": rows}
        self.input_bias = self._add_tensor("input_bias", (width,), step_scale=0.04)
        if self.tail_rows.row_count:
            shape = self.tail_rows.row_count, TAIL_RANK
            self.tail_weight = self._add_tensor(
                TAIL_TENSOR, shape, step_scale=_TAIL_STEP_SCALE, is_quantized=True
            )
            self.tail_projection = self._add_matrix("tail_projection", TAIL_RANK, width)

    def compile_kernels(self, device: torch.device) -> None:
        compile_product_kernels()

    def _embed_codes(self, batch: Batch) -> Tensor:
        primary = self.code_rows.select_codes(batch)
        values = self._drop_values(self.filter_entries(primary))
        hidden: Tensor = self.code_rows.multiply_weights(primary, values, self.input_weight) + self.input_bias
        if not self.tail_rows.row_count:
            return hidden
        tail = self.tail_rows.select_codes(batch)
        values = self._drop_values(compute_tail_values(tail.channels))
        sums = self.tail_rows.multiply_weights(tail, values, self.tail_weight)
        return torch.addmm(hidden, sums, self.tail_projection)

    def _drop_values(self, values: Tensor) -> Tensor:
        if not (self.training and self.dropout_rate):
            return values
        return values * torch.rand_like(values).ge_(self.dropout_rate).div_(1 - self.dropout_rate)

    def compute_layer_inputs(self, batch: Batch) -> Tensor:
        """Return what multiplies `input_weight`, without dropout."""
        primary = self.code_rows.select_codes(batch)
        return self.code_rows.scatter_values(primary, self.filter_entries(primary))

    def filter_entries(self, primary: Batch) -> Tensor:
        """Return `[entry_count, value_count]`: the values that multiply the rows of each entry's code."""
        channels = primary.dense_channels
        linear = channels @ (self.filter_weight + self._fixed_filter.to(channels.device))
        values = torch.addmm(linear, (channels @ self.filter_expansion).relu_(), self.filter_projection)
        if self._is_shifted is not None:
            is_shifted = self._is_shifted.to(values.device)[primary.codes, None]
            values = values.roll(-_OCCURRENCE_FILTERS.start, 1).where(is_shifted, values)
        if self._basis:
            return torch.cat([values, self._basis.compute_values(primary)], 1)
        return values[:, : int(self.code_rows.row_counts.max())]

    def _add_matrix(
        self, name: str, input_size: int, output_size: int, *, gain: float = 1.0, rate_factor: float = 1.0
    ) -> nn.Parameter:
        bound = gain / math.sqrt(input_size)
        step_scale = rate_factor * bound / math.sqrt(3)
        return self._add_tensor(
            name, (input_size, output_size), bound=bound, step_scale=step_scale, is_quantized=True
        )

    def _add_tensor(
        self,
        name: str,
        shape: tuple[int, ...],
        *,
        step_scale: float,
        bound: float = 0.0,
        is_quantized: bool = False,
    ) -> nn.Parameter:
        """Register a placeholder without storage. `Encoder.bind_parameters` supplies the values."""
        self.specs[name] = TensorSpec(name=name, shape=shape, is_quantized=is_quantized, initial_bound=bound)
        self.step_scales[name] = step_scale
        parameter = nn.Parameter(torch.zeros(()).expand(shape))
        self.register_parameter(name, parameter)
        return parameter


class SmallEncoder(BuiltinEncoder):
    """One residual block of gated units, which form products of features from the first round."""

    def __init__(
        self,
        features: Sequence[FeatureSpec],
        *,
        active_code_count: float = _ACTIVE_CODE_COUNT,
        has_basis: bool = True,
    ) -> None:
        super().__init__(
            features,
            width=EMBEDDING_SIZE,
            filters=FIXED_FILTERS,
            active_code_count=active_code_count,
            has_basis=has_basis,
        )
        self.gated_expansion = self._add_matrix("gated_expansion", EMBEDDING_SIZE, 2 * _GATE_COUNT, gain=1.5)
        self.gate_bias = self._add_tensor("gate_bias", (_GATE_COUNT,), bound=_GATE_BIAS_BOUND, step_scale=0.2)
        self.gated_projection = self._add_matrix(
            "gated_projection", _GATE_COUNT, EMBEDDING_SIZE, rate_factor=_PROJECTION_RATE_FACTOR
        )

    def forward(self, batch: Batch) -> Tensor:
        hidden = self._embed_codes(batch)
        gates, values = (hidden @ self.gated_expansion).chunk(2, dim=1)
        # The gate is tanh. On some CPUs, `Tensor.tanh` takes six times as long as this form.
        return torch.addmm(
            hidden,
            (self.gate_bias.add(gates, alpha=2).sigmoid_() - 0.5) * values,
            self.gated_projection,
            alpha=2,
        )


class WideEncoder(BuiltinEncoder):
    """`SmallEncoder` with a wider input layer and `gate_count` gated units. See journal/wide-encoder.md.

    The projection's bound and step are proportional to 1 / `gate_count`, so each unit learns as in
    `SmallEncoder`, while the noise of a round's subspace averages out over the units.
    """

    adapted_names = ("gated_expansion", "gated_projection")

    def __init__(
        self,
        features: Sequence[FeatureSpec],
        *,
        gate_count: int = _WIDE_GATE_COUNT,
        has_basis: bool = True,
        is_compact: bool = True,
    ) -> None:
        super().__init__(
            features,
            width=_WIDE_WIDTH,
            filters=FIXED_FILTERS,
            active_code_count=_ACTIVE_CODE_COUNT,
            has_basis=has_basis,
            is_compact=is_compact,
        )
        self.gated_expansion = self._add_tensor(
            "gated_expansion",
            (2 * gate_count, _WIDE_WIDTH),  # For each chunk: the rows of the gates, then those of the values.
            bound=2.4 / math.sqrt(_WIDE_WIDTH),
            step_scale=2.25 * math.sqrt(EMBEDDING_SIZE / 3) / _WIDE_WIDTH,
            is_quantized=True,
        )
        gain = 0.6 * math.sqrt(_GATE_COUNT / gate_count)
        self.gated_projection = self._add_matrix(
            "gated_projection",
            gate_count,
            EMBEDDING_SIZE,
            gain=gain,
            rate_factor=1.1,
        )

    def compile_kernels(self, device: torch.device) -> None:
        super().compile_kernels(device)
        if has_kernel(device):
            compile_block_kernel()

    def forward(self, batch: Batch) -> Tensor:
        hidden = self._embed_codes(batch)
        biases = torch.linspace(-_GATE_BIAS_BOUND, _GATE_BIAS_BOUND, CHUNK_GATE_COUNT, device=hidden.device)
        output = hidden.view(len(hidden), -1, EMBEDDING_SIZE).mean(1)
        if self.adapters or not torch.is_grad_enabled():
            block = GatedBlock(
                self.gated_expansion, self.gated_projection, biases / 2, self.adapters, self.quantizer
            )
            return output + block.compute_output(hidden)
        chunks = (
            torch.split(self.gated_expansion, 2 * CHUNK_GATE_COUNT),
            torch.split(self.gated_projection, CHUNK_GATE_COUNT),
        )
        for expansion, projection in zip(*chunks, strict=True):
            gates, values = functional.linear(hidden, expansion).chunk(2, dim=1)
            output = torch.addmm(
                output, (biases.add(gates, alpha=2).sigmoid_() - 0.5) * values, projection, alpha=2
            )
        return output
