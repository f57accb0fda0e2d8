"""Proposing the rules of a whole directory once, and storing them."""

import contextlib
import functools
from collections.abc import Mapping, Sequence
from pathlib import Path

import polars as pl
from msgspec.structs import replace

from mtfed.data.labels.codes import MINIMUM_REPEAT_COUNT, find_label_repeats
from mtfed.data.meds.reader import MedsReader
from mtfed.data.read_policy import UNRESTRICTED, ReadPolicy
from mtfed.data.rules.proposals import Survey
from mtfed.data.rules.records import RULES_FILE, DataRules, Proposal, read_rules, write_rules
from mtfed.data.rules.selection import accept_proposals, read_directory_rules
from mtfed.data.store.updates import complete_update
from mtfed.storage.files import create_directory, lock_directory


def prepare_directory(
    directory: Path, path: Path, policy: ReadPolicy = UNRESTRICTED, *, accepts: bool = False
) -> Survey | None:
    """Add the missing proposals for `directory` to the file at `path`. With `accepts`, also state them all.

    Return the survey of another tool's events, if there are any.
    """
    is_own_file = path == directory / RULES_FILE
    complete_update(directory)
    with contextlib.ExitStack() as stack:
        if is_own_file:  # An import rewrites it.
            stack.enter_context(lock_directory(directory))
        rules = read_directory_rules(directory, None if is_own_file else path)
        completed, survey = complete_rules(MedsReader(directory, policy, rules))
        previous = read_rules(path) or DataRules()
        stored = replace(previous, proposed=(*previous.proposed, *completed.proposed[len(rules.proposed) :]))
        if accepts:
            stored = replace(stored, stated=accept_proposals(replace(completed, stated=stored.stated)).stated)
        if stored != previous:
            create_directory(path.parent)
            write_rules(path, stored)
    return survey


def add_proposals(path: Path, proposals: Sequence[Proposal]) -> None:
    previous = read_rules(path) or DataRules()
    if (rules := functools.reduce(DataRules.add_proposal, proposals, previous)) != previous:
        write_rules(path, rules)


def complete_rules(
    reader: MedsReader, *, minimum_repeat_count: int = MINIMUM_REPEAT_COUNT
) -> tuple[DataRules, Survey | None]:
    """Append the proposals that no import has made: for another tool's rows, and for label columns."""
    rules, survey = reader.stored_rules, None
    if reader.has_foreign_events():
        survey = Survey(reader.rules, reader.mapping)
        for events in reader.iterate_stored_events():
            survey.observe_events(events.filter(pl.col("batch").is_null()) if "batch" in events else events)
        rules = rules.add_proposal(survey.create_proposal(reader.rules, 0))
    (reader := reader.copy()).replace_rules(rules)
    return propose_label_codes(reader, batch=0, minimum_repeat_count=minimum_repeat_count), survey


def propose_label_codes(
    reader: MedsReader,
    *,
    batch: int,
    label_columns: Mapping[str, Sequence[str]] = {},
    minimum_repeat_count: int = MINIMUM_REPEAT_COUNT,
) -> DataRules:
    """Propose as `label_codes` the codes of the rules that are named like a task, and repeat its labels.

    `label_columns` has, by task, the names of the source columns that held its labels.
    """
    rules = reader.stored_rules
    sections = [rules.stated, *rules.proposed]
    codes = {code for section in sections for code in (*section.static_codes, *section.timed_codes)}
    codes -= {code for section in sections for code in section.label_codes}
    repeats = find_label_repeats(reader, sorted(codes), label_columns)
    label_codes = {code: task for code, (count, task) in repeats.items() if count >= minimum_repeat_count}
    return rules.add_proposal(Proposal(batch=batch, label_codes=label_codes))
