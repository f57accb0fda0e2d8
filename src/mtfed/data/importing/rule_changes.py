"""Storing an import's answers and proposals in rules.toml, in the same update as its rows."""

from collections.abc import Mapping, Sequence
from pathlib import Path

import polars as pl
from msgspec.structs import replace

from mtfed.data.inspection.codes import format_unused_lines
from mtfed.data.labels.codes import is_named_like_task, list_column_names
from mtfed.data.meds import directory as layout
from mtfed.data.meds.reader import MedsReader
from mtfed.data.preparation import propose_label_codes
from mtfed.data.rules.mapping import CodeMapping
from mtfed.data.rules.records import RULES_FILE, DataRules, StatedRules, format_rules, read_rules
from mtfed.data.store.batch_writer import BatchWriter
from mtfed.data.store.updates import Update
from mtfed.storage.files import translate_write_errors


def add_stated_statuses(rules: DataRules, statuses: Mapping[str, bool]) -> DataRules:
    """`statuses` has whether the rows with each status count."""
    answers = {name.strip().lower(): is_included for name, is_included in statuses.items()}

    def select_names(names: Sequence[str], is_included: bool) -> tuple[str, ...]:
        kept = [name for name in names if answers.get(name.strip().lower(), is_included) == is_included]
        known = {name.strip().lower() for name in kept}
        return (*kept, *(name for name in answers if answers[name] == is_included and name not in known))

    stated = replace(
        rules.stated,
        included_statuses=select_names(rules.stated.included_statuses, True),
        excluded_statuses=select_names(rules.stated.excluded_statuses, False),
    )
    return replace(rules, stated=stated)


def revert_answers(rules: DataRules, before: DataRules, after: DataRules) -> DataRules:
    """Revert the statuses and roles that an import changed from `before` to `after`, unless edited since."""
    current, previous, imported = (_list_answers(item.stated) for item in (rules, before, after))
    names = [name for name, answer in imported.items() if previous.get(name) != answer == current.get(name)]

    def remove_names(statuses: Sequence[str]) -> tuple[str, ...]:
        return tuple(status for status in statuses if status.strip().lower() not in names)

    stated = replace(
        rules.stated,
        included_statuses=remove_names(rules.stated.included_statuses),
        excluded_statuses=remove_names(rules.stated.excluded_statuses),
    )
    kept = [item for item in rules.columns if item in before.columns or item not in after.columns]
    headers = {(item.table, frozenset(item.header)) for item in kept}
    restored = [
        item
        for item in before.columns
        if item not in after.columns and (item.table, frozenset(item.header)) not in headers
    ]
    columns = before.columns if rules.columns == after.columns else (*restored, *kept)
    answers = {name: previous[name] for name in names if name in previous}
    return add_stated_statuses(replace(rules, stated=stated, columns=columns), answers)


def _list_answers(stated: StatedRules) -> dict[str, bool]:
    """Return whether the rows with each stated status count."""
    lists = ((stated.included_statuses, True), (stated.excluded_statuses, False))
    return {name.strip().lower(): is_included for names, is_included in lists for name in names}


def stage_rules(
    writer: BatchWriter,
    rules: DataRules,
    statuses: Mapping[str, bool],
    codes: pl.Series,
    mapping: CodeMapping,
    label_columns: Mapping[str, Sequence[str]],
) -> list[str]:
    """Stage the columns and the proposals of `rules`, and return the warnings. Call it after the last row."""
    directory, proposal_count = writer.update.directory, len(rules.proposed)
    tasks = {path.name for path in layout.list_task_directories(directory)}.union(label_columns)
    names = list_column_names(tasks, [name for columns in label_columns.values() for name in columns])
    excluded_codes = {code for section in (rules.stated, *rules.proposed) for code in section.label_codes}
    if names and any(is_named_like_task(code, mapping, names) for code in set(codes) - excluded_codes):
        preview_directory = _link_updated_files(writer.update)
        rules = propose_label_codes(
            MedsReader(preview_directory, rules=rules), batch=writer.number, label_columns=label_columns
        )
    # The stated rules are read again: the user may have edited them, and `rules` has those of other files.
    stored = read_rules(directory / RULES_FILE)
    rules = replace(rules, stated=add_stated_statuses(stored or DataRules(), statuses).stated)
    if rules != stored:
        writer.write_file(RULES_FILE, format_rules(rules, directory / RULES_FILE))
    unused_codes = [line.local_code for line in mapping.list_unused_lines(codes)]
    return [format_unused_lines(unused_codes)] * bool(unused_codes) + [
        f"code {code!r} holds the labels of task {task}, so it is not used as a feature"
        for proposal in rules.proposed[proposal_count:]
        for code, task in proposal.label_codes.items()
    ]


def _link_updated_files(update: Update) -> Path:
    """Return a MEDS directory of links to the files as they will be after `update`."""
    preview_directory = update.scratch_directory / "preview"
    names = {
        path.relative_to(root).as_posix()
        for root in (update.directory, update.path)
        for name in (layout.EVENTS_DIRECTORY, layout.LABELS_DIRECTORY)
        for path in layout.list_parquet_files(root / name)
    }
    for name in (*names, layout.MAPPING_FILE, layout.METADATA_FILE):
        if path := update.find_file(name):
            with translate_write_errors(link_path := preview_directory / name):
                link_path.parent.mkdir(parents=True, exist_ok=True)
                link_path.symlink_to(path.absolute())
    return preview_directory
