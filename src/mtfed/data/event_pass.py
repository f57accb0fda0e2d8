"""The passes over the events of a directory, which give its features and the times of its last events."""

import itertools
from collections.abc import Callable, Iterator, Sequence
from datetime import datetime, timedelta
from typing import NamedTuple

import polars as pl

from mtfed.data.features.event_files import EventFiles
from mtfed.data.features.extraction import EventTableBuilder
from mtfed.data.inspection.dataset import inspect_profile
from mtfed.data.inspection.profiling import EventProfiler, Profile
from mtfed.data.inspection.readings import (
    inspect_label_codes,
    inspect_missing_rules,
    inspect_modifiers,
)
from mtfed.data.labels.codes import is_named_like_task, list_column_names
from mtfed.data.labels.labelled_rows import LabelledRows
from mtfed.data.labels.rows import (
    ROW_KEY,
    ROW_SCHEMA,
    Timelines,
)
from mtfed.data.meds import directory as layout
from mtfed.data.meds.parquet import translate_errors
from mtfed.data.meds.reader import MedsReader
from mtfed.data.pipeline import consume_items
from mtfed.data.rules.calendar import is_maximum_date
from mtfed.data.rules.codes import CodeMatcher
from mtfed.data.rules.normalization import NORMALIZED_COLUMNS, STORED_SCHEMA, ReadRules, annotate_events
from mtfed.data.rules.proposals import Survey
from mtfed.data.store.facts import ESTIMATE, TIME_TYPE, is_birth
from mtfed.protocol.definition import FeatureSpec

EventObserver = Callable[[pl.DataFrame], None]

_OPEN_STAY_GAP = timedelta(days=5 * 365)


def find_last_events(reader: MedsReader, features: Sequence[FeatureSpec]) -> pl.DataFrame:
    """Return a row for each subject, at the time at which its last event with a real time is known."""
    time, order, rules = pl.col("time"), pl.col("order"), _compile_rules(reader, features)
    tables = [ROW_SCHEMA.to_frame()]
    for batch in reader.iterate_stored_events():
        if "known_time_kind" in batch:
            batch = batch.with_columns(
                pl.when(pl.col("known_time_kind").ne_missing(ESTIMATE)).then("known_time")
            )
        events = annotate_events(batch, rules)
        is_real = pl.col("defect").is_null() & ~is_maximum_date(time)
        # An open stay may end on a date such as 2099-12-31, years after the subject's other events.
        is_year_end = time.dt.offset_by("1d").dt.ordinal_day().is_in([1, 2]) & (time > datetime.now())
        previous_time = (
            pl.when(is_real, ~is_year_end, ~is_birth(pl.col("code"))).then(time).max().over("subject_id")
        )
        is_real &= ~(is_year_end & (time > previous_time + _OPEN_STAY_GAP)).fill_null(False)
        # A 00:00 that only may be a date does not postpone the row beyond a later time of its day.
        events = events.select(
            "subject_id",
            pl.when(is_real).then(time),
            order=pl.when(is_real).then(pl.when("is_delayed").then("stored_time").otherwise(time)),
        )
        tables.append(
            events.group_by("subject_id").agg(prediction_time=time.filter(order == order.max()).max())
        )
    # The features of a subject with only static events do not depend on the prediction time.
    rows = pl.concat(tables).with_columns(pl.col("prediction_time").fill_null(pl.lit(0).cast(TIME_TYPE)))
    return reader.mark_timed_rows(rows.sort(ROW_KEY))


def _compile_rules(reader: MedsReader, features: Sequence[FeatureSpec]) -> ReadRules:
    """A code is ignored if it is named like a task whose labels the policy forbids comparing with it."""
    directory, policy, mapping = reader.directory, reader.policy, reader.mapping
    tasks = layout.list_excluded_tasks(directory, policy)
    names = list_column_names(
        tasks + (layout.list_tasks(directory, policy) if policy.isolates_subjects else [])
    )

    def is_ignored(code: str) -> bool:
        if not (names and is_named_like_task(code, mapping, names)) or mapping.merge_rules(code).is_verified:
            return False
        if matcher.find_index(mapping.get_mapped_code(code)) is not None:
            reader.warnings.append(
                f"the events of {code!r} are ignored: they are named like a task, and the policy "
                "forbids testing whether they repeat its labels. If they do not, mark them as verified in "
                f"{layout.MAPPING_FILE}"
            )
        return True

    matcher = CodeMatcher(features)
    for section in (reader.rules.stated, *reader.rules.proposed):
        for code, task in section.label_codes.items():
            if (
                (rule := mapping.merge_rules(code)).code
                and matcher.find_index(rule.code) is not None
                and not rule.is_verified
            ):
                reader.warnings.append(
                    f"code {code!r} repeats the labels of task {task}, so its events are ignored"
                )
    return ReadRules(
        reader.rules,
        mapping,
        features,
        is_ignored=is_ignored,
        trusts_exact_times=not policy.isolates_subjects,
    )


class _Frame(NamedTuple):
    stored: pl.DataFrame
    versions: pl.DataFrame
    events: pl.DataFrame
    """The last version of each result."""


class EventPass:
    """Reads the events of the subjects in `rows` once, for their features and their inspection."""

    def __init__(
        self, reader: MedsReader, rows: LabelledRows, features: Sequence[FeatureSpec], files: EventFiles
    ) -> None:
        self._reader, self._rows, self._features = reader, rows, features
        self.builder = EventTableBuilder(features, files)
        self.profiler = EventProfiler(features, reader.mapping)
        self.timeline_rows = [Timelines.create_empty_rows(rows.keys)]
        """The rows whose features are not those of their own subject ID and prediction time."""
        self.rule_warnings: list[str] = []
        """Those that depend on which subjects `reader` selects."""
        self.other_subject_ids = rows.subject_ids.clear()
        """The subjects outside of `rows` that have events in `builder`."""
        self._next_timeline_id = 0

    def read_events(
        self, *, observe_events: EventObserver | None = None, survey: Survey | None = None
    ) -> tuple[Profile, tuple[str, ...]]:
        """Return the profile and its warnings. `survey` has already observed the events."""
        reader, rules = self._reader, _compile_rules(self._reader, self._features)
        is_surveying = survey is None and not reader.has_complete_rules()
        survey = Survey(reader.rules, reader.mapping) if is_surveying else survey
        last_rows = self._rows.find_last_rows().select(ROW_KEY)
        self._next_timeline_id = Timelines.find_first_id(
            pl.concat([self._rows.subject_ids, self.other_subject_ids]), self.timeline_rows
        )

        def annotate_frames() -> Iterator[_Frame]:
            frames = reader.iterate_stored_events()
            for stored in itertools.chain([next(frames, STORED_SCHEMA.to_frame())], frames):
                versions = annotate_events(stored, rules, last_rows, keeps_versions=True)
                yield _Frame(stored, versions, versions.filter(pl.col("superseded_time").is_null()))

        consumers: list[Callable[[_Frame], None]] = [
            lambda frame: self.profiler.add_events(frame.events),
            lambda frame: self._add_features(frame.versions),
        ]
        if observe_events:
            consumers.append(lambda frame: observe_events(frame.events))
        if survey and is_surveying:
            consumers.append(lambda frame: survey.observe_events(frame.stored))
        with translate_errors(reader.directory):
            consume_items(annotate_frames(), consumers)
            profile = self.profiler.build_profile(self._rows)
            rule_findings = [
                *(inspect_missing_rules(profile, reader, survey) if survey else ()),
                *inspect_label_codes(profile, reader),
            ]
            self.rule_warnings += [finding.message for finding in rule_findings]
            other_findings = [*rule_findings, *inspect_modifiers(profile, reader)]
            findings = inspect_profile(profile, reader.directory, reader.policy, other_findings)
        return profile, (*dict.fromkeys(reader.warnings), *findings)

    def _add_features(self, versions: pl.DataFrame) -> None:
        rows = self._rows.keys[self._rows.find_rows(versions["subject_id"])]
        is_feature = (
            pl.col("code_index").is_not_null()
            & pl.col("defect").is_null()
            & pl.col("subject_id").is_in(rows["subject_id"].unique().implode())
        )
        events = versions.lazy().filter(is_feature).select(*NORMALIZED_COLUMNS, "superseded_time")
        timelines = Timelines(rows, self._reader.zones, self._next_timeline_id)
        self.builder.add_events(timelines.assign_events(events.drop("code", "unit").collect()))
        if timelines.next_id > self._next_timeline_id:
            self.timeline_rows.append(timelines.list_moved_rows())
            self._next_timeline_id = timelines.next_id
