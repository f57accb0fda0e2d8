"""Lets the site processes of one machine share their models, so that 1,000 large ones fit in its memory.

The first site that needs an encoder computes it into a file, which all of them map copy-on-write. Each site
still verifies every model's hash. A saved model is a hard link, and a training needs one of the CPUs' slots.
"""

import contextlib
import fcntl
import os
import threading
import zlib
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import torch

from mtfed import codec
from mtfed.codec import buffers, step
from mtfed.codec.subspace import select_shapes
from mtfed.model.encoders.batches import Batch
from mtfed.model.encoders.encoder import Encoder
from mtfed.model.encoders.random_rows import create_random_rows
from mtfed.model.training.optimizer import LocalOptimizer
from mtfed.protocol.base import Buffer, encode, hash_bytes
from mtfed.protocol.cluster import BlobKey
from mtfed.protocol.definition import FeatureSpec, Layout, Subspace
from mtfed.runtime.allocator import release_free_memory, use_one_heap
from mtfed.runtime.concurrency import count_usable_cpus
from mtfed.simulation.processes.control import EMULATED_BATCH_SECONDS, Control
from mtfed.site.rounds.training import SiteTrainer
from mtfed.storage.blobs import BlobStore

_WARM_UP_CODE_COUNT = 8
_RETAINED_FILE_COUNT = 4
"""A site that needs an older model computes it again."""


def share_models(control: Control, report_progress: Callable[[], None]) -> None:
    """Patch this site process. `report_progress` keeps it from counting as stalled while it waits."""
    directory = Path(control.directory).parent.with_name("shared-models")
    (directory / "locks").mkdir(parents=True, exist_ok=True)
    apply_change, create_initial_model = step._apply_change, codec.create_initial_model  # noqa: SLF001
    put_blob, run_round, encode_result = BlobStore.put_blob, SiteTrainer.run_round, SiteTrainer.encode_result

    @contextlib.contextmanager
    def hold_lock(name: str) -> Iterator[None]:
        with (directory / "locks" / name).open("w") as file:
            with _repeat_call(report_progress):
                fcntl.flock(file, fcntl.LOCK_EX)
            yield

    def map_encoder(name: str, compute_encoder: Callable[[], codec.Vector]) -> codec.Vector:
        with hold_lock("encoders"):
            if not (path := directory / f"{name}.encoder").exists():
                compute_encoder().tofile(temporary_path := directory / "encoder.tmp")
                temporary_path.replace(path)
                _delete_oldest_files(directory.glob("*.encoder"))
                _release_memory()
            return np.asarray(np.memmap(path, np.float32, "c"))

    def apply_shared_change(
        layout: Layout, parent: codec.Vector, header: Any, delta: Buffer, thread_count: int
    ) -> codec.Vector:
        name = hash_bytes(encode([header, memoryview(delta)]))  # The header's seed identifies the round.
        return map_encoder(name, lambda: apply_change(layout, parent, header, delta, thread_count))

    def create_shared_model(layout: Layout, seed: int) -> codec.Model:
        name = hash_bytes(encode([layout, seed]))
        return codec.Model(map_encoder(name, lambda: create_initial_model(layout, seed).encoder), {})

    def link_blob(store: BlobStore, key: BlobKey, data: Buffer | Iterable[Buffer]) -> None:
        with hold_lock("snapshots"):
            if (path := directory / f"{key.digest}.snapshot").exists():
                store.get_path(key).unlink(missing_ok=True)
                store.get_path(key).hardlink_to(path)
            else:
                put_blob(store, key, data)
                path.hardlink_to(store.get_path(key))
                _delete_oldest_files(directory.glob("*.snapshot"))

    def encode_and_release(*arguments: Any, **options: Any) -> bytes:
        payload = encode_result(*arguments, **options)
        _release_memory()
        return payload

    def train_in_slot(*arguments: Any, **options: Any) -> Any:
        with hold_lock(f"slot-{zlib.crc32(control.name.encode()) % count_usable_cpus()}"):
            try:
                return run_round(*arguments, **options)
            finally:
                _release_memory()

    for owner, name, replacement in (
        (step, "_apply_change", apply_shared_change),
        (codec, "create_initial_model", create_shared_model),
        (BlobStore, "put_blob", link_blob),
        (SiteTrainer, "run_round", train_in_slot),
        (SiteTrainer, "encode_result", encode_and_release),
    ):
        setattr(owner, name, replacement)


@contextlib.contextmanager
def _repeat_call(function: Callable[[], None]) -> Iterator[None]:
    has_ended = threading.Event()

    def call_repeatedly() -> None:
        while not has_ended.wait(EMULATED_BATCH_SECONDS):
            function()

    threading.Thread(target=call_repeatedly).start()
    try:
        yield
    finally:
        has_ended.set()


def _delete_oldest_files(paths: Iterable[Path]) -> None:
    for path in sorted(paths, key=os.path.getmtime)[:-_RETAINED_FILE_COUNT]:
        path.unlink()


def _release_memory() -> None:
    buffers._spare_buffers.clear()  # noqa: SLF001
    release_free_memory()


def prepare_fork() -> None:
    """Load the kernels of "40m" and take a step, so that the sites share what a first round allocates."""
    use_one_heap()
    features = [FeatureSpec(code=str(index), mean=1.0, std=1.0) for index in range(_WARM_UP_CODE_COUNT)]
    encoder = Encoder("40m", features)
    encoder.controls.compile_kernels(encoder.device)
    subspace = Subspace(shapes=select_shapes(encoder.layout, code_count=len(features), value_count=0))
    batch, values = (
        Batch.from_dense(create_random_rows(len(features))),
        np.zeros(encoder.layout.parameter_count, np.float32),
    )
    with encoder.use_fast_kernels(), encoder.bind_subspace(values, subspace):
        optimizer = LocalOptimizer(encoder, subspace, batch, learning_rate=1.0, subject_count=len(batch))
        torch.autograd.backward(encoder.embed(batch).sum())
        optimizer.apply_gradients(1.0)
