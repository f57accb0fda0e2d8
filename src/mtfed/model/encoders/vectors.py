"""A Numba type of `LANE_COUNT` float32 values in registers, with bfloat16 products.

The operations need AVX-512 BF16, and check no bounds. A *pair* is two bfloat16 values in one float32 lane.
`multiply_tiles` needs Intel's AMX too.
"""

import operator
from collections.abc import Callable
from typing import Any, cast

import numba
from llvmlite import binding, ir  # type: ignore[import-untyped]
from numba.core import cgutils
from numba.extending import intrinsic, models, overload, register_model

from mtfed.codec.kernels import CACHE_LINE_SIZE

LANE_COUNT = 32
_REGISTER_LANE_COUNT = 16
SUM_COUNT = 8
"""The vectors that a product accumulates at once. They fill half of the registers."""
HAS_TILES = bool(binding.get_host_cpu_features().get("amx-bf16"))
"""Otherwise the operations on tiles do nothing."""
_TILE_SIZE = 16
"""A tile has this many rows, each of one register."""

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

    def call_tile_instruction(self, name: str, *arguments: Any) -> None:
        """A Python integer is the number of a tile."""
        if HAS_TILES:
            operands = (ir.IntType(8)(item) if isinstance(item, int) else item for item in arguments)
            self.call(f"llvm.x86.{name}", ir.VoidType(), *operands)

    def get_offset(self, start: Any, index: Any, stride: Any) -> Any:
        index, stride = (start.type(value) if isinstance(value, int) else value for value in (index, stride))
        return self.code.add(start, self.code.mul(index, stride))

    def prefetch_line(self, address: Any) -> None:
        pointer = self.code.inttoptr(address, ir.IntType(8).as_pointer())
        self.call("llvm.prefetch.p0", ir.VoidType(), pointer, *map(_INTEGER, (0, 2, 1)))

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


def _generate_clip(builder: _Builder, vector: Any, minimum: Any, maximum: Any) -> Any:
    for comparison, bound in (("<", builder.broadcast(minimum)), (">", builder.broadcast(maximum))):
        vector = builder.code.select(builder.code.fcmp_ordered(comparison, vector, bound), bound, vector)
    return vector


def _generate_reciprocal(builder: _Builder, vector: Any) -> Any:
    halves = (builder.shuffle(vector, vector, [*range(start, start + 16)]) for start in (0, 16))
    low, high = (
        builder.call("llvm.x86.avx512.rcp14.ps.512", _FLOATS, half, half, ir.IntType(16)(-1))
        for half in halves
    )
    return builder.shuffle(low, high, [*range(LANE_COUNT)])


def _generate_transposition(builder: _Builder, target: Any, source: Any, row_count: Any, width: Any) -> None:
    code, size, zero = builder.code, _REGISTER_LANE_COUNT, width.type(0)
    with (
        cgutils.for_range_slice(code, zero, row_count, width.type(size)) as (row, _),
        cgutils.for_range_slice(code, zero, width, width.type(size)) as (column, _),
    ):
        start = builder.get_offset(column, row, width)
        rows = [
            builder.load(source, builder.get_offset(start, index, width), _FLOATS) for index in range(size)
        ]
        for _ in range(size.bit_length() - 1):  # Each step interleaves the first half with the second.
            rows = [
                builder.shuffle(first, second, [half + lane // 2 + lane % 2 * size for lane in range(size)])
                for first, second in zip(rows[: size // 2], rows[size // 2 :], strict=True)
                for half in (0, size // 2)
            ]
        start = builder.get_offset(row, column, row_count)
        for index, values in enumerate(rows):
            builder.store(target, builder.get_offset(start, index, row_count), values)


def _generate_pack(builder: _Builder, first: Any, second: Any) -> Any:
    indexes = [lane + offset for lane in range(LANE_COUNT) for offset in (0, LANE_COUNT)]
    pairs = builder.shuffle(builder.convert_to_bfloat16(first), builder.convert_to_bfloat16(second), indexes)
    return builder.code.bitcast(pairs, _VECTOR)


def _generate_product(builder: _Builder, *arguments: Any) -> None:
    sums, sum_start, accumulates, weights, weight_start, inputs, input_start = arguments[:7]
    sum_count, input_count, *prefetched_addresses = arguments[7:]
    code, offset, index_type, halves = (
        builder.code,
        builder.get_offset,
        sum_start.type,
        (0, _REGISTER_LANE_COUNT),
    )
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
                builder.prefetch_line(
                    offset(address, offset(loop.index, group.index, input_count), CACHE_LINE_SIZE)
                )
            first_input = offset(input_start, loop.index, LANE_COUNT)
            pairs = [builder.load(inputs, offset(first_input, half, 1), _PAIRS) for half in halves]
            first_weight = offset(offset(weight_start, first_sum, input_count), loop.index, 1)
            for index, register in enumerate(registers):
                weight = builder.load(weights, offset(first_weight, index // 2, input_count), _INTEGER)
                operands = (
                    code.load(register),
                    pairs[index % 2],
                    builder.broadcast(weight, _REGISTER_LANE_COUNT),
                )
                code.store(builder.call("llvm.x86.avx512bf16.dpbf16ps.512", _FLOATS, *operands), register)
        for register, index in zip(registers, sum_indexes, strict=True):
            builder.store(sums, index, code.load(register))


def _generate_tile_product(builder: _Builder, *arguments: Any) -> None:
    """Tiles 0 to 3 have 32 sums, 4 and 5 their weights, and 6 and 7 the two halves of the inputs."""
    sums, sum_start, accumulates, weights, weight_start, inputs, input_start, sum_count, input_count = (
        arguments
    )
    code, offset, index_type = builder.code, builder.get_offset, sum_start.type

    def move_tile(instruction: str, tile: int, array: Any, start: Any, stride: Any) -> None:
        pointer = builder.get_pointer(array, start, ir.IntType(8))
        builder.call_tile_instruction(instruction, tile, pointer, offset(index_type(0), stride, 4))

    with cgutils.for_range_slice(code, index_type(0), sum_count, index_type(2 * _TILE_SIZE)) as (
        first_sum,
        _,
    ):
        rows = [offset(first_sum, index, _TILE_SIZE) for index in range(2)]
        starts = [
            offset(offset(sum_start, row, LANE_COUNT), half, _TILE_SIZE) for row in rows for half in (0, 1)
        ]
        with code.if_else(cgutils.as_bool_bit(code, accumulates)) as (if_accumulating, otherwise):
            with if_accumulating:
                for tile, start in enumerate(starts):
                    move_tile("tileloadd64", tile, sums, start, LANE_COUNT)
            with otherwise:
                for tile in range(len(starts)):
                    builder.call_tile_instruction("tilezero", tile)
        with cgutils.for_range_slice(code, index_type(0), input_count, index_type(_TILE_SIZE)) as (first, _):
            for index, row in enumerate(rows):
                start = offset(offset(weight_start, row, input_count), first, 1)
                move_tile("tileloadd64", 4 + index, weights, start, input_count)
                start = offset(offset(input_start, first, LANE_COUNT), index, _TILE_SIZE)
                move_tile("tileloadd64", 6 + index, inputs, start, LANE_COUNT)
            for tile in range(len(starts)):
                builder.call_tile_instruction("tdpbf16ps", tile, 4 + tile // 2, 6 + tile % 2)
        for tile, start in enumerate(starts):
            move_tile("tilestored64", tile, sums, start, LANE_COUNT)


def _generate_configuration(builder: _Builder) -> None:
    """Palette 1, and then the bytes per row and the rows of each of the 8 tiles."""
    data = (
        b"\1".ljust(16, b"\0") + (b"\x40\0" * 8).ljust(32, b"\0") + bytes([_TILE_SIZE] * 8).ljust(16, b"\0")
    )
    pointer = cgutils.alloca_once_value(builder.code, cgutils.make_bytearray(data))
    builder.call_tile_instruction("ldtilecfg", builder.code.bitcast(pointer, ir.IntType(8).as_pointer()))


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
"""`multiply_pairs(sums, sum_start, accumulates, weights, weight_start, inputs, input_start, sum_count,
input_count, *addresses)`

Vector i of `sums` becomes, or gains, the sum over k of the pair `weights[weight_start + i * input_count + k]`
times vector k of `inputs`. `sum_count` is a multiple of `SUM_COUNT`. The loop prefetches
`sum_count * input_count / SUM_COUNT` cache lines from each of `addresses`, which need not be valid.
"""
multiply_tiles = _define_operation(numba.void, _generate_tile_product, has_indexes=True)
"""`multiply_pairs` without `addresses`, for multiples of 32 sums and of 16 inputs. The thread must be between
`configure_tiles()` and `release_tiles()`, and its process needs the kernel's permission."""
configure_tiles = _define_operation(numba.void, _generate_configuration)
release_tiles = _define_operation(numba.void, lambda builder: builder.call_tile_instruction("tilerelease"))
approximate_reciprocal = _define_operation(_vector_type, _generate_reciprocal)
"""`approximate_reciprocal(vector)`, to 14 bits."""
transpose_matrix = _define_operation(numba.void, _generate_transposition, has_indexes=True)
"""`transpose_matrix(target, source, row_count, column_count)`, for multiples of 16."""
prefetch_line = _define_operation(numba.void, _Builder.prefetch_line, has_indexes=True)
"""`prefetch_line(address)`"""
get_address = _define_operation(
    numba.intp,
    lambda builder, array, index: builder.code.ptrtoint(builder.get_pointer(array, index), index.type),
    has_indexes=True,
)
"""`get_address(array, index)`"""
