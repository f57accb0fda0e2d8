"""Fixed-size vector operations for Numba kernels. LLVM lowers them for any CPU. They check no bounds."""

from collections.abc import Callable
from typing import Any, cast

import numba
from llvmlite import ir  # type: ignore[import-untyped]
from numba.extending import intrinsic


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
