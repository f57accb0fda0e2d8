"""Results that are written as text."""

import warnings

import polars as pl
import pytest

from mtfed.data.cohort import CohortReader
from mtfed.data.derivation import derive_features
from mtfed.data.features import LOG_COUNT
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions, LabelSource
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError, DataMismatchError
from tests.data.samples import (
    NOW,
    create_events,
    create_labels,
    load_features,
    subtract_hours,
    write_meds,
    write_parquet,
)


def import_results(tmp_path, cells, mapping=None):
    """Give each subject one of `cells` as its result for code X, and return the MEDS directory."""
    files = {
        "events.csv": "subject_id,time,code,numeric_value\n"
        + "".join(f"{subject},2024-06-01 06:00,X,{cell}\n" for subject, cell in enumerate(cells)),
        "death.csv": "subject_id,prediction_time,label\n"
        + "".join(f"{subject},2024-06-01 08:00,0\n" for subject in range(len(cells))),
        "mapping.csv": "local_code,code,factor\n" + (mapping or ""),
    }
    for name, text in files.items():
        (tmp_path / name).write_text(text, encoding="utf-8")
    options = ImportOptions(mapping_path=tmp_path / "mapping.csv")
    labels = [LabelSource(tmp_path / "death.csv")]
    import_csv([tmp_path / "events.csv"], tmp_path / "meds", labels=labels, options=options)
    return tmp_path / "meds"


def read_results(directory):
    return CohortReader(directory).read_events().select("subject_id", "code", "numeric_value").rows()


@pytest.mark.parametrize(
    "cells",
    [
        ("yes", "no"),
        ("Y", "N"),
        ("t", "f"),
        ("是", "否"),
        ("Positive", "NEG"),
        ("present", "none"),
        ("1", "0"),
    ],
)
def test_a_negative_result_is_zero_and_no_occurrence(tmp_path, cells):
    directory = import_results(tmp_path, cells)
    assert read_results(directory) == [(0, "X", 1), (1, "X", 0)]
    assert (load_features(directory, [FeatureSpec(code="X")])[:, 0, LOG_COUNT] > 0).tolist() == [True, False]


@pytest.mark.parametrize(
    "cells",
    [
        ("78/41", "126/82"),
        ("120/60", "120/95"),
        ("48 kg", "95 kg"),
        ("97.1 F", "103 F"),
        ("F", "M"),
        ("1+", "3+"),
        ("1:1280", "1:2560"),
        ("Positive on 2024-05-01 08:30", "Negative on 2024-05-02"),
        ("SARS-CoV-2 RNA by real-time PCR: detected", "SARS-CoV-2 RNA by real-time PCR: not detected"),
        ("Positive." + " See the report." * 9, "Negative." + " See the report." * 9),
        ("Normal <3 s", "Abnormal >3 s"),
    ],
)
def test_different_results_give_different_features(tmp_path, cells):
    directory = import_results(tmp_path, cells)
    first, second = load_features(directory, derive_features(directory))
    assert (first != second).any()


@pytest.mark.parametrize(
    ("cells", "mapping", "expected"),
    [
        (["F", "m"], "", [(0, "X", None), (1, "X", None), (0, "X//F", None), (1, "X//M", None)]),
        (["positive", "250"], "", [(0, "X", None), (1, "X", 250), (0, "X//POSITIVE", None)]),
        (
            ["A-20240001", "a note that is longer than any category " * 4],
            "",
            [(0, "X", None), (1, "X", None)],
        ),
        (["a" * 128, "a" * 129], "", [(0, "X", None), (1, "X", None), (0, "X//" + "A" * 128, None)]),
        (["yes", "no", "None"], "", [(0, "X", 1), (1, "X", 0), (2, "X", None), (2, "X//NONE", None)]),
        (["97.5 F", "104F", "99 deg F"], "", [(0, "X", 97.5), (1, "X", 104), (2, "X", 99)]),
        (["4C", "12F"], "X,\nX//4C,BED", [(0, "BED", None)]),
        (["16/10"], "X,BP,7.5", [(0, "BP", 120), (0, "BP//SECOND_VALUE", 75)]),
        (["120/80"], "X,SBP\nX//SECOND_VALUE,DBP", [(0, "SBP", 120), (0, "DBP", 80)]),
        (["female", "male"], "X,\nX//female,SEX//F", [(0, "SEX//F", None)]),
    ],
)
def test_text_gives_codes_that_can_be_mapped(tmp_path, cells, mapping, expected):
    assert read_results(import_results(tmp_path, cells, mapping)) == expected


def write_texts(directory, texts, mapping=""):
    """Write a MEDS directory as another tool would, with `texts` only in `text_value`."""
    events = create_events([(subject, subtract_hours(2), "X", None) for subject in range(len(texts))])
    labels = create_labels([(subject, NOW, False) for subject in range(len(texts))])
    write_meds(
        directory, events.with_columns(text_value=pl.Series(texts, dtype=pl.String)), {"death": labels}
    )
    (directory / "metadata").mkdir()
    (directory / "metadata/code_mapping.csv").write_text("local_code,code,factor,verified\n" + mapping)
    return directory


@pytest.mark.parametrize("texts", [("Yes", "no "), ("POSITIVE", "NEGATIVE"), ("present", "none")])
def test_a_new_schema_reads_stored_words_as_numbers(tmp_path, texts):
    directory = write_texts(tmp_path / "parquet", texts)
    features = derive_features(directory)
    assert features == (
        FeatureSpec(
            code="X", mean=0.5, std=0.5, unit="yes/no", kind="flag", is_static=False, minimum=0, maximum=1
        ),
    )
    imported = load_features(import_results(tmp_path, texts), features)
    assert load_features(directory, features)[:, 0, 0].tolist() == imported[:, 0, 0].tolist() == [1, -1]


@pytest.mark.parametrize("spec", [FeatureSpec(code="X"), FeatureSpec(code="X", mean=0.4, std=0.5)])
def test_another_schema_needs_a_mapping_line_for_stored_words(tmp_path, spec):
    def load_texts(name, texts, mapping=""):
        return load_features(write_texts(tmp_path / name, texts, mapping), [spec])

    with pytest.raises(DataMismatchError, match=r"'no' only in text_value.* factor 1 .* verified"):
        load_texts("refused", ["yes", "no"])
    imported = load_features(import_results(tmp_path, ["yes", "no"]), [spec])
    assert (load_texts("numbers", ["yes", "no"], "X,X,1,") == imported).all()
    assert (load_texts("events", ["yes", "no"], "X,X,,yes") == load_texts("without_text", [None, None])).all()


def test_stored_words_of_a_quantity_stay_categories(tmp_path):
    features = [FeatureSpec(code="X", mean=30, std=20), FeatureSpec(code="X//NEG")]
    channels = load_features(write_texts(tmp_path, ["NEG"]), features)[0]
    assert channels[0, 0] == 0 and channels[1, LOG_COUNT] > 0


def test_a_text_value_column_completes_the_numbers(tmp_path):
    path = tmp_path / "events.csv"
    path.write_text("subject_id,time,code,numeric_value,text_value\n1,,X,,yes\n2,,X,,no\n3,,K,4,high")
    import_csv([path], tmp_path / "meds")
    assert read_results(tmp_path / "meds") == [(1, "X", 1), (2, "X", 0), (3, "K", 4)]


def test_text_results_under_another_column_name_are_refused(tmp_path):
    path = tmp_path / "events.csv"
    path.write_text("subject_id,time,code,ward,Test Result\n1,,X,east,\n2,,X,west,positive")
    with pytest.raises(DataError, match=r"line 3 .* --rename 'Test Result=numeric_value'"):
        import_csv([path], tmp_path / "meds")


@pytest.mark.parametrize("letter", "TN")
def test_one_patient_does_not_make_the_sex_a_number(tmp_path, letter):
    results = read_results(import_results(tmp_path, ["F", "M", letter]))
    assert [row[1:] for row in results] == [("X", None)] * 3 + [
        (f"X//{name}", None) for name in f"FM{letter}"
    ]


@pytest.mark.parametrize("cells", ["YND", "YNM", "TFTM"])
def test_one_other_letter_leaves_yes_and_no_as_numbers(tmp_path, cells):
    assert read_results(import_results(tmp_path, cells))[:2] == [(0, "X", 1), (1, "X", 0)]


@pytest.mark.parametrize(("code", "zero_count"), [("SCREEN", 290), ("Patient_Sex", 0)])
def test_a_rare_flag_keeps_its_numbers_beside_the_letter_for_missing(tmp_path, code, zero_count):
    rows = (f"{index},,{code},{letter}" for index, letter in enumerate("T" * 10 + "M" * 12 + "F" * 290))
    (path := tmp_path / "events.csv").write_text("\n".join(["subject_id,time,code,numeric_value", *rows]))
    import_csv([path], tmp_path / "meds")
    assert sum(value == 0 for _, _, value in read_results(tmp_path / "meds")) == zero_count


def test_a_flag_is_zero_although_no_result_is_true(tmp_path):
    features = [FeatureSpec(code="X", mean=0.5, std=0.5)]
    assert load_features(import_results(tmp_path, ["F", "F"]), features)[0, 0, 0] == -1


@pytest.mark.parametrize(("negative", "positive"), [("f", "t"), ("none", "present")])
def test_a_negative_flag_is_no_occurrence_before_or_after_the_first_positive(tmp_path, negative, positive):
    directory, features = import_results(tmp_path, [negative] * 2), [FeatureSpec(code="X")]
    assert not load_features(directory, features).any()
    (path := tmp_path / "events.csv").write_text(
        f"subject_id,time,code,numeric_value\n1,2024-06-01 07:00,X,{positive}"
    )
    import_csv([path], directory, options=ImportOptions(is_append=True))
    assert (load_features(directory, features)[:, 0, LOG_COUNT] > 0).tolist() == [False, True]


@pytest.mark.parametrize("spec", [FeatureSpec(code="X"), FeatureSpec(code="X", mean=0.5, std=0.5)])
@pytest.mark.parametrize("cell", ["f", "none"])
def test_verified_values_do_not_change_an_imported_flag(tmp_path, spec, cell):
    directory = import_results(tmp_path, [cell] * 2)
    expected = load_features(directory, [spec])
    (directory / "metadata/code_mapping.csv").write_text("local_code,code,verified\nX,X,yes\n")
    assert (load_features(directory, [spec]) == expected).all()


@pytest.mark.parametrize(("unit", "factor"), [("yes/no", ""), ("", "1")])
def test_verified_values_do_not_change_a_declared_flag(tmp_path, unit, factor):
    spec = FeatureSpec(code="X", mean=0.5, std=0.5, **({"unit": unit} if unit else {}))
    assert load_features(write_texts(tmp_path, ["f"], f"X,X,{factor},yes"), [spec])[0, 0, 0] == -1


def test_verified_words_that_release_0_2_0_imported_stay_events(tmp_path):
    directory = write_texts(tmp_path, ["t", "f"], "X,X,,yes")
    (directory / "metadata/dataset.json").write_text('{"etl_name": "mtfed"}')
    assert load_features(directory, [FeatureSpec(code="X")])[:, 0, LOG_COUNT].all()


@pytest.mark.parametrize(("cell", "codes"), [("None", ["X"]), ("F", ["X", "X//F"]), ("F", ["GENDER"])])
def test_a_missing_value_or_a_category_is_an_occurrence(tmp_path, cell, codes):
    directory = import_results(tmp_path, [cell] * 2, f"X,{codes[0]}")
    assert load_features(directory, [FeatureSpec(code=code) for code in codes])[:, :, LOG_COUNT].all()


def append_result(tmp_path, cell):
    (path := tmp_path / "events.csv").write_text(
        f"subject_id,time,code,numeric_value\n9,2024-06-01 07:00,X,{cell}\n"
    )
    import_csv([path], tmp_path / "meds", options=ImportOptions(is_append=True))


def test_stored_words_are_no_quantities_after_the_first_measurement(tmp_path):
    directory = import_results(tmp_path, ["positive", "negative"])
    append_result(tmp_path, "0.25")
    expected = [
        (0, "X", None),
        (1, "X", None),
        (9, "X", 0.25),
        (0, "X//POSITIVE", None),
        (1, "X//NEGATIVE", None),
    ]
    assert read_results(directory) == expected
    assert not load_features(directory, [FeatureSpec(code="X", mean=0.2, std=0.3, kind="measurement")])[
        :, 0, 0
    ].any()


@pytest.mark.parametrize(
    ("spec", "mapping"),
    [
        (FeatureSpec(code="X", mean=30, std=20), ""),
        (FeatureSpec(code="X", mean=30, std=20), "X,X,18"),
        (FeatureSpec(code="X", mean=0.3, std=1.2, unit="ng/mL"), ""),
    ],
)
def test_imported_words_are_no_values_of_the_schemas_quantity(tmp_path, spec, mapping):
    directory = import_results(tmp_path, ["positive", "negative"], mapping)
    features = load_features(directory, [spec, FeatureSpec(code="X//POSITIVE")])
    assert not features[:, 0, 0].any() and (features[:, 1, LOG_COUNT] > 0).tolist() == [True, False]


def test_stored_words_of_a_flag_stay_numbers_after_a_number_for_unknown(tmp_path):
    directory = import_results(tmp_path, ["yes", "no"])
    append_result(tmp_path, "9")
    assert load_features(directory, [FeatureSpec(code="X", mean=0.5, std=0.5)])[:, 0, 0].tolist() == [1, -1]


@pytest.mark.parametrize(
    "scaling", [{}, {"mean": 0.3, "std": 0.46}, {"mean": 0.3, "std": 0.46, "unit": "yes/no"}]
)
def test_a_number_for_unknown_leaves_the_words_of_a_flag_as_numbers(tmp_path, scaling):
    features = [FeatureSpec(code="X", **scaling)]
    (clean_path := tmp_path / "clean").mkdir()
    expected = load_features(import_results(clean_path, ["yes", "no", "no"]), features)
    assert (load_features(import_results(tmp_path, ["yes", "no", "9"]), features)[:2] == expected[:2]).all()


def test_nan_beside_a_word_is_no_number(tmp_path):
    path = write_texts(tmp_path, ["yes", "no"], "X,X,1,") / "data/0.parquet"
    pl.read_parquet(path).with_columns(numeric_value=float("nan")).write_parquet(path)
    assert load_features(tmp_path, [FeatureSpec(code="X", mean=0.5, std=0.5)])[:, 0, 0].tolist() == [1, -1]


@pytest.mark.parametrize(
    ("text", "schema_text"),
    [("I5023", "I50.23"), ("H40.1131", "H401131"), ("V5861", "V58.61"), ("5A1945Z", "5A1945Z")],
)
def test_a_diagnosis_with_four_digits_is_no_identifier(tmp_path, text, schema_text):
    directory = import_results(tmp_path, [text, "I10"], "X,DIAGNOSIS")
    codes = [f"DIAGNOSIS//{schema_text}", "DIAGNOSIS//I10", "DIAGNOSIS"]
    features = load_features(directory, [FeatureSpec(code=code) for code in codes])
    assert (features[:, :2, LOG_COUNT] > 0).tolist() == [[True, False], [False, True]]


@pytest.mark.parametrize(
    ("scaling", "pair_count"), [({"mean": 0.3, "std": 0.46}, 1), ({"mean": 0, "std": 1}, 20), ({}, 20)]
)
def test_an_entry_error_leaves_the_words_of_a_flag_as_numbers(tmp_path, scaling, pair_count):
    directory, features = (
        import_results(tmp_path, ["yes", "no"] * pair_count),
        [FeatureSpec(code="X", **scaling)],
    )
    expected = load_features(directory, features)[:2]
    append_result(tmp_path, "37.2")
    (joint_path := tmp_path / "joint").mkdir()
    for path in (directory, import_results(joint_path, [*["yes", "no"] * pair_count, "37.2"])):
        assert (load_features(path, features)[:2] == expected).all()


@pytest.mark.parametrize(("mapping", "code"), [("", "X//POSITIVE"), ("X//positive,SEPSIS", "SEPSIS")])
def test_a_word_with_a_number_also_gives_the_code_of_the_schema(tmp_path, mapping, code):
    directory = import_results(tmp_path, ["positive", "negative"], mapping)
    features = load_features(directory, [FeatureSpec(code=code), FeatureSpec(code="X", mean=0.5, std=0.5)])
    assert (features[:, 0, LOG_COUNT] > 0).tolist() == [True, False]
    assert features[:, 1, 0].tolist() == [1, -1]


@pytest.mark.parametrize(("mapping", "mean"), [("", 95), ("X,X,0.011312", 1.07)])
def test_a_bound_is_no_sentinel(tmp_path, mapping, mean):
    directory = import_results(tmp_path, [">999", "999"], mapping)
    with warnings.catch_warnings(action="ignore"):
        features = load_features(directory, [FeatureSpec(code="X", mean=mean, std=0.4 * mean)])
    assert features[:, 0, 0].tolist() == [5, 0]


@pytest.mark.parametrize("number", [0, 1])
def test_an_append_keeps_another_tools_number_beside_a_word(tmp_path, number):
    path = write_texts(tmp_path / "meds", ["None", "Mild", "Severe"]) / "data/0.parquet"
    pl.read_parquet(path).with_columns(
        numeric_value=pl.Series([number, 2.0, 4.0], dtype=pl.Float32)
    ).write_parquet(path)
    append_result(tmp_path, "3")
    assert load_features(tmp_path / "meds", [FeatureSpec(code="X", mean=3, std=1)])[0, 0, 0] == number - 3


@pytest.mark.parametrize(("factor", "offset", "mean"), [(3, 1, 3.2), (-1, 1, 0.3), (100, 0, 30)])
def test_a_mapping_line_converts_the_numbers_of_words(tmp_path, factor, offset, mean):
    directory = import_results(tmp_path, ["no", "yes"])
    (directory / "metadata/code_mapping.csv").write_text(
        f"local_code,code,factor,offset\nX,Y,{factor},{offset}"
    )
    values = load_features(directory, [FeatureSpec(code="Y", mean=mean, std=mean)])[:, 0, 0] * mean + mean
    assert values == pytest.approx([offset, factor + offset], abs=1e-4)


def test_a_marker_for_missing_is_no_bound(tmp_path):
    path = write_texts(tmp_path, ["<NA>"]) / "data/0.parquet"
    pl.read_parquet(path).with_columns(numeric_value=-1.0).write_parquet(path)
    assert load_features(tmp_path, [FeatureSpec(code="X", mean=3, std=1)])[0, 0, 0] == 0


@pytest.mark.parametrize("text", ["4280", "428.0", "25000"])
def test_an_imported_diagnosis_of_only_digits_gives_the_code_of_the_schema(tmp_path, text):
    rows = f"1,2024-06-01 06:10,DIAGNOSIS,,{text}\n1,2024-06-01 06:10,NA,,140\n"
    (path := tmp_path / "events.csv").write_text("subject_id,time,code,numeric_value,text_value\n" + rows)
    import_csv([path], tmp_path / "meds")
    write_parquet(tmp_path / "meds/labels/death/0.parquet", create_labels([(1, NOW, True)]))
    features = [FeatureSpec(code=f"DIAGNOSIS//{text}"), FeatureSpec(code="NA", mean=135, std=5)]
    channels = load_features(tmp_path / "meds", features)[0]
    assert channels[0, LOG_COUNT] > 0 and channels[1, 0] == 1


def append_rows(directory, rows):
    (path := directory / "events.csv").write_text(
        "\n".join(["subject_id,time,code,numeric_value,text_value", *rows, ""]), encoding="utf-8"
    )
    import_csv([path], directory / "meds", options=ImportOptions(is_append=True))
    return directory / "meds"


@pytest.mark.parametrize(
    ("code", "cells"),
    [("DIAGNOSIS", ",4280"), ("ICD9_CODE", ",428.0"), ("diag_1", "038.9,"), ("手术编码", ",96.04")],
)
def test_a_derived_schema_has_an_imported_diagnosis_of_only_digits(tmp_path, code, cells):
    rows = [f"{s},2024-06-01 06:10,{code},{cells if s % 2 else ',4019'}" for s in range(48)]
    directory = append_rows(tmp_path, rows)
    spec = FeatureSpec(code=f"{code}//{cells.strip(',')}")
    assert {(item.code, item.mean) for item in derive_features(directory)} == {
        (name, None) for name in (code, spec.code, f"{code}//4019")
    }
    write_parquet(directory / "labels/death/0.parquet", create_labels([(0, NOW, False), (1, NOW, True)]))
    assert load_features(directory, [spec, FeatureSpec(code=code)])[:, 0].any(axis=1).tolist() == [
        False,
        True,
    ]


@pytest.mark.parametrize(
    "code", ["SODIUM", "DAYS_SINCE_DIAGNOSIS", "ICD_IMPEDANCE", "PROCEDURE", "CPT//99213", "ICD9//96.04"]
)
def test_a_derived_schema_has_a_measurement_in_the_form_of_a_diagnosis(tmp_path, code):
    directory = append_rows(tmp_path, [f"{s},2024-06-01 06:10,{code},,140" for s in range(48)])
    assert [(spec.code, spec.mean) for spec in derive_features(directory)] == [(code, 140)]


def test_a_stored_schema_keeps_a_diagnosis_as_a_measurement(tmp_path):
    directory = import_results(tmp_path, ["428.0"], "X,DIAGNOSIS")
    assert load_features(directory, [FeatureSpec(code="DIAGNOSIS", mean=328, std=100)])[0, 0, 0] == 1


@pytest.mark.parametrize(("mean", "std", "expected"), [(40, 18, 0), (0.5, 0.5, 1)])
def test_a_word_that_is_appended_to_another_tools_directory_is_no_quantity(tmp_path, mean, std, expected):
    write_meds(
        tmp_path / "meds", create_events([(1, NOW, "Y", 0)]).with_columns(text_value=pl.lit("negative"))
    )
    append_rows(tmp_path, ["1,2024-06-01 06:10,X,positive,"])
    directory = append_rows(tmp_path, ["2,2024-06-01 06:10,X,37,", "2,2024-06-01 06:10,Z,no,"])
    features = [FeatureSpec(code="X", mean=mean, std=std), FeatureSpec(code="Y", mean=20, std=20)]
    assert load_features(directory, features)[0, :, 0].tolist() == [expected, -1]


@pytest.mark.parametrize(("mapping", "code"), [("X,problem", "PROBLEM//428.0"), ("X,DX\nX//428.0,HF", "HF")])
def test_a_diagnosis_of_only_digits_follows_spellings_and_the_mapping(tmp_path, mapping, code):
    directory = append_rows(tmp_path, ["1,2024-06-01 06:10,X,,428.0", "1,2024-06-01 06:10,Y,,"])
    (directory / "metadata/code_mapping.csv").write_text(f"local_code,code\n{mapping}\n")
    write_parquet(directory / "labels/death/0.parquet", create_labels([(1, NOW, True)]))
    features = [FeatureSpec(code=name) for name in (code, "PROBLEM", "DX", "Y")]
    assert load_features(directory, features)[0, 0].any()


def test_a_diagnosis_may_be_formatted_as_a_local_number(tmp_path):
    directory = import_results(tmp_path, ['"401,9"', "\uff14\uff10\uff11.\uff19"], "X,DX")
    assert [code for _, code, _ in read_results(directory)].count("DX//401.9") == 2


@pytest.mark.parametrize("scaling", [{}, {"mean": 0.3, "std": 0.46}])
def test_a_flag_keeps_its_numbers_after_the_correction_of_its_only_quantity(tmp_path, scaling):
    directory, features = import_results(tmp_path, ["yes", "no", "9"]), [FeatureSpec(code="X", **scaling)]
    expected = load_features(directory, features)[[0, 1, 1]]
    append_rows(tmp_path, ["2,2024-06-01 06:00,X,no,"])
    assert (load_features(directory, features) == expected).all()


def test_a_code_without_its_leading_zeros_is_no_measurement(tmp_path):
    directory = import_results(tmp_path, ["65", "871", "291", "8.45"] * 12, "X,DRG")
    features = derive_features(directory)
    assert [spec.mean for spec in features] == [None] * 5
    assert load_features(directory, features).any(axis=2).sum(axis=1).tolist() == [2] * 48


def test_a_count_of_diagnoses_is_a_measurement(tmp_path):
    features = derive_features(import_results(tmp_path, ["3", "11"] * 12, "X,DIAGNOSES"))
    assert [(spec.code, spec.mean) for spec in features] == [("DIAGNOSES", 7)]


@pytest.mark.parametrize(("code", "cells"), [("gender_male", "tf"), ("GENDER", "YN")])
def test_a_flag_may_be_named_like_a_sex(tmp_path, code, cells):
    directory = import_results(tmp_path, cells, f"X,{code}")
    assert load_features(directory, [FeatureSpec(code=code, mean=0.5, std=0.5)])[:, 0, 0].tolist() == [1, -1]
