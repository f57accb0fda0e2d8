"""Running a version on a dataset."""

import contextlib
import math
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

import numpy as np
import torch
from numpy.typing import NDArray
from torch.utils.dlpack import from_dlpack

from mtfed.codec import Model, Vector, get_head, split_head
from mtfed.codec.heads import list_output_counts
from mtfed.codec.outputs import split_model
from mtfed.data.dataset import Dataset
from mtfed.data.features.sparse_rows import RowFeatures
from mtfed.model.encoders.batches import Batch, gather_features
from mtfed.model.encoders.encoder import Encoder, load_encoder
from mtfed.model.linear_path import compute_path_outputs, filter_features
from mtfed.protocol.definition import Definition, Layout
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.outputs import list_output_names
from mtfed.protocol.validation import ValidationMetrics
from mtfed.runtime.progress import ProgressCallback, ignore_progress
from mtfed.tasks import create_task_type

_PARAMETERS_PER_THREAD = 5_000_000
_PARALLEL_BATCH_SIZE = 2048

_Result = TypeVar("_Result")


def evaluate_model(
    definition: Definition,
    model: Model,
    tasks: Mapping[str, TaskSettings],
    dataset: Dataset,
    *,
    device: str = "auto",
    report_progress: ProgressCallback = ignore_progress,
) -> dict[str, ValidationMetrics]:
    """Score each of `tasks` that has labels in `dataset`. No metric is suppressed."""
    names = [name for name in tasks if name in dataset.labels]
    encoder = load_encoder(definition, device=device)
    outputs = compute_outputs(encoder, model, names, dataset.features, report_progress=report_progress)
    return score_outputs(split_columns(outputs, model, names), tasks, dataset)


def split_columns(outputs: Vector, model: Model, task_names: Iterable[str]) -> dict[str, Vector]:
    """Return each task's part of `compute_outputs`: a vector, or a matrix for a head with several outputs."""
    parts, stop = {}, 0
    for name in task_names:
        shape = model.heads[name].shape[:-1] if name in model.heads else ()
        start, stop = stop, stop + math.prod(shape)
        parts[name] = outputs[:, start:stop].reshape(len(outputs), *shape)
    return parts


def score_outputs(
    outputs: Mapping[str, Vector], tasks: Mapping[str, TaskSettings], dataset: Dataset
) -> dict[str, ValidationMetrics]:
    """Score each task of `outputs` that has labels in `dataset`."""
    metrics = {
        name: create_task_type(tasks[name]).compute_metrics(values, dataset.labels[name])
        for name, values in outputs.items()
        if name in dataset.labels
    }
    return {name: value for name, value in metrics.items() if value is not None}


def compute_outputs(
    encoder: Encoder,
    model: Model,
    task_names: Iterable[str],
    features: RowFeatures,
    *,
    rows: NDArray[np.intp] | None = None,
    blocks: Sequence[slice] | None = None,
    report_progress: ProgressCallback = ignore_progress,
) -> Vector:
    """Return logits or standardized values, `[row_count, output_count]`, for `rows` (default: all).

    For `blocks`, see `map_batches`.
    """
    if rows is None:
        rows = np.arange(len(features))
    counts, stop = list_output_counts(model.heads) or {}, 0
    names = [name for task in task_names for name in list_output_names(task, counts.get(task, 1))]
    model = split_model(model)
    heads = torch.from_numpy(stack_heads(encoder.layout, model, names)).to(encoder.device)
    path_indexes = [index for index, name in enumerate(names) if name in model.linear_paths]
    paths = torch.tensor(np.array([model.linear_paths[names[index]][0] for index in path_indexes]))
    path_columns = torch.tensor(path_indexes, dtype=torch.long)

    def score_batch(batch: Batch) -> Vector:
        values = torch.addmm(split_head(heads).bias, encoder.embed(batch), split_head(heads).weights.T).cpu()
        if path_indexes:
            values[:, path_columns] += compute_path_outputs(filter_features(encoder, batch), paths)
        return values.numpy()

    outputs = np.empty((len(rows), len(heads)), dtype=np.float32)
    for values in map_batches(score_batch, encoder, model, features, rows, blocks):
        start, stop = stop, stop + len(values)
        outputs[start:stop] = values
        report_progress("Scoring rows", stop, len(rows))
    return outputs


def iterate_embeddings(
    encoder: Encoder, model: Model, features: RowFeatures, rows: NDArray[np.intp]
) -> Iterator[torch.Tensor]:
    """Yield the embeddings of `rows` in batches."""
    return map_batches(encoder.embed, encoder, model, features, rows)


def map_batches(
    function: Callable[[Batch], _Result],
    encoder: Encoder,
    model: Model,
    features: RowFeatures,
    rows: NDArray[np.intp],
    blocks: Sequence[slice] | None = None,
) -> Iterator[_Result]:
    """Yield `function` of each batch of `rows`. `encoder` is bound to `model` until the iterator ends.

    `blocks` overrides the batches. The threads that a small built-in encoder cannot use within a batch take
    other batches. Those are large, because each operation acquires the GIL.
    """
    is_parallel = (
        encoder.controls.preserves_parameters and encoder.layout.parameter_count < _PARAMETERS_PER_THREAD
    )
    size = _PARALLEL_BATCH_SIZE if is_parallel else encoder.batch_size
    if blocks is None:
        blocks = [slice(start, start + size) for start in range(0, len(rows), size)]
    thread_count = min(torch.get_num_threads(), len(blocks))

    @torch.no_grad()
    def run_batch(block: slice) -> _Result:
        return function(gather_features(features, rows[block], encoder.device))

    # A version's arrays may be read-only, which `from_numpy` warns of; `bind_parameters` does not write.
    with (
        limit_threads(encoder.layout),
        encoder.bind_parameters(from_dlpack(model.encoder).to(encoder.device)),
    ):
        if is_parallel and thread_count > 1:
            with ThreadPoolExecutor(thread_count) as executor:
                yield from executor.map(run_batch, blocks)
        else:
            yield from map(run_batch, blocks)


def stack_heads(layout: Layout, model: Model, task_names: Iterable[str]) -> Vector:
    """Return a copy of the heads as `[output_count, head_size]`. See `split_head`."""
    heads = [np.atleast_2d(get_head(layout, model, name)) for name in task_names]
    return np.concatenate([np.empty((0, layout.head_size)), *heads], dtype=np.float32)


def limit_threads(layout: Layout) -> contextlib.AbstractContextManager[None]:
    """Use few threads for a small encoder, which a thread per core slows down on a busy machine."""
    return limit_thread_count(1 + layout.parameter_count // _PARAMETERS_PER_THREAD)


@contextlib.contextmanager
def limit_thread_count(maximum_count: int) -> Iterator[None]:
    thread_count = torch.get_num_threads()
    torch.set_num_threads(min(thread_count, maximum_count))
    try:
        yield
    finally:
        torch.set_num_threads(thread_count)
