"""Deciding which stored events an imported one repeats or replaces. Only its subject's rows matter.

Rows with one `_GROUP_KEY` form a group. A stored group and a new one are linked if they have one key: their
`result_id`, or else their time. Joining groups keeps the work linear where many rows have one time.
"""

from collections import defaultdict

import polars as pl

from mtfed.data.importing.event_keys import EventDescriber
from mtfed.data.importing.history import KNOWN_REMARK, ImportHistory
from mtfed.data.importing.result_ids import SERIES_KEY, check_result_ids, remove_superseded_rows
from mtfed.data.importing.second_results import select_second_results
from mtfed.data.importing.versions import insert_late_versions, keep_replaced_versions
from mtfed.data.rules.calendar import is_epoch, is_maximum_date
from mtfed.data.store.batches import MIGRATED_BATCH_NUMBER
from mtfed.data.store.facts import IS_TABLE_COMPLETE, OPEN_TIME, subtract_offset
from mtfed.data.store.statuses import RETRACTED_STATUS, select_first_status
from mtfed.data.store.versions import KNOWN_END_TIME
from mtfed.data.vocabulary import normalize_spelling
from mtfed.protocol.errors import DataError

_TIME_COLUMNS = ["instant", "day", "period", "is_period", "is_dated"]
_GROUP_KEY = [*SERIES_KEY, *_TIME_COLUMNS, "modifier", "quantity", "result_id", "has_known_kind"]
_DETAILS = ("value", "text_value", "unit_key", "status", "known_time", "modifier", "result_id")
"""A new row repeats an equal stored result if it states none of these differently."""
_SOURCE_FLAGS = ("has_end_time", "has_retraction_column", IS_TABLE_COMPLETE)
_KNOWN_TIME_COLUMNS = ("known_time", "known_time_kind", "known_utc_offset_seconds")
_KNOWN_TIME = subtract_offset(pl.col("known_time"), pl.col("known_utc_offset_seconds"))
_HAS_CONTENT = pl.col("has_value") | pl.col("is_excluded") | pl.col("status").is_not_null()
_REPEAT, _SAME_DATE, _SAME_KEY = range(3)
"""The `level` of a link. With `_REPEAT`, a stored 00:00 and a new date match only if their results do."""


class EventMerger:
    """It takes the rows of `history.batch` for those of the newest export."""

    def __init__(self, describer: EventDescriber, history: ImportHistory) -> None:
        self._describer, self._history, self._dated_results = describer, history, history.batch.dated_results

    def merge_rows(self, stored_rows: pl.DataFrame, rows: pl.DataFrame) -> tuple[pl.Series, pl.DataFrame]:
        """Return the indexes of the replaced `stored_rows`, and the rows to add."""
        rows = remove_superseded_rows(rows, self._describer.rules.stated)
        if not (stored_rows.height and rows.height):
            return pl.Series(dtype=pl.get_index_type()), rows
        flags = rows.select(_SOURCE_FLAGS).with_row_index()
        events = self._adopt_spellings(self._describer.describe_events(stored_rows, rows))
        check_result_ids(events, self._history)
        events = events.join(events.filter("is_new").select(SERIES_KEY), SERIES_KEY, "semi")
        events = events.with_columns(has_known_kind=pl.col("batch").fill_null(0) > MIGRATED_BATCH_NUMBER)
        events = events.with_columns(group=pl.col("index").min().over("is_new", *_GROUP_KEY))
        old, new = events.filter(is_new=False), events.filter("is_new")
        new = new.join(flags, "index", maintain_order="left")
        links = self._link_groups(old, new)
        pairs = _pair_equal_results(old, new, links)
        old = old.with_columns(
            is_repeated=_is_paired(pairs.filter("is_repeat"), "index"),
            is_overlap=_is_paired(pairs.filter("is_overlap"), "index"),
            is_equal=_is_paired(pairs, "index"),
        )
        new = new.with_columns(
            is_repeated=_is_paired(pairs.filter("is_repeat"), "index_new"),
            is_equal=_is_paired(pairs, "index_new"),
            is_consistent=_is_paired(pairs.filter("is_consistent"), "index_new"),
            is_known=self._history.is_completion(),
        )
        links = self._separate_second_results(old, new, links.filter(pl.col("level") > _REPEAT))
        skipped, earlier = self._select_skipped_rows(old, new, links)
        late_versions = _pair_rows(old, earlier, links)
        new = new.join(skipped, "index", "anti")
        active, surplus_indexes = new.remove("is_known", "is_repeated"), _select_surplus_rows(new, pairs)
        pairs = pairs.filter(pl.col("index_new").list.first().is_in(active["index"].implode()))
        self._check_dated_results(old, active, links)
        moved = active.join(links.filter(is_moved=True).select(group="group_new"), "group", "semi")
        self._history.record_remark("replaces a result of another time by its result_id", moved, "result_id")
        replaced = _select_replaced_rows(old, active, links, pairs)
        self._history.check_corrections(_list_corrections(replaced, active, links))
        added_indexes = pl.concat([new.filter(is_repeated=False)["index"], surplus_indexes]).sort()
        rows = _inherit_details(rows, replaced, active, links)
        replacements = _pair_rows(replaced, active.filter(is_repeated=False), links)
        rows = keep_replaced_versions(rows, stored_rows, replacements, self._history)
        late_versions = late_versions.remove(pl.col("stored_index").is_in(replaced["index"].implode()))
        extended_indexes, extended = insert_late_versions(rows, stored_rows, late_versions)
        added = pl.concat([rows[added_indexes], extended], how="diagonal_relaxed")
        return pl.concat([replaced["index"], extended_indexes]), added

    def _adopt_spellings(self, events: pl.DataFrame) -> pl.DataFrame:
        """Compare a new row under the stored spelling of its code, unless both are in use at its time.

        `Co` and `CO` are two measurements then, and also if the mapping has two lines for them.
        """
        mapping, groups = self._describer.mapping, defaultdict(list)
        for code in events["code"].drop_nulls().unique():
            groups[normalize_spelling(code), mapping.find_rule(code) if mapping.rules else None].append(code)
        if not (
            common := {code: min(codes) for codes in groups.values() if len(codes) > 1 for code in codes}
        ):
            return events
        code, is_new = pl.col("code"), pl.col("is_new")
        common_code = code.replace(common)
        slot = ["subject_id", common_code, pl.coalesce("instant", "day")]
        spelling_counts = (code.filter(condition).n_unique().over(slot) for condition in (is_new, ~is_new))
        return events.with_columns(
            pl.when(pl.max_horizontal(spelling_counts) > 1).then(code).otherwise(common_code)
        )

    def _link_groups(self, old: pl.DataFrame, new: pl.DataFrame) -> pl.DataFrame:
        """Return `group`, `group_new` and `level`, and whether both groups `have_one_time`."""
        old, new = (table.unique("group").select("group", *_GROUP_KEY) for table in (old, new))
        has_id = pl.col("result_id").is_not_null()
        are_dated = pl.col("is_dated") & pl.col("is_dated_new")
        date_level = _SAME_KEY if self._dated_results == "replace" else _SAME_DATE
        # An imported 00:00 and a date have two time kinds. Another tool may have written a date as 00:00.
        is_comparable = (pl.col("is_period") == pl.col("is_period_new")) | ~pl.col("has_known_kind")
        channels = (
            (["instant"], ~pl.col("is_period"), pl.when(are_dated).then(date_level).otherwise(_SAME_KEY)),
            (
                ["day", "period"],
                pl.col("day").is_not_null(),
                pl.when(is_comparable).then(pl.when(are_dated).then(date_level).otherwise(_REPEAT)),
            ),
        )
        is_compatible = [
            (pl.col(name) == pl.col(f"{name}_new")).fill_null(True) for name in ("modifier", "quantity")
        ]
        tables = [
            left.filter(is_selected)
            .join(right.filter(is_selected), [*SERIES_KEY, *key], suffix="_new", nulls_equal=True)
            .filter(is_compatible)
            .select(
                "group",
                "group_new",
                level=level,
                have_one_time=pl.col("is_period") | ~pl.col("is_period_new"),
                is_moved=False,
            )
            for key, is_selected, level in channels
            for left, right in ((old, new.remove(has_id)), (old.remove(has_id), new.filter(has_id)))
        ]
        have_one_time = pl.col("instant").eq_missing(pl.col("instant_new")) & pl.col("day").eq_missing(
            pl.col("day_new")
        )
        by_id = old.join(new, [*SERIES_KEY, "result_id"], suffix="_new")
        tables.append(
            by_id.select(
                "group",
                "group_new",
                level=pl.lit(_SAME_KEY),
                have_one_time=have_one_time,
                is_moved=~have_one_time,
            )
        )
        return pl.concat(tables).drop_nulls("level").group_by("group", "group_new").max()

    def _select_skipped_rows(
        self, old: pl.DataFrame, new: pl.DataFrame, links: pl.DataFrame
    ) -> tuple[pl.DataFrame, pl.DataFrame]:
        """Select the rows that would undo a correction, and the placeholders beside a stored birth.

        The second result has those of them that are an earlier version of a stored result.
        """
        groups = links.join(old.filter(_HAS_CONTENT), "group", "semi").select(group="group_new")
        candidates = new.filter(is_repeated=False).join(groups, "group", "semi")
        outdated = candidates.filter("is_known", is_consistent=False)
        self._history.record_remark(KNOWN_REMARK, outdated)
        births = candidates.filter("is_birth", ~pl.col("has_value") | is_epoch(pl.col("time")))
        self._history.record_remark("skipped: placeholder date beside a stored birth", births)
        stored = (
            old.filter(_HAS_CONTENT, is_repeated=False)
            .group_by("group")
            .agg(
                stored_time=_KNOWN_TIME.max(),
                is_retracted=pl.col("is_excluded").any(),
                batch=pl.last("batch"),
                stored_source_index=pl.last("source_index"),
            )
        )
        stored = links.filter(level=_SAME_KEY).select("group", "group_new").join(stored, "group")
        earlier = (
            candidates.drop("batch")
            .join(stored.drop("group").rename({"group_new": "group"}), "group")
            .filter(
                pl.col("stored_time") > KNOWN_END_TIME,
                ~pl.col("has_end_time"),  # A correction may move the end to an earlier time.
                ~pl.col("is_known"),
            )
        )
        # A retraction or a repeat from a file with other columns may have another kind of result time.
        is_other_result = ~pl.col("is_excluded") & (~pl.col("is_equal") | pl.col("is_retracted"))
        earlier = earlier.filter(is_other_result | self._history.has_same_columns(earlier)).unique("index")
        self._history.record_remark("the stored result has a later known_time, and stays", earlier)
        return pl.concat(rows.select("index") for rows in (outdated, births, earlier)), earlier

    def _separate_second_results(
        self, old: pl.DataFrame, new: pl.DataFrame, links: pl.DataFrame
    ) -> pl.DataFrame:
        """Lower the `level` of the `links` that join two results of one time."""
        pairs = select_second_results(old, new, links.filter(level=_SAME_KEY), self._history)
        return links.update(pairs.with_columns(level=pl.lit(_SAME_DATE)), on=pairs.columns)

    def _check_dated_results(self, old: pl.DataFrame, new: pl.DataFrame, links: pl.DataFrame) -> None:
        """Refuse a result that may correct a stored one of its date, or add to it."""
        if self._dated_results is None:
            is_other = (pl.col("has_value") | pl.col("status").is_not_null()) & ~pl.col("is_equal")
            groups = links.filter(level=_SAME_DATE).join(old.filter(is_other, "is_dated"), "group", "semi")
            conflicts = new.filter(is_other, "is_dated").join(
                groups.select(group="group_new"), "group", "semi"
            )
            if conflicts.height:
                row = conflicts.sort("source_index", "source_line").head(1)
                raise DataError(
                    f"{self._history.locate_row(row)} has a result of {row['code'][0]!r} with only a date, "
                    "and another one is stored for that subject and date. Pass --dated-results replace if an "
                    "export has all of a date's results of a code, or --dated-results add if it has only new "
                    "ones"
                )


def _pair_rows(old: pl.DataFrame, new: pl.DataFrame, links: pl.DataFrame) -> pl.DataFrame:
    """Pair each row of `old` that has a `known_time` with the first row of `new` that has its key."""
    stored = old.drop_nulls("known_time").select(
        "group",
        "batch",
        stored_index="index",
        stored_source_index="source_index",
        stored_result="result",
        stored_status="status",
    )
    first_rows = new.sort(~pl.col("has_value"), "index").unique("group", keep="first")
    first_rows = first_rows.select("index", "source_index", "result", "status", group_new="group")
    pairs = stored.join(links, "group").join(first_rows, "group_new").sort("stored_index", "index")
    return pairs.unique("stored_index", keep="first", maintain_order=True)


def _is_paired(pairs: pl.DataFrame, column: str) -> pl.Expr:
    return pl.col("index").is_in(pairs[column].explode().implode())


def _pair_equal_results(old: pl.DataFrame, new: pl.DataFrame, links: pl.DataFrame) -> pl.DataFrame:
    """Return lists of `index` and `index_new` that have one result, and how their details compare.

    The new row `is_repeat` if it adds none, and `is_consistent` if it changes none. It `is_overlap` if it
    adds at most the cells of further status columns, which release 0.5.0 did not store.
    """
    # On one date, a dose that was given and one that was not are two events.
    outcome = pl.when("is_dated", ~pl.col("has_value"), "is_excluded").then(pl.lit("\0excluded"))
    columns = [
        pl.coalesce(outcome, "result").alias("result"),
        pl.col("group", *_DETAILS, "number_text", "is_dated"),
    ]
    old = old.group_by(*columns, "source_index").agg("index")
    new = new.group_by(*columns, "source_index", "has_retraction_column").agg("index")
    new = new.rename(lambda name: f"{name}_new").join(links, "group_new")
    pairs = old.join(new, left_on=["group", "result"], right_on=["group", "result_new"], nulls_equal=True)
    is_implied = [
        pl.col(f"{name}_new").is_null() | pl.col(f"{name}_new").eq_missing(pl.col(name)) for name in _DETAILS
    ]
    # A unit or a number that only the new row has parsed from the same text is no new fact.
    has_same_text = (pl.col("text_value") == pl.col("text_value_new")).fill_null(False)
    is_implied[_DETAILS.index("unit_key")] |= has_same_text & pl.col("unit_key").is_null()
    is_released = pl.col("known_time").eq_missing(OPEN_TIME) & pl.col("known_time_new").is_null()
    is_implied[_DETAILS.index("known_time")] &= ~is_released
    has_same_spelling = (pl.col("number_text") == pl.col("number_text_new")).fill_null(True) | pl.col(
        "is_dated"
    )
    is_restored = (
        pl.col("has_retraction_column_new")
        & pl.col("status").eq_missing(RETRACTED_STATUS)
        & pl.col("status_new").is_null()
    )
    has_same_status = is_implied.pop(_DETAILS.index("status"))
    has_same_first_status = select_first_status(pl.col("status")) == select_first_status(pl.col("status_new"))
    is_unchanged = pl.all_horizontal("have_one_time", has_same_spelling, ~is_restored, *is_implied)
    return pairs.select(
        "index",
        "index_new",
        "level",
        is_repeat=is_unchanged & has_same_status,
        is_overlap=is_unchanged & (has_same_status | has_same_first_status),
        is_consistent=pl.all_horizontal(
            "have_one_time",
            has_same_spelling,
            ~is_restored,
            *((pl.col(name) == pl.col(f"{name}_new")).fill_null(True) for name in _DETAILS),
        ),
    )


def _select_surplus_rows(new: pl.DataFrame, pairs: pl.DataFrame) -> pl.Series:
    """Select the equal rows of one file beyond the number of stored ones, such as a date's second dose."""
    events = new.filter("is_repeated", pl.coalesce("instant", "day").is_not_null())
    events = events.remove(pl.col("is_known") | pl.col("is_excluded"))
    stored_indexes = pl.col("index").explode()
    groups = (
        pairs.filter(pl.col("index_new").list.len() > 1)
        .group_by(first_index=pl.col("index_new").list.first())
        .agg(pl.first("index_new"), stored_count=stored_indexes.n_unique(), stored_index=stored_indexes.min())
        .sort(pl.col("index_new").list.len(), "first_index")
        .unique("stored_index", keep="last")  # The files of one import may overlap too.
    )
    surplus = groups.select(index=pl.col("index_new").list.slice(pl.col("stored_count"))).explode("index")
    return surplus.join(events, "index", "semi")["index"]


def _select_replaced_rows(
    old: pl.DataFrame, new: pl.DataFrame, links: pl.DataFrame, pairs: pl.DataFrame
) -> pl.DataFrame:
    """A row without a value, such as an order, replaces no value, unless its status retracts it.

    A known file only completes its own results, as with a column that an earlier release did not read.
    A retraction of one stored value does not retract another value of its key.
    """

    def is_linked(level: int, condition: pl.Expr) -> pl.Expr:
        groups = new.filter(condition).select(group_new="group")
        return pl.col("group").is_in(
            links.filter(level=level).join(groups, "group_new", "semi")["group"].implode()
        )

    has_value, is_excluded = pl.col("has_value"), pl.col("is_excluded")
    is_exact_retraction = has_value & is_excluded & pl.col("is_equal")
    return old.filter(
        ~pl.col("is_repeated"),
        is_linked(_SAME_KEY, (has_value | is_excluded) & ~pl.col("is_known") & ~is_exact_retraction)
        | (~has_value & is_linked(_SAME_KEY, pl.lit(True)))
        | (~has_value & ~is_excluded & is_linked(_SAME_DATE, has_value))
        | (~has_value & pl.col("status").is_null() & is_linked(_SAME_DATE, is_excluded))
        | _is_paired(pairs, "index"),
    )


def _inherit_details(
    rows: pl.DataFrame, replaced: pl.DataFrame, new: pl.DataFrame, links: pl.DataFrame
) -> pl.DataFrame:
    """Fill the omitted `known_time`, `modifier` and `unit` of `rows` from the `replaced` rows of their key.

    The latest `known_time` is kept, an unambiguous `modifier`, and the `unit` of an equal result.
    """
    if not replaced.height:
        return rows
    has_time = ~is_maximum_date(pl.col("known_time"))
    stored = replaced.join(links.select("group", "group_new"), "group").group_by("group_new")
    details = stored.agg(
        pl.col(_KNOWN_TIME_COLUMNS).filter(has_time).sort_by(KNOWN_END_TIME.filter(has_time)).last(),
        modifier=pl.when(pl.col("modifier").n_unique() == 1).then(pl.min("written_modifier")),
        unit=pl.when(pl.col("unit").n_unique() == 1, pl.all("is_equal")).then(pl.first("unit")),
    )
    omissions = new.select(
        "index",
        group_new="group",
        lacks_time=pl.col("known_time").is_null(),
        lacks_modifier=pl.col("modifier").is_null(),
        lacks_unit=pl.col("unit").is_null() & pl.col("is_equal"),
    )
    inherited = omissions.join(details, "group_new").select(
        "index",
        pl.when("lacks_time").then(pl.col(_KNOWN_TIME_COLUMNS)),
        pl.when("lacks_modifier").then("modifier"),
        pl.when("lacks_unit").then("unit"),
    )
    return rows.with_row_index().update(inherited, on="index").drop("index")


def _list_corrections(replaced: pl.DataFrame, new: pl.DataFrame, links: pl.DataFrame) -> pl.DataFrame:
    """Pair the new results with the stored numbers that they change."""
    numbers = replaced.filter("has_value", is_equal=False).select(
        "group", "batch", stored_number="numeric_value"
    )
    rows = new.filter(is_equal=False).group_by(group_new="group").agg(pl.max("source_index", "source_line"))
    return links.join(numbers, "group").join(rows, "group_new")
