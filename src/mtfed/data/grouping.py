"""Grouping a frame's events by small integers. Sorting those is several times faster than a hash table."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import polars as pl
from numpy.typing import NDArray


def mark_changes(items: NDArray[Any]) -> NDArray[np.bool_]:
    """Mark the first item, and each item that differs from its predecessor."""
    is_change = np.ones(len(items), np.bool_)
    is_change[1:] = items[1:] != items[:-1]
    return is_change


def rank_subjects(subject_ids: NDArray[np.int64]) -> NDArray[np.int64]:
    """Number the subjects from 0 in ascending order. It is fastest if each one's rows are adjacent."""
    starts = np.flatnonzero(mark_changes(subject_ids))
    ranks = np.unique(subject_ids[starts], return_inverse=True)[1]
    return np.repeat(ranks, np.diff(starts, append=len(subject_ids)))


def count_subjects(
    keys: NDArray[np.integer], subject_ids: NDArray[np.int64], conditions: Mapping[str, NDArray[np.bool_]]
) -> pl.DataFrame:
    """For each distinct `key`, count the subjects that have a row with each of `conditions`."""
    rank_bit_count, flag_bit_count = len(keys).bit_length(), len(conditions)
    items = keys.astype(np.int64) << rank_bit_count | rank_subjects(subject_ids)
    for condition in conditions.values():
        items = items << 1 | condition
    items.sort()
    starts = np.flatnonzero(mark_changes(items >> flag_bit_count))
    flags, pair_keys = np.bitwise_or.reduceat(items, starts), items[starts] >> rank_bit_count + flag_bit_count
    starts = np.flatnonzero(mark_changes(pair_keys))
    counts = {
        name: np.add.reduceat(flags >> shift & 1, starts)
        for shift, name in enumerate(reversed(list(conditions)))
    }
    return pl.DataFrame({"key": pair_keys[starts]} | {name: counts[name] for name in conditions})


def count_pairs(keys: NDArray[np.integer], values: NDArray[np.integer], names: Sequence[str]) -> pl.DataFrame:
    """Return each distinct pair, and its number of rows, under the three `names`. `values` fit in 32 bits."""
    pairs, counts = np.unique(keys.astype(np.int64) << 32 | values.astype(np.uint32), return_counts=True)
    return pl.DataFrame([pairs >> 32, pairs.astype(np.int32), counts], list(names), orient="col")
