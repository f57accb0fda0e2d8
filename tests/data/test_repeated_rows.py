"""Appending the rows that another tool has stored already, in the forms of the MIMIC-IV demo."""

import contextlib
from datetime import datetime

import polars as pl
import pytest

from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError
from tests.data.samples import EVENT_SCHEMA, load_features, write_meds, write_parquet

DATE, TIME = datetime(2024, 5, 30), datetime(2024, 5, 30, 8, 10)
RESULTS = [
    (None, "64"),
    (None, "1.025"),
    (None, "NEG "),
    (None, "None"),
    (4, "Spontaneously"),
    (0, " 0  Alert and calm"),
    (15, "Yes"),
    (5, "<5"),
]


def create_table(*rows):
    return pl.DataFrame(rows, {**EVENT_SCHEMA, "text_value": pl.String, "unit": pl.String}, orient="row")


def append_table(directory, table, **options):
    """Return the stored events, or no rows if the append is refused."""
    table.write_csv(path := directory.with_name("events.csv"))
    with contextlib.suppress(DataError):
        import_csv([path], directory, options=ImportOptions(is_append=True, **options))
        return pl.read_parquet(directory / "data")
    return create_table()


@pytest.mark.parametrize("result", RESULTS)
@pytest.mark.parametrize(("time", "dated_results"), [(DATE, None), (DATE, "add"), (TIME, None)])
def test_a_repeated_row_changes_nothing(tmp_path, result, time, dated_results):
    table = create_table((1, time, "X", *result, None))
    stored = append_table(write_meds(tmp_path / "meds", table), table, dated_results=dated_results)
    assert stored.equals(table)


@pytest.mark.parametrize("result", [(None, "4"), (4, "Spontaneously"), (4, "4.000")])
def test_a_dated_result_may_be_repeated_as_only_its_number(tmp_path, result):
    directory = write_meds(tmp_path / "meds", create_table((1, DATE, "X", *result, None)))
    table = create_table((1, DATE, "X", 4, None, None)).cast({"time": pl.Date}).drop("text_value")
    assert append_table(directory, table)["numeric_value"].to_list() == [4]


@pytest.mark.parametrize("result", [(120, "120/80"), (999, ">999"), (1, "yes")])
def test_a_number_corrects_the_text_from_which_it_was_read(tmp_path, result):
    directory = write_meds(tmp_path / "meds", create_table((1, TIME, "X", *result, None)))
    table = create_table((1, TIME, "X", result[0], None, None))
    assert append_table(directory, table).select(table.columns).equals(table)


@pytest.mark.parametrize("text", ["5", "3mm"])
def test_an_appended_category_with_a_number_keeps_its_code(tmp_path, text):
    directory = write_meds(tmp_path / "meds", create_table((2, TIME, "X", None, text, None)))
    append_table(directory, create_table((1, TIME, "X", None, text, None)))
    features = [FeatureSpec(code=f"X//{text.upper()}"), FeatureSpec(code="X")]
    assert load_features(directory, features)[0, 0].any()


def test_a_word_is_a_further_category_of_a_code_whose_text_results_are_in_the_schema(tmp_path):
    table = create_table(
        (1, TIME, "PUPIL", None, "Non-reactive", None), (2, TIME, "PUPIL", None, "Brisk", None)
    )
    features = [FeatureSpec(code="PUPIL"), FeatureSpec(code="PUPIL//BRISK")]
    assert load_features(write_meds(tmp_path, table), features)[0].any(axis=1).tolist() == [True, False]


def test_only_a_further_unit_of_a_code_is_refused(tmp_path):
    table = create_table(*((1, TIME, "X", 2, None, unit) for unit in ("dose", "mg", "g")))
    directory = write_meds(tmp_path / "meds", table[:2])
    assert [append_table(directory, rows).height for rows in (table[:2], table)] == [2, 0]


def test_a_repeated_row_keeps_its_unit_and_text_in_a_subjects_second_shard(tmp_path):
    directory = write_meds(tmp_path / "meds", create_table((1, TIME, "Y", 1, None, None)))
    write_parquet(directory / "data/1.parquet", expected := create_table((1, TIME, "X", 4, "Low", "mg")))
    stored = append_table(directory, expected.drop("text_value", "unit"))
    assert stored.filter(code="X").equals(expected)


def test_a_birth_on_the_epoch_is_skipped_beside_one_in_a_subjects_second_shard(tmp_path):
    births = create_table(
        *((1, datetime(year, 1, 1), "MEDS_BIRTH", None, None, None) for year in (1998, 1970))
    )
    directory = write_meds(tmp_path / "meds", create_table((1, TIME, "Y", 1, None, None)))
    write_parquet(directory / "data/1.parquet", births[:1])
    assert append_table(directory, births[1:]).filter(code="MEDS_BIRTH").equals(births[:1])


def test_a_flagged_word_keeps_its_code_in_a_stored_schema(tmp_path):
    table = create_table((1, TIME, "X", None, "Positive (A)", None), (2, TIME, "X", 0, "Negative", None))
    features = [FeatureSpec(code="X//POSITIVE (A)"), FeatureSpec(code="X", mean=0, std=1)]
    expected = load_features(write_meds(tmp_path / "stored", table), features)[0, 0]
    append_table(directory := tmp_path / "imported", table)
    assert (
        expected.any()
        and (
            load_features(write_meds(directory, pl.read_parquet(directory / "data")), features)[0, 0]
            == expected
        ).all()
    )


@pytest.mark.parametrize(("text", "category"), [("3/15", "3/15"), ("4/15", "3/15"), ("Pos (A)", "POS (A)")])
def test_a_stored_schema_with_scores_or_flagged_words_as_codes_gets_no_number(tmp_path, text, category):
    table = create_table((1, TIME, "X", None, text, None))
    features = [FeatureSpec(code="X", mean=0.5, std=1), FeatureSpec(code=f"X//{category}")]
    directory = write_meds(tmp_path / "new", append_table(tmp_path / "new", table))
    expected = load_features(write_meds(tmp_path / "old", table), features)
    assert (load_features(directory, features) == expected).all()


def test_a_dated_result_replaces_the_event_that_was_stored_without_its_text(tmp_path):
    tables = [create_table((1, DATE, "X", None, text, None)).cast({"time": pl.Date}) for text in (None, "no")]
    stored = [append_table(tmp_path / "meds", table, dated_results="replace") for table in tables]
    assert stored[1]["text_value"].to_list() == ["no"]


def test_another_tools_number_beside_a_score_is_kept_if_the_schema_has_the_score_as_a_code(tmp_path):
    features = [FeatureSpec(code="X", mean=5, std=4), FeatureSpec(code="X//3/15")]
    with_number, without_number = (
        load_features(
            write_meds(tmp_path / str(value), create_table((1, TIME, "X", value, "3/15", None))), features
        )
        for value in (3, None)
    )
    assert (with_number != without_number).any()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a fraction is read as a score's numerator")
def test_two_visual_acuities_do_not_get_the_same_number(tmp_path):
    table = create_table((1, TIME, "X", None, "6/15", None), (2, TIME, "X", None, "6/30", None))
    assert not append_table(tmp_path / "meds", table)["numeric_value"].drop_nulls().is_duplicated().any()


def test_a_dated_result_is_not_added_beside_the_event_that_was_stored_without_its_text(tmp_path):
    tables = [create_table((1, DATE, "X", None, text, None)).cast({"time": pl.Date}) for text in (None, "no")]
    stored = [append_table(tmp_path / "meds", table) for table in tables]
    assert stored[1].height <= 1
