"""The time and peak memory of the stages of `mtfed export`, and of loading the result.

python benchmarks/export.py PARAMETER_COUNT

"plain write" writes and flushes the same bytes without the export format. Compare the two: on a virtual
machine that returns free memory to its host, the first touch of the page cache can dominate both.
"""

import itertools
import math
import resource
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from mtfed import codec
from mtfed.aggregation.aggregate import create_genesis_manifest
from mtfed.codec.subspace import reduce_layout, select_shapes
from mtfed.model.inference.export import export_model, load_export
from mtfed.protocol.base import T
from mtfed.protocol.definition import Definition, Layout, Subspace, TensorSpec
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.settings import Settings
from mtfed.storage.files import write_atomically
from mtfed.updates.codes import STEP_BITS, UPDATE_SIZE

TENSOR_COUNT = 16
REPETITION_COUNT = 4


def measure_stage(name: str, function: Callable[[], T]) -> T:
    start_time, start = time.monotonic(), resource.getrusage(resource.RUSAGE_SELF)
    result = function()
    end = resource.getrusage(resource.RUSAGE_SELF)
    print(
        f"{name}: {time.monotonic() - start_time:.2f} s (user {end.ru_utime - start.ru_utime:.2f} s, "
        f"kernel {end.ru_stime - start.ru_stime:.2f} s), "
        f"peak so far {end.ru_maxrss * (1 if sys.platform == 'darwin' else 1024) / 1e9:.2f} GB"
    )
    return result


def create_definition(parameter_count: int) -> Definition:
    shape = (math.isqrt(parameter_count // TENSOR_COUNT),) * 2
    tensors = tuple(
        TensorSpec(name=str(index), shape=shape, is_quantized=True, initial_bound=0.1)
        for index in range(TENSOR_COUNT)
    )
    return Definition(
        federation_id="export",
        name="export",
        seed=0,
        public_key=bytes(32),
        encoder="",
        features=(),
        layout=Layout(tensors=tensors, head_size=65),
    )


def rebuild_version(layout: Layout, parent: codec.Model, step: bytes) -> codec.Model:
    model = codec.apply_step(layout, parent, step)
    codec.hash_model(model)
    return model


def main() -> None:
    definition = create_definition(int(sys.argv[1]))
    layout = definition.layout
    codec.compile_kernels()
    model = codec.create_initial_model(layout, definition.seed)
    subspace = Subspace(seed=bytes(32), shapes=select_shapes(layout, code_count=1, value_count=UPDATE_SIZE))
    step = codec.encode_step(
        layout,
        subspace=subspace,
        coefficients=model.encoder[: reduce_layout(layout, subspace).parameter_count],
        parent_factors=[1.0] * len(layout.tensors),
        heads={},
        training_heads={},
        sign_seed=bytes(32),
        bits=STEP_BITS,
    )
    model = codec.apply_step(layout, model, step)  # Version 0 has no pending change to apply.
    for _ in range(REPETITION_COUNT):
        model = measure_stage("apply and hash a step", partial(rebuild_version, layout, model, step))
    settings = Settings(tasks={"task": TaskSettings(type="binary")})
    manifest = create_genesis_manifest(definition, settings=settings, model=model)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        tensors_path = directory / "model.safetensors"
        writers = {
            "plain write": partial(write_atomically, tensors_path, model.encoder.data),
            "write": partial(export_model, directory, definition=definition, manifest=manifest, model=model),
        }
        for stage, _ in itertools.product(writers, range(REPETITION_COUNT)):
            tensors_path.unlink(missing_ok=True)
            measure_stage(stage, writers[stage])
        del model, writers
        for _ in range(REPETITION_COUNT):
            measure_stage("load and verify", partial(load_export, directory))


if __name__ == "__main__":
    main()
