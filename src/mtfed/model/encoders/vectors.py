"""A Numba type of `LANE_COUNT` float32 values in registers, with bfloat16 products.

The operations need AVX-512 BF16, and check no bounds. A *pair* is two bfloat16 values in one float32 lane.
"""

import operator
from collections.abc import Callable
from typing import Any, cast

import numba
from llvmlite import ir  # type: ignore[import-untyped]
from numba.core import cgutils
from numba.extending import intrinsic, models, overload, register_model

from mtfed.codec.kernels import CACHE_LINE_SIZE

LANE_COUNT = 32
_REGISTER_LANE_COUNT = 16
SUM_COUNT = 8
"""The vectors that a product accumulates at once. They fill half of the registers."""

_INTEGER = ir.IntType(32)
_VECTOR = ir.VectorType(ir.FloatType(), LANE_COUNT)
_FLOATS = ir.VectorType(ir.FloatType(), _REGISTER_LANE_COUNT)
# LLVM 15 declares its bfloat16 intrinsics with these integer types, and later versions upgrade them.
_PAIRS = ir.VectorType(_INTEGER, _REGISTER_LANE_COUNT)
_BFLOATS = ir.VectorType(ir.IntType(16), LANE_COUNT)


class _VectorType(numba.types.Type):
    pass


_vector_type = _VectorType("float32x32")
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

    def get_pointer(self, array: Any, index: Any, value_type: Any = _VECTOR) -> Any:
        return self.code.bitcast(self.code.gep(array, [index]), value_type.as_pointer())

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

    def convert_to_bfloat16(self, vector: Any) -> Any:
        low, high = (self.shuffle(vector, vector, [*range(start, start + 16)]) for start in (0, 16))
        return self.call("llvm.x86.avx512bf16.cvtne2ps2bf16.512", _BFLOATS, high, low)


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


def _generate_clip(builder: _Builder, vector: Any, minimum: Any, maximum: Any) -> Any:
    for comparison, bound in (("<", builder.broadcast(minimum)), (">", builder.broadcast(maximum))):
        vector = builder.code.select(builder.code.fcmp_ordered(comparison, vector, bound), bound, vector)
    return vector


def _generate_pack(builder: _Builder, first: Any, second: Any) -> Any:
    indexes = [lane + offset for lane in range(LANE_COUNT) for offset in (0, LANE_COUNT)]
    pairs = builder.shuffle(builder.convert_to_bfloat16(first), builder.convert_to_bfloat16(second), indexes)
    return builder.code.bitcast(pairs, _VECTOR)


def _generate_product(builder: _Builder, *arguments: Any) -> None:
    sums, sum_start, accumulates, weights, weight_start, sum_stride, input_stride = arguments[:7]
    inputs, input_start, sum_count, input_count, *prefetched_addresses = arguments[7:]
    code, index_type, halves = builder.code, sum_start.type, (0, _REGISTER_LANE_COUNT)

    def offset(start: Any, index: Any, stride: Any) -> Any:
        index, stride = (index_type(value) if isinstance(value, int) else value for value in (index, stride))
        return code.add(start, code.mul(index, stride))

    registers = [cgutils.alloca_once(code, _FLOATS) for _ in range(SUM_COUNT * len(halves))]
    with cgutils.for_range(code, code.udiv(sum_count, index_type(SUM_COUNT))) as group:
        first_sum = code.mul(group.index, index_type(SUM_COUNT))
        sum_indexes = [
            offset(offset(sum_start, first_sum, LANE_COUNT), index, _REGISTER_LANE_COUNT)
            for index in range(len(registers))
        ]
        for register, index in zip(registers, sum_indexes, strict=True):
            initial = code.select(
                cgutils.as_bool_bit(code, accumulates), builder.load(sums, index, _FLOATS), _FLOATS(None)
            )
            code.store(initial, register)
        with cgutils.for_range(code, input_count) as loop:
            for address in prefetched_addresses:
                line = offset(address, offset(loop.index, group.index, input_count), CACHE_LINE_SIZE)
                pointer = code.inttoptr(line, ir.IntType(8).as_pointer())
                builder.call("llvm.prefetch.p0", ir.VoidType(), pointer, *map(_INTEGER, (0, 2, 1)))
            first_input = offset(input_start, loop.index, LANE_COUNT)
            pairs = [builder.load(inputs, offset(first_input, half, 1), _PAIRS) for half in halves]
            first_weight = offset(offset(weight_start, first_sum, sum_stride), loop.index, input_stride)
            for index, register in enumerate(registers):
                weight = builder.load(weights, offset(first_weight, index // 2, sum_stride), _INTEGER)
                operands = (
                    code.load(register),
                    pairs[index % 2],
                    builder.broadcast(weight, _REGISTER_LANE_COUNT),
                )
                code.store(builder.call("llvm.x86.avx512bf16.dpbf16ps.512", _FLOATS, *operands), register)
        for register, index in zip(registers, sum_indexes, strict=True):
            builder.store(sums, index, code.load(register))


load_vector = _define_operation(_vector_type, _Builder.load, has_indexes=True)
"""`load_vector(array, start)`"""
store_vector = _define_operation(numba.void, _Builder.store, has_indexes=True)
"""`store_vector(array, start, vector)`"""
store_pairs = _define_operation(
    numba.void,
    lambda builder, array, start, vector: builder.store(array, start, builder.convert_to_bfloat16(vector)),
    has_indexes=True,
)
"""`store_pairs(array, start, vector)` stores the `LANE_COUNT / 2` pairs of adjacent lanes."""
pack_pairs = _define_operation(_vector_type, _generate_pack)
"""`pack_pairs(first, second)` returns the pairs of corresponding lanes."""
clip_vector = _define_operation(_vector_type, _generate_clip)
"""`clip_vector(vector, minimum, maximum)`"""
multiply_pairs = _define_operation(numba.void, _generate_product, has_indexes=True)
"""`multiply_pairs(sums, sum_start, accumulates, weights, weight_start, sum_stride, input_stride, inputs,
input_start, sum_count, input_count, *addresses)`

Vector i of `sums` becomes, or gains, the sum over k of the pair `weights[weight_start + i * sum_stride + k *
input_stride]` times vector k of `inputs`. `sum_count` is a multiple of `SUM_COUNT`. The loop prefetches
`sum_count * input_count / SUM_COUNT` cache lines from each of `addresses`, which need not be valid.
"""
get_address = _define_operation(
    numba.intp,
    lambda builder, array, index: builder.code.ptrtoint(builder.get_pointer(array, index), index.type),
    has_indexes=True,
)
"""`get_address(array, index)`"""
