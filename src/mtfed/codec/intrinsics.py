"""A fixed-size vector copy for Numba kernels. LLVM lowers it for any CPU. It checks no bounds."""

from collections.abc import Callable
from typing import Any, cast

import numba
from llvmlite import ir  # type: ignore[import-untyped]
from numba.extending import intrinsic


def _copy_bytes(_: Any, destination: Any, start: Any, source: Any, source_start: Any, size: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        def get_pointer(position: int) -> Any:
            """Return the address in the array argument at `position` of the index argument after it."""
            array = context.make_array(signature.args[position])(context, builder, arguments[position])
            element = builder.gep(array.data, [arguments[position + 1]])
            return builder.bitcast(element, ir.VectorType(ir.IntType(8), size.literal_value).as_pointer())

        builder.store(builder.load(get_pointer(2), align=1), get_pointer(0), align=1)

    return numba.void(destination, numba.intp, source, numba.intp, size), generate_code


copy_bytes = cast(Callable[..., None], intrinsic(prefer_literal=True)(_copy_bytes))
"""`copy_bytes(destination, start, source, source_start, size)` for int8 arrays. `size` must be a constant."""
