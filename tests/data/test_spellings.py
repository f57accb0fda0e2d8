"""Spellings that match one feature are one code in a summary and in a schema."""

import pytest

from mtfed.data.cohort import CohortReader
from mtfed.data.derivation import combine_summaries, derive_features
from mtfed.data.rules.codes import CodeMatcher
from mtfed.data.schema import read_features, read_new_features
from mtfed.data.summary import summarize_site
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError
from tests.data.samples import NOW, write_meds

SPELLINGS = [("LAB//SODIUM", "ICD10//E119", "MEDS_DEATH"), ("lab:sodium", "ICD10:E11.9", "meds_death")]


def create_site_events(index):
    subjects, value = range(100 * index, 100 * index + 40 - 10 * index), 138 + 2 * index
    return [
        (subject, NOW, code, value + subject % 5 if "sodium" in code.lower() else None)
        for subject in subjects
        for code in SPELLINGS[index]
    ]


def test_the_spellings_of_two_sites_give_one_code(tmp_path):
    summaries = {
        name: summarize_site(write_meds(tmp_path / name, create_site_events(int(name)))) for name in "01"
    }
    features = combine_summaries(summaries, report_warning=pytest.fail)
    assert [spec.code for spec in features] == ["ICD10//E119", "LAB//SODIUM"]
    assert features[1].mean == pytest.approx(140.86, abs=0.01)


def test_the_spellings_of_one_site_give_one_code(tmp_path):
    write_meds(tmp_path, create_site_events(0) + create_site_events(1))
    counts = {code: entry.subject_count for code, entry in summarize_site(tmp_path).codes.items()}
    assert counts == {"ICD10//E119": 70, "LAB//SODIUM": 70}
    assert [spec.code for spec in derive_features(tmp_path)] == list(counts)


def test_only_a_stored_schema_may_have_two_spellings(tmp_path):
    (path := tmp_path / "features.csv").write_text("code,mean,std\nLAB//K,4,1\nlab:k,4,1\n")
    with pytest.raises(DataError, match="'LAB//K' and 'lab:k' match the same events"):
        read_new_features(path)
    assert read_new_features(path, read_features(path)) == read_features(path)


@pytest.mark.parametrize(
    ("code", "schema_code", "is_match"),
    [
        ("ICD9//96.04", "ICD9//960.4", False),
        ("ICD9CM/40.19", "ICD9CM/4019", False),
        ("ICD9CM/401.9", "ICD9CM/4019", True),
        ("ICD9//V58.61", "ICD9//V5861", True),
        ("ICD9//E878.1", "ICD9//E8781", True),
        ("ICD11//5A11.0", "ICD11//5A110", True),
        ("icd9:96.04", "ICD9//96.04", True),
        ("PROCEDURE//ICD//9//96.04", "PROCEDURE//ICD//9//9604", True),
        ("ICD9Proc/96.04", "ICD9Proc/9604", True),
    ],
)
def test_a_procedure_does_not_match_the_diagnosis_with_its_digits(code, schema_code, is_match):
    assert (CodeMatcher([FeatureSpec(code=schema_code)]).find_index(code) == 0) == is_match


def test_a_procedure_and_a_diagnosis_give_two_codes(tmp_path):
    codes = ["ICD9//96.04", "ICD9//960.4"]
    write_meds(tmp_path, [(subject, NOW, codes[subject % 2], None) for subject in range(60)])
    assert sorted(spec.code for spec in derive_features(tmp_path)) == codes


@pytest.mark.parametrize(
    ("lines", "code", "expected"),
    [
        ("LAB//HB,LAB//HB,2", "LAB/HB", [("LAB//HB", 14)]),
        ("ICD10//A41.9,,", "ICD10//A419", []),
        ("LAB//HB,LAB//HB,2\nLAB/HB,LAB//HB,3", "LAB/HB", [("LAB//HB", 21)]),
        ("lab:hb,LAB//HB,2", "LAB//HB", [("LAB//HB", 7)]),
    ],
)
def test_a_mapping_line_covers_the_other_spellings_except_its_target(tmp_path, lines, code, expected):
    (write_meds(tmp_path, [(1, NOW, code, 7)]) / "metadata").mkdir()
    (tmp_path / "metadata/code_mapping.csv").write_text("local_code,code,factor\n" + lines)
    assert CohortReader(tmp_path).read_events().select("code", "numeric_value").rows() == expected
