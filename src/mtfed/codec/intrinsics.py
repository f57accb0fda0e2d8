"""Fixed-size vector operations for Numba kernels. LLVM lowers them for any CPU. They check no bounds."""

from collections.abc import Callable
from typing import Any, cast

import numba
from llvmlite import ir  # type: ignore[import-untyped]
from numba.extending import intrinsic

from mtfed.codec.levels import MAXIMUM_GROUP_SIZE


class _Call:
    """The arguments of one call of an intrinsic, during code generation."""

    def __init__(self, context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        self.builder, self.arguments = builder, arguments
        self._context, self._signature = context, signature

    def get_pointer(self, array_position: int, index_position: int, vector_type: Any) -> Any:
        """Return the address of the array argument's element at the index argument."""
        array_type = self._context.make_array(self._signature.args[array_position])
        array = array_type(self._context, self.builder, self.arguments[array_position])
        element = self.builder.gep(array.data, [self.arguments[index_position]])
        return self.builder.bitcast(element, vector_type.as_pointer())

    def load_vector(self, array_position: int, index_position: int, vector_type: Any) -> Any:
        return self.builder.load(self.get_pointer(array_position, index_position, vector_type), align=1)


def _compile_intrinsic(function: Callable[..., Any]) -> Callable[..., None]:
    return cast(Callable[..., None], intrinsic(prefer_literal=True)(function))


@_compile_intrinsic
def copy_bytes(_: Any, destination: Any, start: Any, source: Any, source_start: Any, size: Any) -> Any:
    """Copy between int8 arrays. `size` must be a constant."""

    def generate_code(*arguments: Any) -> None:
        call, vector_type = _Call(*arguments), ir.VectorType(ir.IntType(8), size.literal_value)
        call.builder.store(call.load_vector(2, 3, vector_type), call.get_pointer(0, 1, vector_type), align=1)

    return numba.void(destination, numba.intp, source, numba.intp, size), generate_code


@_compile_intrinsic
def add_signed_group(
    _: Any, sums: Any, signs: Any, start: Any, rows: Any, row_start: Any, factor: Any
) -> Any:
    """`sums[start:] += factor * signs[start:] * rows[row_start:]` for one group. Both int8 arrays are ±1."""

    def generate_code(*arguments: Any) -> None:
        call, symbol_type = _Call(*arguments), ir.VectorType(ir.IntType(8), MAXIMUM_GROUP_SIZE)
        builder, sum_type = call.builder, ir.VectorType(ir.DoubleType(), MAXIMUM_GROUP_SIZE)
        first = builder.insert_element(sum_type(None), call.arguments[5], ir.IntType(32)(0))
        factors = builder.shuffle_vector(
            first, first, ir.VectorType(ir.IntType(32), MAXIMUM_GROUP_SIZE)(None)
        )
        is_positive = builder.icmp_signed(
            "==", call.load_vector(1, 2, symbol_type), call.load_vector(3, 4, symbol_type)
        )
        terms = builder.select(is_positive, factors, builder.fneg(factors))
        result = builder.fadd(call.load_vector(0, 2, sum_type), terms)
        builder.store(result, call.get_pointer(0, 2, sum_type), align=1)

    return numba.void(sums, signs, numba.intp, rows, numba.intp, numba.float64), generate_code
