"""The columns `kind`, `static`, `minimum` and `maximum` of features.csv, and MEDS's code modifiers."""

import json

import numpy as np
import polars as pl
import pytest

from mtfed.data.derivation import combine_summaries, derive_features
from mtfed.data.features import LAST, LOG_COUNT
from mtfed.data.importing.importer import import_csv
from mtfed.data.rules.unit_names import normalize_unit
from mtfed.data.schema import read_features, write_features
from mtfed.data.summary import summarize_site
from mtfed.data.vocabulary import normalize_spelling
from mtfed.protocol.base import encode
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError, DataMismatchError, DataWarning
from tests.data.samples import (
    NOW,
    create_events,
    create_labels,
    load_features,
    state_rules,
    subtract_hours,
    write_meds,
    write_parquet,
)


def create_label_table(count):
    return create_labels([(subject, NOW, subject % 2 == 1) for subject in range(count)])


def import_cells(directory, cells):
    """Give each subject one of `cells` as its result for code X."""
    rows = (f"{subject},2024-06-01 06:10,X,{cell}" for subject, cell in enumerate(cells))
    (path := directory / "events.csv").write_text(
        "\n".join(["subject_id,time,code,numeric_value", *rows, ""])
    )
    import_csv([path], directory / "meds")
    write_parquet(directory / "meds/labels/death/0.parquet", create_label_table(len(cells)))
    return directory / "meds"


def write_results(directory, results):
    """Write another tool's number and text of code X for each subject."""
    events = create_events(
        [(subject, subtract_hours(2), "X", number) for subject, (number, _) in enumerate(results)]
    )
    texts = pl.Series([text for _, text in results], dtype=pl.String)
    return write_meds(
        directory, events.with_columns(text_value=texts), {"death": create_label_table(len(results))}
    )


def test_a_schema_without_the_columns_keeps_its_encoding_and_so_its_hash():
    assert encode(FeatureSpec(code="A", mean=1.0, std=2.0)) == encode({"code": "A", "mean": 1.0, "std": 2.0})


def test_the_columns_are_read_in_any_spelling_and_written_again(tmp_path):
    (path := tmp_path / "features.csv").write_text(
        "Code;Mean;Std;Kind;Static;Minimum;Maximum\nAGE;61,5;17;Measurement;TRUE;0;120,5\nVENT;;;occurrence;no\nK;4;1;NA;;;\n"
    )
    expected = (
        FeatureSpec(
            code="AGE", mean=61.5, std=17, kind="measurement", is_static=True, minimum=0, maximum=120.5
        ),
        FeatureSpec(code="VENT", kind="occurrence", is_static=False),
        FeatureSpec(code="K", mean=4, std=1),
    )
    assert read_features(path) == expected
    write_features(path, expected)
    assert read_features(path) == expected


@pytest.mark.parametrize(
    ("cells", "message"),
    [
        ("4,1,number,,,", "kind 'number'; it must be measurement"),
        (",,flag,,,", "kind flag, which needs a mean"),
        ("4,1,category,,,", "kind category, which has no mean"),
        ("4,1,,maybe,,", "static 'maybe'"),
        ("4,1,,,5,9", "must enclose its mean"),
        (",,,,0,", "must enclose its mean"),
    ],
)
def test_a_contradictory_row_is_refused(tmp_path, cells, message):
    (path := tmp_path / "features.csv").write_text(f"code,mean,std,kind,static,minimum,maximum\nK,{cells}\n")
    with pytest.raises(DataError, match=f"line 2: code 'K' .*{message}"):
        read_features(path)


@pytest.mark.parametrize(
    ("cells", "kind"),
    [
        (["yes", "no"], "flag"),
        (["4.1", "3.9", "positive"], "measurement"),
        (["3/15", "7/15"], "score"),
        (["1/10", "1/20"], "category"),
        (["6/15", "6/30"], "category"),
        (["F", "M"], "category"),
        ([""], "occurrence"),
    ],
)
def test_a_directory_and_its_summary_propose_the_kind(tmp_path, cells, kind):
    directory = import_cells(tmp_path, cells * 24)
    for features in (
        derive_features(directory),
        combine_summaries({"a": summarize_site(directory)}, report_warning=print),
    ):
        assert (features[0].code, features[0].kind, features[0].is_static) == ("X", kind, False)
        rows = load_features(directory, features)[: len(cells)]
        assert len(np.unique(rows, axis=0)) == len(cells)


def test_sites_that_disagree_leave_static_to_their_rules(tmp_path):
    summaries = {}
    for name, time in (("a", None), ("b", NOW)):
        events = [(subject, time, "AGE", 30 + subject) for subject in range(40)]
        summaries[name] = summarize_site(write_meds(tmp_path / name, events))
    assert not isinstance(combine_summaries(summaries, report_warning=print)[0].is_static, bool)
    features = combine_summaries({"b": summaries["b"]}, report_warning=print)
    with pytest.raises(DataMismatchError, match=r"is not static in features\.csv"):
        load_features(tmp_path / "a", features)
    assert load_features(state_rules(tmp_path / "a", static_codes=("AGE",)), features).any()


def test_a_rule_makes_a_diagnosis_of_only_digits_a_category_under_any_name(tmp_path):
    directory = state_rules(import_cells(tmp_path, ["4280", "038.90"] * 12), category_codes=("X",))
    features = derive_features(directory)
    assert [(spec.code, spec.mean) for spec in features] == [
        ("X", None),
        ("X//038.90", None),
        ("X//4280", None),
    ]
    assert load_features(state_rules(directory), features)[0].any(axis=1).tolist() == [True, False, True]


def test_another_tools_negative_word_is_a_category_if_the_schema_says_so(tmp_path):
    features = [FeatureSpec(code="X", kind="category"), FeatureSpec(code="X//NON-REACTIVE")]
    assert load_features(write_results(tmp_path, [(None, "Non-reactive")]), features)[0, :, LOG_COUNT].all()


def test_another_tools_number_stays_beside_a_text_that_the_schema_has(tmp_path):
    features = [FeatureSpec(code="X", mean=11, std=4), FeatureSpec(code="X//3/15")]
    assert load_features(write_results(tmp_path, [(3, "3/15")]), features)[0, 0, LAST] == -2


def test_a_measurement_without_a_result_is_no_event(tmp_path):
    directory = import_cells(tmp_path, ["4", "NA", "hemolyzed"])
    with pytest.warns(DataWarning, match="have no result"):
        features = load_features(directory, [FeatureSpec(code="X", mean=4, std=1, kind="measurement")])
    assert features[:, 0].any(axis=1).tolist() == [True, False, True]


@pytest.mark.parametrize(
    ("limits", "result", "expected"),
    [
        ({"maximum": 45}, (46, None), 0),
        ({"minimum": 30}, (29, None), 0),
        ({}, (0, None), 0),
        ({}, (46, None), 5),
        ({}, (9999999, "<35"), -2),
    ],
)
def test_a_filler_or_a_value_outside_of_the_range_is_missing(tmp_path, limits, result, expected):
    directory = write_results(tmp_path, [result] + [(37, None)] * 30)
    channels = load_features(directory, [FeatureSpec(code="X", mean=37, std=1, **limits)])[0, 0]
    assert channels[LAST] == expected and channels[LOG_COUNT] > 0


def test_another_unit_is_refused_although_its_values_are_outside_of_the_range(tmp_path):
    directory = write_results(tmp_path, [(98 + index % 3, None) for index in range(30)])
    with pytest.raises(DataMismatchError, match="convert the unit"):
        load_features(directory, [FeatureSpec(code="X", mean=37, std=1, minimum=12, maximum=62)])


def write_specimens(directory, specimens, mapping=""):
    events = create_events(
        [(1, subtract_hours(5 - index), "GLUCOSE", 100 + 20 * index) for index in range(len(specimens))]
    )
    write_meds(directory, events.with_columns(specimen=pl.Series(specimens)))
    (directory / "metadata").mkdir()
    (directory / "metadata/dataset.json").write_text(
        json.dumps({"code_modifier_columns": ["specimen", "unit"]})
    )
    (directory / "metadata/code_mapping.csv").write_text(f"local_code,code\n{mapping}\n")
    return directory


GLUCOSE = FeatureSpec(code="GLUCOSE", mean=100, std=20)


def test_a_measurement_with_two_modifiers_is_refused_until_one_is_ignored(tmp_path):
    with pytest.raises(DataMismatchError, match=r"'Blood', 'Urine' in column specimen .* 'GLUCOSE//Urine'"):
        load_features(write_specimens(tmp_path, ["Serum", "Urine"]), [GLUCOSE])
    assert load_features(state_rules(tmp_path, ignored_columns=("specimen",)), [GLUCOSE])[0, 0, LAST] == 1


@pytest.mark.parametrize(
    ("mapping", "codes", "expected"),
    [("GLUCOSE//urine,", [], [1]), ("", ["GLUCOSE//Urine"], [1, 2]), ("GLUCOSE//Urine,U", ["U"], [1, 2])],
)
def test_a_modifier_extends_the_code_for_the_mapping_and_the_schema(tmp_path, mapping, codes, expected):
    features = [GLUCOSE, *(FeatureSpec(code=code, mean=100, std=20) for code in codes)]
    directory = write_specimens(tmp_path, ["Plasma", "whole blood", "Urine"], mapping)
    assert load_features(directory, features)[0, :, LAST].tolist() == expected


@pytest.mark.parametrize(
    ("first", "second", "is_equal"),
    [
        ("50912.0", "50912", True),
        ("LAB//50912.0", "lab:50912", True),
        ("7/1/1751", "1751-7", True),
        ("01.07.1751", "1751-7", True),
        ("1751-07-01", "1751-7", True),
        ("8/1/1751", "1751-8", False),
        ("428.0", "428", False),
    ],
)
def test_a_code_that_a_spreadsheet_changed_still_matches(first, second, is_equal):
    assert (normalize_spelling(first) == normalize_spelling(second)) == is_equal


@pytest.mark.parametrize(
    ("first", "second", "is_equal"),
    [
        ("x10^4/\u03bcl", "10*4/uL", True),
        ("万/uL", "10*10/L", True),
        ("mmol.L-1", "mmol/L", True),
        ("mL.kg-1.min-1", "mL/kg/min", True),
        ("min-1", "/min", True),
        ("10*4/uL", "10*3/uL", False),
    ],
)
def test_powers_of_ten_and_products_are_units(first, second, is_equal):
    assert (normalize_unit(first) == normalize_unit(second)) == is_equal


def test_a_derived_schema_names_each_specimen_but_blood(tmp_path):
    features = derive_features(write_specimens(tmp_path, ["Serum", "Urine"]))
    assert [(spec.code, spec.mean) for spec in features] == [("GLUCOSE", 100), ("GLUCOSE//Urine", 120)]


@pytest.mark.parametrize(
    ("column", "cells"),
    [
        ("storetime", [None, subtract_hours(-1)]),
        ("result_date", [subtract_hours(24).date(), NOW.date()]),
        ("result_status", ["final", "entered-in-error"]),
    ],
)
def test_another_tools_result_time_and_status_apply_unless_they_are_ignored(tmp_path, column, cells):
    events = create_events([(1, subtract_hours(25), "GLUCOSE", 120), (1, subtract_hours(1), "GLUCOSE", 140)])
    write_meds(
        tmp_path, events.with_columns(pl.Series(column, cells), marital_status=pl.lit("never married"))
    )
    assert load_features(tmp_path, [GLUCOSE])[0, 0, LAST] == 1
    assert load_features(state_rules(tmp_path, ignored_columns=(column,)), [GLUCOSE])[0, 0, LAST] == 2


def test_a_column_named_modifier_is_read_beside_other_metadata_and_a_nested_status(tmp_path):
    events = create_events([(1, NOW, "GLUCOSE", 120)]).with_columns(
        modifier=pl.lit("Urine"), status=pl.lit(["final"])
    )
    (write_meds(tmp_path, events) / "metadata").mkdir()
    (tmp_path / "metadata/dataset.json").write_text(
        '{"dataset_version": NaN, "code_modifier_columns": ["modifier"]}'
    )
    assert load_features(tmp_path, [FeatureSpec(code="GLUCOSE//Urine", mean=100, std=20)])[0, 0, LAST] == 1
