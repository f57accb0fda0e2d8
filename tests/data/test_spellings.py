"""Spellings that match one feature are one code in a summary and in a schema."""

import pytest

from mtfed.data.derivation import combine_summaries, derive_features
from mtfed.data.schema import read_features, read_new_features
from mtfed.data.summary import summarize_site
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
