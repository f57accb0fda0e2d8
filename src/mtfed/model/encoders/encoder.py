"""The adapter between a PyTorch module and the flat encoder vector of a version."""

import contextlib
import functools
import itertools
import math
import pkgutil
import warnings
from collections.abc import Callable, Iterator, Sequence
from typing import cast

import safetensors.torch
import torch
from torch import Tensor, nn
from torch.utils.dlpack import from_dlpack

from mtfed.codec import Vector
from mtfed.codec.buffers import allocate_vector
from mtfed.codec.linear_paths import FILTER_COUNT
from mtfed.data.features import CHANNEL_COUNT
from mtfed.model.encoders.architectures import EMBEDDING_SIZE, BuiltinEncoder, EncoderControls
from mtfed.model.encoders.batches import Batch
from mtfed.model.encoders.code_rows import CodeRows
from mtfed.model.encoders.device import cast_operands, select_device
from mtfed.model.encoders.factories import BUILTIN_FACTORIES
from mtfed.model.encoders.gated_block import Quantizer
from mtfed.model.encoders.linear_layers import replace_linear_passes
from mtfed.model.encoders.random_rows import create_random_rows
from mtfed.model.encoders.trained_tensors import HashedMatrix, RowAdapter, TrainedTensor
from mtfed.protocol.base import hash_bytes
from mtfed.protocol.code_selection import PATH_LIMITS, mark_first_codes
from mtfed.protocol.definition import (
    BUILTIN_ENCODERS,
    DEFINITION_VERSION,
    Definition,
    FeatureSpec,
    Layout,
    Subspace,
    TensorSpec,
)
from mtfed.protocol.errors import ConfigurationError

_CPU = torch.device("cpu")
_TEST_ROW_COUNT = 5
_CUSTOM_RATE_FACTOR = 0.7
_BATCH_SIZE = 256
_BATCH_CELL_COUNT = 2**20
"""A dense batch for inference has at most this many rows times codes."""


class Encoder:
    """A module whose trainable parameters are views of one flat float32 vector.

    A tied parameter appears once in the layout. Buffers and frozen parameters are constants: they
    keep their value and dtype and are in no delta.
    """

    def __init__(
        self,
        name: str,
        features: Sequence[FeatureSpec],
        *,
        seed: int = 0,
        definition_version: int = DEFINITION_VERSION,
    ) -> None:
        self.device, self.batch_size, self.code_count = _CPU, _BATCH_SIZE, len(features)
        self.path_rows = CodeRows([FILTER_COUNT * value for value in mark_first_codes(features, PATH_LIMITS)])
        """The inputs of the linear paths that go with this encoder's schema."""
        self._bound_views: list[tuple[nn.Parameter, Tensor]] = []
        self._isolates_rows = False
        self.trained_tensors: list[TrainedTensor] = []
        """One for each tensor of the layout, within `bind_subspace`."""
        with seed_generators(seed, _CPU):
            self.module = _create_module(name, features, definition_version)
        self.uses_bfloat16 = any(
            parameter.dtype in (torch.bfloat16, torch.float16) for parameter in self.module.parameters()
        )
        self.parameters = {key: value for key, value in self.module.named_parameters() if value.requires_grad}
        if not self.parameters:
            raise ConfigurationError(f"encoder {name!r} has no trainable parameter")
        for parameter in self.parameters.values():
            parameter.data = parameter.data.float()

        if isinstance(self.module, BuiltinEncoder):
            self.controls: EncoderControls = self.module
            tensors = tuple(self.module.specs[key] for key in self.parameters)
            embedding_size = EMBEDDING_SIZE
            self.step_scales = [self.module.step_scales[key] for key in self.parameters]
        else:
            self.controls, self.batch_size = (
                EncoderControls(),
                min(_BATCH_CELL_COUNT // len(features), _BATCH_SIZE),
            )
            tensors = tuple(
                TensorSpec(name=key, shape=tuple(value.shape), is_quantized=value.squeeze().ndim > 1)
                for key, value in self.parameters.items()
            )
            with seed_generators(seed, _CPU):
                embedding_size = self._check_module(name, len(features))
            self.step_scales = _compute_step_scales(list(self.parameters.values()))
        self.layout = Layout(tensors=tensors, head_size=embedding_size + 1)

    def get_step_scales(self, subspace: Subspace) -> tuple[float, ...]:
        """Return the scale of each tensor's coefficients.

        A subspace with the fraction f of a matrix's directions has the fraction √f of its gradient's norm.
        A step that restored all of the progress would be 1 / √f times as long, and mostly noise.
        """
        fractions = (
            math.prod(subspace.shapes.get(spec.name, spec.shape)) / spec.size for spec in self.layout.tensors
        )
        return tuple(
            scale / fraction ** (0.5 + self.controls.gain_exponent)
            for scale, fraction in zip(self.step_scales, fractions, strict=True)
        )

    def get_constants(self) -> dict[str, Tensor]:
        frozen = {key: value for key, value in self.module.named_parameters() if not value.requires_grad}
        return frozen | dict(self.module.named_buffers())

    def serialize_constants(self) -> bytes:
        """Return the constants as safetensors, or no bytes if there are none."""
        constants = {
            key: value.to(_CPU, copy=True).contiguous() for key, value in self.get_constants().items()
        }
        return safetensors.torch.save(constants) if constants else b""

    def split_vector(self, vector: Tensor) -> list[Tensor]:
        """Return a view of `vector` for each tensor of the layout."""
        parts = vector.split_with_sizes([spec.size for spec in self.layout.tensors])
        return [part.view(spec.shape) for part, spec in zip(parts, self.layout.tensors, strict=True)]

    @contextlib.contextmanager
    def bind_parameters(self, values: Tensor, gradients: Tensor | None = None) -> Iterator[None]:
        """Run the module on `values`: in training mode if `gradients` is given, else without autograd.

        Without `gradients`, `values` stays unchanged even if the module writes to its parameters, as
        `nn.Embedding(max_norm=...)` does.
        """
        if gradients is None and not self.controls.preserves_parameters:
            values = _copy_vector(values, values.device)
        with self._bind_views(self.split_vector(values), is_training=gradients is not None):
            if gradients is not None:
                for parameter, view in zip(
                    self.parameters.values(), self.split_vector(gradients), strict=True
                ):
                    parameter.grad = view
            yield

    @contextlib.contextmanager
    def bind_subspace(self, values: Vector, subspace: Subspace) -> Iterator[None]:
        """Train the module from `values`, which stay unchanged, through `trained_tensors`."""
        if adapted_names := self.controls.adapted_names:
            parts = zip(self.parameters, self.split_vector(from_dlpack(values)), strict=True)
            views = [view.to(self.device, copy=name not in adapted_names) for name, view in parts]
        else:
            views = self.split_vector(_copy_vector(from_dlpack(values), self.device))
        with self._bind_views(views, is_training=True):
            for spec, parameter in zip(self.layout.tensors, self.parameters.values(), strict=True):
                if spec.name in adapted_names:
                    tensor: TrainedTensor = RowAdapter(parameter, spec, subspace)
                elif spec.name in subspace.shapes:
                    tensor = HashedMatrix(parameter, spec, subspace)
                else:
                    tensor = TrainedTensor(parameter)
                self.trained_tensors.append(tensor)
            self.controls.adapters = tuple(
                tensor for tensor in self.trained_tensors if isinstance(tensor, RowAdapter)
            )
            yield

    @contextlib.contextmanager
    def use_fast_kernels(self) -> Iterator[None]:
        """In the block, large products may round differently: a built-in encoder's factors to 8 bits."""
        self.controls.quantizer = Quantizer()
        try:
            with replace_linear_passes(self.module, self._find_matrix):
                yield
        finally:
            self.controls.quantizer = None

    def _find_matrix(self, parameter: Tensor) -> HashedMatrix | None:
        matrices = (tensor for tensor in self.trained_tensors if isinstance(tensor, HashedMatrix))
        return next((matrix for matrix in matrices if matrix.parameter is parameter), None)

    @contextlib.contextmanager
    def _bind_views(self, views: Sequence[Tensor], *, is_training: bool) -> Iterator[None]:
        self._bound_views = list(zip(self.parameters.values(), views, strict=True))
        for parameter, view in self._bound_views:
            parameter.data = view
        self.module.train(is_training)
        if self.controls.quantizer:
            self.controls.quantizer.is_current = False
        try:
            with torch.set_grad_enabled(is_training):
                yield
        finally:
            self._bound_views, self.trained_tensors, self.controls.adapters = [], [], ()
            placeholder = views[0].new_zeros(())
            for parameter in self.parameters.values():
                parameter.grad = None
                parameter.data = placeholder.expand(parameter.shape)

    @contextlib.contextmanager
    def report_batches(self, report_progress: Callable[[], None]) -> Iterator[None]:
        """Call `report_progress` after each forward pass in the block."""

        def report_batch(*_: object) -> None:
            report_progress()  # A hook's result would replace the module's output.

        with self.module.register_forward_hook(report_batch):
            yield

    @contextlib.contextmanager
    def isolate_rows(self) -> Iterator[None]:
        """In the block, `vmap` keeps a custom module from mixing rows in inference, if it supports that."""
        self._isolates_rows = not isinstance(self.module, BuiltinEncoder) and self._supports_vmap
        try:
            yield
        finally:
            self._isolates_rows = False

    @property
    def has_independent_rows(self) -> bool:
        """Whether, without autograd, a row's embedding cannot depend on the other rows of its batch."""
        return self._isolates_rows or isinstance(self.module, BuiltinEncoder)

    @functools.cached_property
    def _supports_vmap(self) -> bool:
        """It reads no data. An operation without a batching rule warns, and is as slow as a loop."""
        rows = create_random_rows(self.code_count)[:_TEST_ROW_COUNT].to(self.device)
        values = torch.zeros(self.layout.parameter_count, device=self.device)
        try:
            with self.bind_parameters(values), warnings.catch_warnings(action="error"):
                self._run_module(rows, is_mapped=True)
        except Exception:
            return False
        return True

    def embed(self, features: Batch | Tensor) -> Tensor:
        """Map a batch, or its dense form, to float32 `[row_count, embedding_size]`."""
        if isinstance(self.module, BuiltinEncoder):
            features = features if isinstance(features, Batch) else Batch.from_dense(features)
        elif isinstance(features, Batch):
            features = features.to_dense()
        return self._run_module(features, is_mapped=self._isolates_rows and not torch.is_grad_enabled())

    def _run_module(self, features: Batch | Tensor, *, is_mapped: bool) -> Tensor:
        module = torch.vmap(lambda row: self.module(row[None])[0]) if is_mapped else self.module
        if self.uses_bfloat16:
            with cast_operands(self.device):
                embeddings = cast(Tensor, module(features)).float()
        else:
            embeddings = module(features)
        self._restore_views()
        return embeddings

    def _restore_views(self) -> None:
        """Move back each parameter that the module gave new storage, as `flatten_parameters` does on CUDA."""
        for parameter, view in self._bound_views:
            if parameter.data_ptr() != view.data_ptr():
                parameter.data = view.copy_(parameter.data)

    def _check_module(self, name: str, code_count: int) -> int:
        """Run one training batch, refuse constants that it changes, and return the embedding size."""
        rows = create_random_rows(code_count)[:_TEST_ROW_COUNT]
        shape = tuple(rows.shape)
        before = {key: value.clone() for key, value in self.get_constants().items()}
        self.module.train()
        try:
            with torch.no_grad():
                output = self.embed(rows)
        except Exception as error:
            raise ConfigurationError(f"encoder {name!r} fails on a float32 input {shape}: {error}") from error
        known_ids = {id(value) for value in self.parameters.values()}
        new_names = [
            key
            for key, value in self.module.named_parameters()
            if value.requires_grad and id(value) not in known_ids
        ]
        if new_names:
            raise ConfigurationError(
                f"encoder {name!r} creates {', '.join(new_names)} in forward, too late to train them; "
                "create every parameter in __init__"
            )
        changed_names = [
            key
            for key, value in self.get_constants().items()
            if key not in before or not torch.equal(value, before[key])
        ]
        if changed_names:
            raise ConfigurationError(
                f"encoder {name!r} derives {', '.join(changed_names)} from patient data, and such buffers "
                "must not leave a site; use LayerNorm or GroupNorm instead of BatchNorm"
            )
        if not isinstance(output, Tensor) or output.ndim != 2 or len(output) != _TEST_ROW_COUNT:
            actual = tuple(output.shape) if isinstance(output, Tensor) else type(output).__name__
            raise ConfigurationError(
                f"encoder {name!r} must map an input {shape} to ({_TEST_ROW_COUNT}, embedding_size), "
                f"but returns {actual}"
            )
        return output.shape[1]


def load_encoder(definition: Definition, *, device: str = "auto") -> Encoder:
    """Build the federation's encoder on `device`. Raise `ConfigurationError` if the local one differs."""
    encoder = Encoder(
        definition.encoder,
        definition.features,
        seed=definition.seed,
        definition_version=definition.format_version,
    )
    _check_layout(encoder.layout, definition)
    constants = encoder.get_constants()
    if definition.constants:
        for key, value in safetensors.torch.load(definition.constants).items():
            if key in constants and constants[key].shape == value.shape:
                constants[key].copy_(value)
    constants_hash = hash_bytes(encoder.serialize_constants()) if constants else None
    if constants_hash != definition.constants_hash:
        raise ConfigurationError(
            f"the buffers and frozen parameters of encoder {definition.encoder!r} "
            f"({', '.join(constants) or 'none'}) have hash {constants_hash} here, but "
            f"{definition.constants_hash} in the federation; install the federation's version of the encoder"
        )
    encoder.device = select_device(device)
    encoder.module.to(encoder.device)
    return encoder


@contextlib.contextmanager
def seed_generators(seed: int, device: torch.device) -> Iterator[None]:
    """Seed the generators that initializers and dropout use on `device`, and restore them afterwards."""
    is_cuda = device.type == "cuda"
    with torch.random.fork_rng(devices=[device] if is_cuda else [], device_type="cuda"):
        torch.default_generator.manual_seed(seed)
        if is_cuda:
            torch.cuda.default_generators[device.index].manual_seed(seed)
        yield


def _copy_vector(values: Tensor, device: torch.device) -> Tensor:
    if device != _CPU:
        return values.to(device, copy=True)
    return torch.from_numpy(allocate_vector(len(values))).copy_(values)


def _create_module(name: str, features: Sequence[FeatureSpec], definition_version: int) -> nn.Module:
    if name in BUILTIN_ENCODERS:
        return BUILTIN_FACTORIES[name, definition_version](features)
    code_count = len(features)
    if ":" not in name:
        raise ConfigurationError(
            f"encoder {name!r} is neither one of {', '.join(BUILTIN_ENCODERS)} nor 'package.module:factory'"
        )
    try:
        factory = pkgutil.resolve_name(name)
    except (ImportError, AttributeError, ValueError) as error:
        raise ConfigurationError(
            f"cannot import encoder {name!r}: {error}; install its package or add it to PYTHONPATH"
        ) from error
    try:
        module = factory(code_count=code_count, channel_count=CHANNEL_COUNT)
    except Exception as error:
        raise ConfigurationError(
            f"{name}(code_count={code_count}, channel_count={CHANNEL_COUNT}) failed: {error}"
        ) from error
    if not isinstance(module, nn.Module):
        raise ConfigurationError(f"{name} returned {type(module).__name__}, not a torch.nn.Module")
    for key, value in itertools.chain(module.named_parameters(), module.named_buffers()):
        if nn.parameter.is_lazy(value):
            raise ConfigurationError(f"tensor {key} of encoder {name!r} is lazy; give its layer a size")
    return module.cpu()


def _compute_step_scales(parameters: Sequence[Tensor]) -> list[float]:
    """Return the scale of each tensor's local step: its initial RMS, which is reduced in a deep encoder.

    A tensor that starts at or near zero gets the RMS that a default initializer would give it.
    """
    matrix_count = sum(parameter.squeeze().ndim > 1 for parameter in parameters)
    scales = []
    for parameter in parameters:
        default_scale = 1 / math.sqrt(3 * max(64, *parameter.shape, 1))
        initial_scale = float(parameter.detach().square().mean().sqrt())
        scales.append(max(initial_scale, default_scale) if parameter.squeeze().ndim > 1 else default_scale)
    return [_CUSTOM_RATE_FACTOR * scale / math.sqrt(max(matrix_count, 1)) for scale in scales]


def _check_layout(local: Layout, definition: Definition) -> None:
    def describe_layout(layout: Layout) -> list[str]:
        tensors = [f"tensor {spec.name} {list(spec.shape)}" for spec in layout.tensors]
        return [*tensors, f"embedding size {layout.head_size - 1}"]

    for actual, expected in zip(describe_layout(local), describe_layout(definition.layout), strict=False):
        if actual != expected:
            raise ConfigurationError(
                f"encoder {definition.encoder!r} has {actual} here, but {expected} in the federation; "
                "install the federation's version of mtfed and of the encoder"
            )
