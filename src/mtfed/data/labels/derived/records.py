"""`labels/<task>/definition.json`: which definition a task's labels come from, and from which events."""

import functools
from collections.abc import Mapping
from datetime import datetime
from pathlib import Path
from typing import Literal

from msgspec import UNSET, UnsetType

from mtfed.data.meds.directory import find_task_directory, list_label_files, list_task_directories
from mtfed.data.read_policy import ReadPolicy
from mtfed.data.rules.records import StatedRules
from mtfed.data.store.batches import read_record
from mtfed.protocol.base import Count, Digest, Struct
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.task_definitions.documents import decode_definition
from mtfed.protocol.task_definitions.records import DATA_END
from mtfed.protocol.task_definitions.syntax import parse_expression

DEFINITION_FILE = "definition.json"


class PartRecord(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The result for some event files that have all rows of their subjects."""

    label_count: Count = 0
    positive_count: Count = 0
    """The labels other than 0 or false."""
    file_index: Count = 0
    """The label file that has them."""
    found_predicates: tuple[str, ...] = ()
    last_time: datetime | None = None
    """That of the last event that is not in the future, if the definition needs it."""
    held_out_last_time: datetime | None = None
    """With `isolates_held_out`, that of those subjects, whom `last_time` and `found_predicates` omit."""
    held_out_error: str = ""
    """Why some of those subjects have no labels. It must not stop the others' derivation."""
    is_open: bool = False
    """Whether a later end of the data would change a label."""


class DerivationRecord(Struct, frozen=True, kw_only=True):
    format_version: Literal[1, 2] = 1
    """A record with `site_rules` or `isolates_held_out` has version 2."""
    hash: Digest
    definition: str
    isolates_subjects: bool
    """Whether no subject's rows have affected another's labels, which a privacy budget requires."""
    isolates_held_out: Literal[True] | UnsetType = UNSET
    """Whether no held-out subject's rows have affected the others' labels, or the found predicates."""
    reading_key: Digest
    """It hashes the rules and the mapping."""
    site_rules: StatedRules | UnsetType = UNSET
    """Those that a site states in its state directory. A later import derives by them too."""
    events_fingerprint: Digest
    data_end: datetime | None
    held_out_data_end: datetime | UnsetType = UNSET
    """With `isolates_held_out`, the end of all subjects' data, if it is after `data_end`."""
    parts: dict[str, PartRecord]
    """By the fingerprint of the part's event files."""

    @property
    def label_count(self) -> int:
        return sum(part.label_count for part in self.parts.values())

    @property
    def positive_count(self) -> int:
        return sum(part.positive_count for part in self.parts.values())

    @property
    def needs_data_end(self) -> bool:
        return DATA_END in decode_definition(self.definition).get_label_window()[1].censor_at

    def satisfies_policy(self, policy: ReadPolicy) -> bool:
        """Decide whether no label depends on another subject's rows in a way that `policy` forbids."""
        if self.isolates_subjects or policy.isolates_subjects:
            return self.isolates_subjects
        return bool(self.isolates_held_out) or not (policy.isolates_held_out and self.needs_data_end)

    def list_held_out_errors(self) -> list[str]:
        errors = {part.held_out_error for part in self.parts.values() if part.held_out_error}
        return [f"some held-out subjects have no labels: {error}" for error in sorted(errors)]

    def list_absent_predicates(self) -> list[str]:
        """List the predicates with a `code` that no event has."""
        predicates = decode_definition(self.definition).predicates
        found = {name for part in self.parts.values() for name in part.found_predicates}
        return sorted(name for name, item in predicates.items() if item.code and name not in found)

    def has_impossible_outcome(self) -> bool:
        """Decide whether the codes that the label depends on are absent, so that every label is negative."""
        definition, absent = decode_definition(self.definition), self.list_absent_predicates()

        @functools.cache
        def is_possible(name: str) -> bool:
            if not (item := definition.predicates.get(name)) or not item.expr:
                return name not in absent
            operator, inputs = parse_expression(item.expr)
            return (all if operator == "and" else any)(map(is_possible, inputs))

        names = definition.get_label_window()[1].list_label_predicates()
        return bool(names) and not any(map(is_possible, names))


def read_derivation(directory: Path, task: str) -> DerivationRecord | None:
    return read_record(find_task_directory(directory, task) / DEFINITION_FILE, DerivationRecord)


def find_definition_conflicts(
    directory: Path, tasks: Mapping[str, TaskSettings], latest_tasks: Mapping[str, TaskSettings] = {}
) -> dict[str, str]:
    """Return why the labels in `directory` are not those of a version with `tasks`, by task.

    Labels that do not state their definition count as those of the federation's `latest_tasks`.
    """
    conflicts = {}
    for name, task in tasks.items():
        latest, record = latest_tasks.get(name, task), read_derivation(directory, name)
        if record and task.definition and record.hash != task.definition:
            conflicts[name] = (
                f"its labels have definition {record.hash[:12]}, but the version has {task.definition[:12]}"
            )
        elif task.list_forbidden_changes(latest) or (
            latest.definition != task.definition and not (record and task.definition)
        ):
            conflicts[name] = "the federation has changed its definition since this version"
    return conflicts


def list_derived_tasks(directory: Path) -> list[str]:
    return [path.name for path in list_task_directories(directory) if (path / DEFINITION_FILE).exists()]


def has_own_labels(directory: Path, task: str) -> bool:
    is_derived = (find_task_directory(directory, task) / DEFINITION_FILE).exists()
    return not is_derived and bool(list_label_files(directory, task))
