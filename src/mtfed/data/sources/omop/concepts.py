"""The code of each OMOP concept. A directory keeps them, so that a nightly export needs no vocabulary."""

from collections.abc import Iterator, Sequence
from pathlib import Path

import polars as pl

from mtfed.data.importing.records import ImportOptions
from mtfed.data.meds.parquet import read_table
from mtfed.data.sources.omop.common_concepts import COMMON_CONCEPTS
from mtfed.data.sources.omop.files import iterate_cells, open_omop_table, parse_concept_ids
from mtfed.data.store.batch_writer import BatchWriter

CONCEPTS_FILE = "metadata/omop_concepts.parquet"
CULTURES_FILE = "metadata/omop_cultures.parquet"
"""A separate table, because a stored concept may get its name only from a later export."""
UNKNOWN_PREFIX = "OMOP//"
CULTURE_NAME = r"(?i)culture|培养"

_SCHEMA = pl.Schema({"concept_id": pl.Int64, "code": pl.String, "answer": pl.String})
"""`answer` is the name of a concept that is a result, such as Positive, or a fatal disposition."""
_CULTURE_SCHEMA = pl.Schema({"concept_id": pl.Int64, "name": pl.String})
_FATAL_NAME = r"(?i)^(?:patient )?(?:expired|died|deceased)$"
_REQUIRED_COLUMNS = ("concept_id", "vocabulary_id", "concept_code")


class Vocabulary:
    def __init__(self, writer: BatchWriter, paths: Sequence[Path], options: ImportOptions) -> None:
        """A concept keeps its first code, so that a patient's results stay one series."""
        stored_path = writer.update.find_file(CONCEPTS_FILE)
        stored = read_table(stored_path, _SCHEMA) if stored_path else _SCHEMA.to_frame()
        common = pl.DataFrame([(*item, None) for item in COMMON_CONCEPTS.items()], _SCHEMA, orient="row")
        self._writer, self._stored_count = writer, stored.height
        self._index_table(stored)
        cultures_path = writer.update.find_file(CULTURES_FILE)
        self._cultures = (
            read_table(cultures_path, _CULTURE_SCHEMA) if cultures_path else _CULTURE_SCHEMA.to_frame()
        )
        for frames in ([common], *(self._read_concepts(path, options) for path in paths)):
            added = pl.concat([stored.clear(), *map(self._select_new_concepts, frames)])
            if added.height:
                self._index_table(
                    pl.concat([self._table, added.filter(pl.col("concept_id").is_first_distinct())])
                )
        self._unknown_ids = pl.Series("concept_id", dtype=pl.Int64)
        self._used_unknown_codes: set[str] = set()

    def find_concepts(self, path: Path, cells: pl.Series) -> pl.DataFrame:
        """Return `_SCHEMA` for each of the `concept_id`s in `cells`. An unknown one has no code."""
        ids = parse_concept_ids(path, cells).replace(0, None).alias("concept_id")
        return ids.to_frame().join(self._look_up(ids), "concept_id", "left", maintain_order="left")

    def find_culture_names(self, path: Path, cells: pl.Series) -> pl.Series:
        """Return the name of each of the `concept_id`s in `cells` that is a culture."""
        ids = parse_concept_ids(path, cells).to_frame("concept_id")
        return ids.join(self._cultures, "concept_id", "left", maintain_order="left")["name"]

    def find_event_codes(self, path: Path, cells: pl.Series) -> pl.Series:
        """An unknown concept is named by its `concept_id`. Concept 0 has no code."""
        concepts = self.find_concepts(path, cells)
        unknown_ids = concepts.filter(pl.col("code").is_null())["concept_id"].drop_nulls()
        self._unknown_ids = pl.concat([self._unknown_ids, unknown_ids]).unique()
        codes = concepts["code"].fill_null(UNKNOWN_PREFIX + concepts["concept_id"].cast(pl.String))
        self._used_unknown_codes.update(codes.filter(codes.str.starts_with(UNKNOWN_PREFIX)).unique())
        return codes

    def stage_concepts(self) -> list[str]:
        """Store the concepts after the last table, and return the warnings."""
        codes = UNKNOWN_PREFIX + self._unknown_ids.cast(pl.String)
        unknown = pl.DataFrame({"concept_id": self._unknown_ids, "code": codes, "answer": None}, _SCHEMA)
        if (added := pl.concat([self._table[self._stored_count :], unknown.sort("concept_id")])).height:
            self._writer.extend_table(CONCEPTS_FILE, added, ["concept_id"])
        self._writer.extend_table(CULTURES_FILE, self._cultures, ["concept_id"])
        if not self._used_unknown_codes:
            return []
        return [
            f"{len(self._used_unknown_codes):,} concepts were in no concept table when they were first "
            f"imported, so they have codes such as {min(self._used_unknown_codes)}, which only such sites "
            "share. For standard codes, import into a new directory with the vocabulary's CONCEPT table"
        ]

    def _index_table(self, table: pl.DataFrame) -> None:
        """A whole vocabulary has 10 million rows, so only their identifiers are sorted."""
        self._table, self._order = table, table["concept_id"].arg_sort()
        self._sorted_ids = table["concept_id"].gather(self._order)

    def _look_up(self, ids: pl.Series) -> pl.DataFrame:
        """Return the known concepts among `ids`, and some others."""
        positions = self._sorted_ids.search_sorted(ids.drop_nulls().unique()).unique()
        return self._table[self._order.gather(positions.filter(positions < self._table.height))]

    def _select_new_concepts(self, concepts: pl.DataFrame) -> pl.DataFrame:
        return concepts.join(
            self._look_up(concepts["concept_id"]), "concept_id", "anti", maintain_order="left"
        )

    def _read_concepts(self, path: Path, options: ImportOptions) -> Iterator[pl.DataFrame]:
        """Yield frames of `_SCHEMA`, and add their cultures to `_cultures`."""
        name, domain = pl.col("concept_name"), pl.col("domain_id")
        with open_omop_table(path, _REQUIRED_COLUMNS, options) as table:
            for cells in iterate_cells(table, (*_REQUIRED_COLUMNS, "concept_name", "domain_id")):
                cells = cells.with_columns(pl.exclude("line").str.strip_chars('"'))
                concepts = cells.with_columns(
                    parse_concept_ids(path, cells["concept_id"]),
                    code=pl.concat_str("vocabulary_id", "concept_code", separator="//"),
                    answer=pl.when((domain == "Meas Value") | name.str.contains(_FATAL_NAME)).then(name),
                ).drop_nulls(["concept_id", "code"])
                cultures = concepts.filter(domain == "Measurement", name.str.contains(CULTURE_NAME))
                cultures = pl.concat([self._cultures, cultures.select("concept_id", name=name)])
                self._cultures = cultures.filter(pl.col("concept_id").is_first_distinct())
                yield concepts.select(_SCHEMA.names())
