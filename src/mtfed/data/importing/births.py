"""Checking an imported birth against its subject's other events."""

from collections.abc import Iterable, Sequence
from datetime import datetime, timedelta

import polars as pl

from mtfed.data.importing.history import ImportHistory
from mtfed.data.rules.calendar import is_placeholder_date
from mtfed.data.rules.mapping import CodeMapping
from mtfed.data.store.facts import TIME_TYPE, is_birth
from mtfed.data.store.shards import Shard


def list_birth_codes(codes: Iterable[str], mapping: CodeMapping) -> list[str]:
    """List the local `codes` that are a birth after `mapping`."""
    rows = [(code, mapping.get_mapped_code(code)) for code in codes]
    table = pl.DataFrame(rows, {"code": pl.String, "mapped_code": pl.String}, orient="row")
    return table.filter(is_birth(pl.col("mapped_code")))["code"].to_list()


def correct_births(
    stored: Sequence[Shard], rows: pl.DataFrame, mapping: CodeMapping, history: ImportHistory
) -> pl.DataFrame:
    """Report births in the future or after most other events, and move those with a two-digit year."""
    time = pl.col("time")
    is_birth_row = pl.col("code").is_in(list_birth_codes(rows["code"].unique(), mapping))
    if not (indexes := rows.select(is_birth_row.arg_true()).to_series()).len():
        return rows
    tables = [shard.rows for shard in stored if shard.rows.height] + [rows]
    events = pl.concat(
        table.select("subject_id", time.cast(TIME_TYPE), pl.col("code").cast(pl.String)) for table in tables
    )
    medians = (
        events.remove(is_birth_row | is_placeholder_date(time))
        .group_by("subject_id")
        .agg(median=time.median())
    )
    is_late = (time > pl.col("median") + timedelta(days=1)) | (time > datetime.now()) & pl.col(
        "median"
    ).is_null()
    births = rows[indexes].with_columns(index=indexes).join(medians, "subject_id", "left")
    births = births.filter(is_late | (~pl.col("has_century") & (time > datetime.now())))
    for (has_century,), group in births.group_by("has_century"):
        description = "birth is in the future or follows the subject's other events"
        description += "" if has_century else ", read as a century earlier"
        history.record_remark(description, group.with_columns(code=time.dt.date().cast(pl.String)))
    is_moved = pl.int_range(pl.len()).is_in(
        births.filter(has_century=False)["index"].cast(pl.Int64).implode()
    )
    return rows.with_columns(
        pl.when(is_moved).then(pl.col(name).dt.offset_by("-100y")).otherwise(name)
        for name in ("time", "local_time")
    )
