"""Results that are written as text."""

import pytest

from mtfed.data.derivation import derive_features
from mtfed.data.features import LOG_COUNT
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions, LabelSource
from mtfed.data.meds import MedsReader
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError
from tests.data.samples import load_features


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
    return MedsReader(directory).read_events().select("subject_id", "code", "numeric_value").rows()


@pytest.mark.parametrize(
    "cells", [("yes", "no"), ("Y", "N"), ("t", "f"), ("是", "否"), ("Positive", "NEG"), ("1", "0")]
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
        ("F", "M"),
        ("1+", "3+"),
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
        (["A-20240001", "a note that is longer than any category"], "", [(0, "X", None), (1, "X", None)]),
        (["16/10"], "X,BP,7.5", [(0, "BP", 120), (0, "BP//SECOND_VALUE", 75)]),
        (["120/80"], "X,SBP\nX//SECOND_VALUE,DBP", [(0, "SBP", 120), (0, "DBP", 80)]),
        (["female", "male"], "X,\nX//female,SEX//F", [(0, "SEX//F", None)]),
    ],
)
def test_text_gives_codes_that_can_be_mapped(tmp_path, cells, mapping, expected):
    assert read_results(import_results(tmp_path, cells, mapping)) == expected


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
