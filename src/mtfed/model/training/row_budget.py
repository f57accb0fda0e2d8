"""How many rows a site trains on when a round waits for it. See journal/fast-round.md."""

import contextlib
import math
import time
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass
from statistics import median_low

import numpy as np
import torch
from torch import Tensor, nn

from mtfed.protocol.learning import TrainingSettings

MINIMUM_BATCH_FACTOR = 2
"""No budget limits a batch to less than this multiple of `batch_size`."""
MINIMUM_HEAD_ROW_COUNT = 1024
"""No budget limits the heads' sample to fewer rows."""
_TRAINING_ROW_COST = 3
"""A row of a local step takes about as long as the embeddings of this many rows."""
_BATCH_SIZE_MULTIPLE = 32
"""The wide block's kernel pads a batch to this."""
_RECENT_ROUND_COUNT = 3
PROBE_ROW_COUNT = 256


@dataclass(frozen=True)
class RowLimits:
    head_fraction: float = 1.0
    batch_size: float = math.inf


class RowBudget:
    """Divides a time between the encoder's batches and the heads' sample. The batches shrink first."""

    def __init__(self) -> None:
        self._seconds_per_row: deque[float] = deque(maxlen=_RECENT_ROUND_COUNT)
        self._fixed_seconds: deque[float] = deque(maxlen=_RECENT_ROUND_COUNT)
        """Both are read as medians, because a process can stall."""

    @contextlib.contextmanager
    def measure_speed(self, module: nn.Module) -> Iterator[None]:
        """Divide the time of the block by the rows that pass through `module` in it."""
        start_time, row_counts = time.monotonic(), []

        def count_rows(_module: nn.Module, inputs: tuple[Tensor, ...]) -> None:
            row_counts.append(len(inputs[0]) * (_TRAINING_ROW_COST if torch.is_grad_enabled() else 1))

        with module.register_forward_pre_hook(count_rows):
            yield
        self._seconds_per_row.append((time.monotonic() - start_time) / sum(row_counts))

    @contextlib.contextmanager
    def measure_fixed_work(self) -> Iterator[None]:
        """Time the part of a round that no limit shortens, such as the validation."""
        start_time = time.monotonic()
        yield
        self._fixed_seconds.append(time.monotonic() - start_time)

    def needs_probe(self, head_row_count: float) -> bool:
        """Return whether the site must first time `PROBE_ROW_COUNT` rows, as after its start."""
        return not self._seconds_per_row and head_row_count > PROBE_ROW_COUNT

    def select_limits(
        self,
        seconds: float,
        settings: TrainingSettings,
        head_row_count: float,
        *,
        validation_row_count: int = 0,
        overlap_seconds: float = 0.0,
    ) -> RowLimits:
        """The steps must end within `seconds`, and the rest of the round at most `overlap_seconds` later.

        `validation_row_count` stands for the fixed work until that has been timed.
        """
        if not self._seconds_per_row:
            return RowLimits()
        speed = 1 / median_low(self._seconds_per_row)
        fixed_row_count = speed * median_low(self._fixed_seconds or [validation_row_count / speed])
        row_limit = speed * (seconds + overlap_seconds) - fixed_row_count
        batch_cost = _TRAINING_ROW_COST * max(settings.step_count, 1)
        minimum_size = MINIMUM_BATCH_FACTOR * settings.batch_size
        head_row_limit = max(row_limit - batch_cost * minimum_size, MINIMUM_HEAD_ROW_COUNT)
        batch_size = min(speed * seconds, row_limit - head_row_count) / batch_cost
        return RowLimits(
            head_fraction=min(head_row_limit / head_row_count, 1.0),
            batch_size=max(_BATCH_SIZE_MULTIPLE * np.floor(batch_size / _BATCH_SIZE_MULTIPLE), minimum_size),
        )
