"""A Numba type of `LANE_COUNT` float32 values in two registers, with products of 8-bit integers.

The operations need AVX2, use AVX-512 VNNI where Numba's target has it, and check no bounds. A *quad* is four
8-bit integers in one 32-bit lane.
"""

import operator
from collections.abc import Callable
from typing import Any, cast

import numba
from llvmlite import ir  # type: ignore[import-untyped]
from numba.core import cgutils
from numba.core.registry import cpu_target
from numba.extending import intrinsic, models, overload, register_model

from mtfed.codec.kernels import CACHE_LINE_SIZE

_TARGET_FEATURES = set(cpu_target.target_context.codegen().magic_tuple()[2].split(","))
IS_SUPPORTED = {"+avx2", "+fma"} <= _TARGET_FEATURES
_HAS_VNNI = {"+avx512vnni", "+avx512bw"} <= _TARGET_FEATURES

_REGISTER_LANE_COUNT = 16 if _HAS_VNNI else 8
LANE_COUNT = 2 * _REGISTER_LANE_COUNT
_SUM_COUNT = 8 if _HAS_VNNI else 4
"""The vectors that a product accumulates at once. They fill half of the registers."""
INPUT_LIMIT = 127 if _HAS_VNNI else 63
"""The largest magnitude of a product's input. AVX2 adds two products in 16 bits, which must not saturate."""
WEIGHT_OFFSET = 128
"""The instructions need one unsigned operand, so a weight is stored plus this."""
_GATE_BIT_COUNT = 13
"""A stored activation has a fixed-point gate in these low bits, and a float32's other bits for the value."""
_GATE_SCALE = 4080
_ROUNDING_OFFSET = 1.5 * 2**23
"""Added to a small float32, it leaves the nearest integer in the low bits."""

_INTEGER = ir.IntType(32)
_VECTOR = ir.VectorType(ir.FloatType(), LANE_COUNT)
_INTEGER_VECTOR = ir.VectorType(_INTEGER, LANE_COUNT)
_FLOATS = ir.VectorType(ir.FloatType(), _REGISTER_LANE_COUNT)
_QUADS = ir.VectorType(_INTEGER, _REGISTER_LANE_COUNT)
_SHORTS = ir.VectorType(ir.IntType(16), 2 * _REGISTER_LANE_COUNT)
_BYTES = ir.VectorType(ir.IntType(8), 4 * _REGISTER_LANE_COUNT)


class _VectorType(numba.types.Type):
    pass


_vector_type = _VectorType(f"float32x{LANE_COUNT}")
register_model(_VectorType)(lambda manager, type_: models.PrimitiveModel(manager, type_, _VECTOR))


class _Builder:
    """Generates the code of one call. An array argument becomes a pointer, and a scalar keeps its type."""

    def __init__(self, builder: Any) -> None:
        self.code = builder

    def call(self, name: str, result_type: Any, *arguments: Any) -> Any:
        function_type = ir.FunctionType(result_type, [argument.type for argument in arguments])
        return self.code.call(
            cgutils.get_or_insert_function(self.code.module, function_type, name), arguments
        )

    def get_offset(self, start: Any, index: Any, stride: Any) -> Any:
        index, stride = (start.type(value) if isinstance(value, int) else value for value in (index, stride))
        return self.code.add(start, self.code.mul(index, stride))

    def get_pointer(self, array: Any, index: Any, value_type: Any = _VECTOR) -> Any:
        return self.code.bitcast(self.code.gep(array, [index]), value_type.as_pointer())

    def prefetch_line(self, array: Any, index: Any) -> None:
        pointer = self.get_pointer(array, index, ir.IntType(8))
        self.call("llvm.prefetch.p0", ir.VoidType(), pointer, *map(_INTEGER, (0, 2, 1)))

    def load(self, array: Any, index: Any, value_type: Any = _VECTOR) -> Any:
        return self.code.load(self.get_pointer(array, index, value_type), align=4)

    def store(self, array: Any, index: Any, value: Any) -> None:
        self.code.store(value, self.get_pointer(array, index, value.type), align=4)

    def shuffle(self, first: Any, second: Any, indexes: list[int]) -> Any:
        return self.code.shuffle_vector(first, second, ir.VectorType(_INTEGER, len(indexes))(indexes))

    def broadcast(self, value: Any, lane_count: int = LANE_COUNT) -> Any:
        if isinstance(value.type, ir.VectorType):
            return value
        first = self.code.insert_element(ir.VectorType(value.type, 1)(None), value, _INTEGER(0))
        return self.shuffle(first, first, [0] * lane_count)

    def split_registers(self, vector: Any) -> list[Any]:
        starts = (0, _REGISTER_LANE_COUNT)
        return [self.shuffle(vector, vector, [*range(start, start + starts[1])]) for start in starts]

    def add_products(self, sums: Any, weights: Any, inputs: Any) -> Any:
        """Add to each lane of `sums` the dot product of an unsigned quad and a signed one."""
        if _HAS_VNNI:  # LLVM 15 declares the intrinsic with these types, and later versions upgrade them.
            return self.call("llvm.x86.avx512.vpdpbusd.512", _QUADS, sums, weights, inputs)
        operands = (self.code.bitcast(quads, _BYTES) for quads in (weights, inputs))
        pair_sums = self.call("llvm.x86.avx2.pmadd.ub.sw", _SHORTS, *operands)
        return self.code.add(sums, self.call("llvm.x86.avx2.pmadd.wd", _QUADS, pair_sums, _SHORTS(1)))


def _define_operation(result_type: Any, generate: Callable[..., Any], *, has_indexes: bool = False) -> Any:
    """Return a Numba function. Its scalars are indexes if `has_indexes` is true, and otherwise float32."""
    scalar_type = numba.intp if has_indexes else numba.float32

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        values = []
        for type_, value in zip(signature.args[0], cgutils.unpack_tuple(builder, arguments[0]), strict=True):
            if isinstance(type_, numba.types.Array):
                values.append(context.make_array(type_)(context, builder, value).data)
            else:
                is_vector = type_ == _vector_type
                values.append(value if is_vector else context.cast(builder, value, type_, scalar_type))
        return generate(_Builder(builder), *values)

    def infer_types(_: Any, *types: Any) -> Any:
        return result_type(numba.types.StarArgTuple.from_types(types)), generate_code

    return cast(Any, intrinsic(infer_types))


def _overload_operator(function: Callable[..., Any], instruction: str) -> None:
    def generate(builder: _Builder, *operands: Any) -> Any:
        return getattr(builder.code, instruction)(*map(builder.broadcast, operands), flags=["contract"])

    operation = _define_operation(_vector_type, generate)
    overload(function)(
        lambda left, right: (
            (lambda left, right: operation(left, right)) if _vector_type in (left, right) else None
        )
    )


_overload_operator(operator.add, "fadd")
_overload_operator(operator.sub, "fsub")
_overload_operator(operator.mul, "fmul")
_overload_operator(operator.truediv, "fdiv")


def _generate_bound(builder: _Builder, comparison: str, vector: Any, bound: Any) -> Any:
    """Return `bound` in the lanes where `comparison` holds, and `vector` in the others."""
    bound = builder.broadcast(bound)
    return builder.code.select(builder.code.fcmp_ordered(comparison, vector, bound), bound, vector)


def _generate_clip(builder: _Builder, vector: Any, minimum: Any, maximum: Any) -> Any:
    return _generate_bound(builder, ">", _generate_bound(builder, "<", vector, minimum), maximum)


def _generate_magnitude(builder: _Builder, largest: Any, vector: Any) -> Any:
    magnitudes = builder.call(f"llvm.fabs.v{LANE_COUNT}f32", _VECTOR, vector)
    return _generate_bound(builder, "<", magnitudes, largest)


def _generate_reciprocal(builder: _Builder, vector: Any) -> Any:
    low, high = (
        builder.call("llvm.x86.avx512.rcp14.ps.512", _FLOATS, half, half, ir.IntType(16)(-1))
        if _HAS_VNNI
        else builder.call("llvm.x86.avx.rcp.ps.256", _FLOATS, half)
        for half in builder.split_registers(vector)
    )
    return builder.shuffle(low, high, [*range(LANE_COUNT)])


def _generate_quads(builder: _Builder, *vectors: Any) -> Any:
    code, quads = builder.code, _INTEGER_VECTOR(0)
    for index, vector in enumerate(vectors):
        rounded = code.fadd(vector, _VECTOR(_ROUNDING_OFFSET), flags=["contract"])
        low_bytes = code.and_(code.bitcast(rounded, _INTEGER_VECTOR), _INTEGER_VECTOR(255))
        quads = code.or_(quads, code.shl(low_bytes, _INTEGER_VECTOR(8 * index)))
    return code.bitcast(quads, _VECTOR)


def _generate_activation_store(builder: _Builder, array: Any, start: Any, gates: Any, values: Any) -> None:
    code, mask = builder.code, (1 << _GATE_BIT_COUNT) - 1
    gates = code.fmul(gates, _VECTOR(_GATE_SCALE), flags=["contract"])
    gates = code.bitcast(code.fadd(gates, _VECTOR(_ROUNDING_OFFSET), flags=["contract"]), _INTEGER_VECTOR)
    values = code.add(code.bitcast(values, _INTEGER_VECTOR), _INTEGER_VECTOR(mask // 2))
    words = code.or_(code.and_(values, _INTEGER_VECTOR(~mask)), code.and_(gates, _INTEGER_VECTOR(mask)))
    store = code.store(words, builder.get_pointer(array, start, _INTEGER_VECTOR), align=CACHE_LINE_SIZE)
    store.set_metadata("nontemporal", code.module.add_metadata([_INTEGER(1)]))


def _generate_gate_load(builder: _Builder, array: Any, start: Any) -> Any:
    code, shift = builder.code, 32 - _GATE_BIT_COUNT
    gates = code.sitofp(
        code.shl(builder.load(array, start, _INTEGER_VECTOR), _INTEGER_VECTOR(shift)), _VECTOR
    )
    return code.fmul(gates, _VECTOR(2.0**-shift / _GATE_SCALE), flags=["contract"])


def _generate_value_load(builder: _Builder, array: Any, start: Any) -> Any:
    words, mask = builder.load(array, start, _INTEGER_VECTOR), _INTEGER_VECTOR(-1 << _GATE_BIT_COUNT)
    return builder.code.bitcast(builder.code.and_(words, mask), _VECTOR)


def _generate_product(builder: _Builder, *arguments: Any) -> None:
    sums, sum_start, sum_count, accumulates = arguments[:4]
    weights, weight_start, sum_stride, input_stride = arguments[4:8]
    inputs, input_start, input_count, scales, prefetched, prefetch_start, prefetch_divisor = arguments[8:]
    code, offset, index_type = builder.code, builder.get_offset, sum_start.type

    def multiply_weights(initial_values: list[Any], load_weights: Callable[[Any], list[Any]]) -> list[Any]:
        """Return two registers for each quad that `load_weights` gives for an input's index."""
        registers = [cgutils.alloca_once_value(code, value) for value in initial_values]
        with cgutils.for_range(code, input_count) as loop:
            first_input = offset(input_start, loop.index, LANE_COUNT)
            halves = [
                builder.load(inputs, offset(first_input, half, _QUADS.count), _QUADS) for half in (0, 1)
            ]
            quads = [builder.broadcast(quad, _QUADS.count) for quad in load_weights(loop.index)]
            for index, register in enumerate(registers):
                total = builder.add_products(code.load(register), quads[index // 2], halves[index % 2])
                code.store(total, register)
        return [code.load(register) for register in registers]

    offset_quad = _INTEGER(int.from_bytes(bytes([WEIGHT_OFFSET] * 4), signed=True))
    corrections = [code.neg(total) for total in multiply_weights([_QUADS(0)] * 2, lambda _: [offset_quad])]
    with cgutils.for_range_slice(code, index_type(0), sum_count, index_type(_SUM_COUNT)) as (first_sum, _):

        def load_weights(input_index: Any) -> list[Any]:
            quad_count = offset(code.mul(first_sum, input_count), input_index, _SUM_COUNT)
            builder.prefetch_line(
                prefetched, offset(prefetch_start, code.udiv(quad_count, prefetch_divisor), 1)
            )
            first = offset(offset(weight_start, first_sum, sum_stride), input_index, input_stride)
            return [
                builder.load(weights, offset(first, index, sum_stride), _INTEGER)
                for index in range(_SUM_COUNT)
            ]

        scale_halves = builder.split_registers(scales)
        for index, total in enumerate(multiply_weights(corrections * _SUM_COUNT, load_weights)):
            start = offset(offset(sum_start, first_sum, LANE_COUNT), index, _FLOATS.count)
            value = code.fmul(code.sitofp(total, _FLOATS), scale_halves[index % 2], flags=["contract"])
            added = code.fadd(value, builder.load(sums, start, _FLOATS), flags=["contract"])
            builder.store(sums, start, code.select(cgutils.as_bool_bit(code, accumulates), added, value))


load_vector = _define_operation(_vector_type, _Builder.load, has_indexes=True)
"""`load_vector(array, start)`"""
store_vector = _define_operation(numba.void, _Builder.store, has_indexes=True)
"""`store_vector(array, start, vector)`"""
create_vector = _define_operation(_vector_type, _Builder.broadcast)
"""`create_vector(value)` has `value` in every lane."""
clip_vector = _define_operation(_vector_type, _generate_clip)
"""`clip_vector(vector, minimum, maximum)`"""
update_magnitude = _define_operation(_vector_type, _generate_magnitude)
"""`update_magnitude(largest, vector)` returns the maximum of `largest` and the magnitude of `vector`."""
approximate_reciprocal = _define_operation(_vector_type, _generate_reciprocal)
"""`approximate_reciprocal(vector)`, to 12 bits or more."""
pack_quads = _define_operation(_vector_type, _generate_quads)
"""`pack_quads(first, second, third, fourth)` rounds corresponding lanes, and returns their signed quads."""
store_activations = _define_operation(numba.void, _generate_activation_store, has_indexes=True)
"""`store_activations(array, start, gates, values)` bypasses the cache. `start` begins a cache line."""
load_gates = _define_operation(_vector_type, _generate_gate_load, has_indexes=True)
"""`load_gates(array, start)`, which were between -1 and 1, to within 2e-4."""
load_values = _define_operation(_vector_type, _generate_value_load, has_indexes=True)
"""`load_values(array, start)`, to 11 bits."""
prefetch_line = _define_operation(numba.void, _Builder.prefetch_line, has_indexes=True)
"""`prefetch_line(array, index)`. The index may be beyond the array."""
multiply_quads = _define_operation(numba.void, _generate_product, has_indexes=True)
"""`multiply_quads(sums, sum_start, sum_count, accumulates, weights, weight_start, sum_stride, input_stride,
inputs, input_start, input_count, scales, prefetched, prefetch_start, prefetch_divisor)`

Vector i of `sums` becomes, or gains, `scales` times the sum over k of the quad `weights[weight_start +
i * sum_stride + k * input_stride]` times vector k of `inputs`. `sum_count` is a multiple of 8.
It also prefetches one item of `prefetched` for every `prefetch_divisor` quads of `weights`.
"""
