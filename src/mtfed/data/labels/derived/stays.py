"""Pairing a subject's admissions and discharges, for a definition's `stays`. Times are in microseconds."""

import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

_SECOND = 1_000_000
_HOUR = 3600 * _SECOND
_DAY = 24 * _HOUR
_MAXIMUM_TRANSFER_GAP = 6 * _HOUR
_MINIMUM_JOINED_DURATION = _DAY
"""A shorter stay before a transfer, such as one for observation, is not the start of the next."""
_MAXIMUM_OPEN_DURATION = 90 * _DAY
"""After it, a stay without a discharge is assumed to lack the record of one."""
_MAXIMUM_ENCLOSING_DURATION = 365 * _DAY
"""A longer stay with others within it is assumed to be two incomplete records."""


class Slot(NamedTuple):
    """The counts of a subject's events at one time."""

    time: int
    start_count: int
    end_count: int
    death_count: int


@dataclass
class Stay:
    start: int
    """Without `has_start`, it equals `end`."""
    end: int
    """Without `has_end`, it is the start of the stay's last part."""
    has_start: bool = True
    has_end: bool = True
    is_ambiguous: bool = False
    """Whether it may be a part of another stay, or its outcome is unknown. Its events are no triggers."""
    may_be_copy: bool = False
    """Whether its start may repeat another's row, as overlapping files do. It then needs its own end."""


def resolve_stays(
    slots: Sequence[Slot],
    *,
    has_undated_death: bool,
    may_repeat_rows: bool,
    has_undated_end: bool = False,
    death_tolerance: int = 0,
) -> tuple[list[Stay], int | None]:
    """Return the stays in the sorted `slots` of one subject, and the time of its death.

    A death within `death_tolerance` after the last stay belongs to that stay. With `has_undated_end`, any
    stay without an end may have ended.
    """
    if may_repeat_rows:
        slots = list(map(_remove_repetitions, slots))
    stays = _join_stays(_pair_boundaries(slots, may_repeat_rows=may_repeat_rows))
    for stay in stays:
        stay.is_ambiguous |= has_undated_end and not stay.has_end
    if (death := next((slot.time for slot in slots if slot.death_count), None)) is not None:
        death = _apply_death(stays, death, death_tolerance)
    for stay in stays:  # A window that starts after such a stay's admission would find another's discharge.
        stay.is_ambiguous |= stay.has_start and stay.has_end and stay.start == stay.end
    if has_undated_death and stays and stays[-1].end != death:
        stays[-1].is_ambiguous = True
    return stays, death


def _remove_repetitions(slot: Slot) -> Slot:
    """Overlapping files repeat all rows of one time equally often."""
    if not (slot.start_count and slot.end_count):
        return slot
    factor = math.gcd(slot.start_count, slot.end_count)
    return slot._replace(start_count=slot.start_count // factor, end_count=slot.end_count // factor)


def _pair_boundaries(slots: Sequence[Slot], *, may_repeat_rows: bool) -> list[Stay]:
    """Give each end to the last start that has none. The result is sorted by `start`."""
    stays: list[Stay] = []
    open_stays: list[Stay] = []

    def close_stays(time: int, count: int) -> int:
        """Return how many of `count` ends have no start."""
        is_first = True
        while count and open_stays:
            stay = open_stays[-1]
            if stay is not stays[-1] and time - stay.start > _MAXIMUM_ENCLOSING_DURATION:
                break
            open_stays.pop()
            if is_first or not stay.may_be_copy:
                stay.end, stay.has_end = time, True
            count, is_first = count - 1, False
        return count

    for slot, following in itertools.zip_longest(slots, slots[1:]):
        time, start_count, count, _ = slot
        if start_count and count:
            is_continued = following is not None and following.end_count > following.start_count
            if not open_stays or _is_transfer(open_stays[-1], slot, is_continued=is_continued):
                count += close_stays(time, 1) - 1
                if is_continued and may_repeat_rows and not open_stays:
                    count = min(count, start_count - 1)
        added = [
            Stay(time, time, has_end=False, may_be_copy=may_repeat_rows and index < start_count - 1)
            for index in range(start_count)
        ]
        stays += added
        open_stays += added
        if close_stays(time, count):
            stays.append(Stay(time, time, has_start=False))
    return [stay for stay in stays if stay.has_end or not stay.may_be_copy]


def _is_transfer(earlier: Stay, slot: Slot, *, is_continued: bool) -> bool:
    """Decide whether an end beside a start is that of `earlier`, and not that of a stay of no length.

    With `is_continued`, the next slot has an end without a start.
    """
    duration = slot.time - earlier.start
    if earlier.may_be_copy:
        return False
    if is_continued or slot.end_count > slot.start_count:
        return duration <= _MAXIMUM_ENCLOSING_DURATION
    return duration <= _MAXIMUM_OPEN_DURATION and not slot.death_count


def _join_stays(parts: Sequence[Stay]) -> list[Stay]:
    stays = list(parts[:1])
    open_until: int | None = None
    for part in parts[1:]:
        last = stays[-1]
        if not last.has_end:
            last.is_ambiguous, open_until = True, last.end + _MAXIMUM_OPEN_DURATION
        elif part.has_end and part.end <= last.end:
            continue
        elif part.has_start and part.start - last.end <= _MAXIMUM_TRANSFER_GAP:
            if last.end - last.start >= _MINIMUM_JOINED_DURATION:
                last.end, last.has_end = part.end, part.has_end
                continue
            last.has_end, last.is_ambiguous = False, True
        part.is_ambiguous = open_until is not None and part.start <= open_until
        stays.append(part)
    return stays


def _apply_death(stays: Sequence[Stay], death: int, tolerance: int) -> int:
    """End the fatal stay at the death, and return the time that both then have."""
    for stay in stays:
        stay.is_ambiguous |= stay.start > death
    if not (last := next((stay for stay in reversed(stays) if stay.start <= death), None)):
        return death
    is_dated = death % _SECOND == _SECOND - 1  # The time of a date is its last microsecond.
    if last.has_end and death <= last.end + max(tolerance, is_dated * (_DAY - 1)):
        last.end = min(last.end, death)
        return last.end
    if not last.has_end:
        last.is_ambiguous |= death - last.end > _MAXIMUM_OPEN_DURATION
        last.end, last.has_end = death, True
    return death
