"""Reading a directory that has no schema yet. Statistics of the cohort stand in for the schema's kinds."""

from collections.abc import Iterator
from pathlib import Path

import polars as pl
from msgspec.structs import replace

from mtfed.data.legacy import resolve_directory
from mtfed.data.meds.reader import MedsReader
from mtfed.data.preparation import complete_rules
from mtfed.data.rules.normalization import STORED_SCHEMA, ReadRules, normalize_events
from mtfed.data.rules.text_results import (
    NUMERIC_CODE_PATTERN,
    is_score,
    is_terminology_field,
    normalize_number_text,
)
from mtfed.data.rules.word_survey import WordSurvey
from mtfed.data.store.facts import add_missing_columns
from mtfed.data.vocabulary import normalize_spelling


class CohortReader:
    """For deriving a schema or partitioning a dataset. Nothing is stored, and no model's features use it."""

    def __init__(self, directory: Path) -> None:
        directory = resolve_directory(directory)
        rules, _ = complete_rules(MedsReader(directory), minimum_repeat_count=1)
        self.reader = MedsReader(directory, rules=rules)
        words, text, mapping = WordSurvey(), pl.col("text_value"), self.reader.mapping
        numeric_codes, denominators = set[str](), set[tuple[str, str, bool]]()
        for events in self._iterate_stored_events():
            words.observe_events(events)
            results = events.filter(pl.col("unit").is_null()).select(
                "code", text=pl.coalesce(text, "number_text")
            )
            fields = [
                code
                for code in results["code"].unique()
                if is_terminology_field(mapping.get_mapped_code(code))
            ]
            is_numeric_code = normalize_number_text(pl.col("text")).str.contains(NUMERIC_CODE_PATTERN)
            numeric_codes.update(
                results.filter(pl.col("code").is_in(fields)).filter(is_numeric_code)["code"].unique()
            )
            denominator = text.str.extract(r"^[0-9] */ *([0-9]+)$")
            fractions = events.drop_nulls("text_value").select("code", denominator, is_score=is_score(text))
            denominators.update(fractions.drop_nulls().unique().rows())
        table = pl.DataFrame(
            list(denominators), {"code": pl.String, "text": pl.String, "is_score": pl.Boolean}, orient="row"
        )
        scores = table.group_by("code").agg(pl.len(), pl.col("is_score").any()).filter("is_score")
        # A score has one maximum. Titers and visual acuities have several denominators.
        categories = (*rules.stated.category_codes, *numeric_codes, *scores.filter(pl.col("len") > 1)["code"])
        self.score_spellings = {
            normalize_spelling(mapping.get_mapped_code(code)) for code in scores.filter(len=1)["code"]
        }
        rules = replace(
            self.reader.rules, stated=replace(self.reader.rules.stated, category_codes=categories)
        )
        self._rules = ReadRules(rules, mapping, None, cohort_words=words.find_numbered_words())
        self.dated_spellings = {
            normalize_spelling(mapping.get_mapped_code(code)): field == "date_codes"
            for sections in (rules.proposed, [rules.stated])
            for field in ("time_codes", "date_codes")
            for section in sections
            for code in getattr(section, field)
        }
        self.flag_spellings = {
            normalize_spelling(mapping.get_mapped_code(code)) for code in words.list_flag_codes()
        }

    def _iterate_stored_events(self) -> Iterator[pl.DataFrame]:
        yield STORED_SCHEMA.to_frame()
        for events in self.reader.iterate_stored_events():
            yield add_missing_columns(events, STORED_SCHEMA)

    def iterate_events(self) -> Iterator[pl.DataFrame]:
        """Yield results of `normalize_events`, with every code. The first is empty."""
        return (normalize_events(events, self._rules) for events in self._iterate_stored_events())

    def read_events(self) -> pl.DataFrame:
        return pl.concat(self.iterate_events())
