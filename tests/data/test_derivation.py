"""Shareable summaries, and the selection of codes for the schema."""

import numpy as np
import pytest
from typer.testing import CliRunner

from mtfed.cli.data import app
from mtfed.data.derivation import combine_summaries, derive_features
from mtfed.data.schema import read_features
from mtfed.data.summary import CodeSummary, SiteSummary, summarize_site
from mtfed.protocol.errors import DataError
from tests.data.samples import NOW, subtract_hours, write_meds


def generate_events(subject_count, *, seed=0, factor=1):
    values = factor * np.random.default_rng(seed).normal(140, 30, subject_count)
    return [(subject, NOW, "GLUCOSE", value) for subject, value in enumerate(values)]


def test_summary_has_no_small_cell_and_no_value_of_one_subject(tmp_path):
    def summarize_variant(outlier, rare_count):
        events = generate_events(52) + [
            (0, subtract_hours(hours), "GLUCOSE", outlier) for hours in range(300)
        ]
        events += [(subject, NOW, "IS_POSITIVE", subject < rare_count) for subject in range(52)]
        events += [(subject, NOW, "RARE", None) for subject in range(rare_count)]
        return summarize_site(write_meds(tmp_path, events))

    summary = summarize_variant(400, 1)
    assert summary == summarize_variant(900, 10)
    assert {code: entry.subject_count for code, entry in summary.codes.items()} == {
        "GLUCOSE": 50,
        "IS_POSITIVE": 50,
    }
    assert summary.codes["GLUCOSE"].values.mean == pytest.approx(140, abs=10)


def test_schema_from_summaries_matches_the_pooled_records(tmp_path):
    paths, values = [], []
    for seed, subject_count in enumerate((40, 300, 1000)):
        events = generate_events(subject_count, seed=seed, factor=1 + seed / 10)
        values += [event[3] for event in events]
        events += [(subject, NOW, f"DRUG//{seed}", None) for subject in range(25)]
        paths.append(str(tmp_path / f"{seed}.json"))
        arguments = ["summarize", str(write_meds(tmp_path / str(seed), events)), "--output", paths[-1]]
        assert CliRunner().invoke(app, arguments).exit_code == 0
    assert (
        CliRunner().invoke(app, ["schema", *paths, "--output", str(tmp_path / "features.csv")]).exit_code == 0
    )
    *drugs, glucose = read_features(tmp_path / "features.csv")
    assert [spec.code for spec in drugs] == ["DRUG//0", "DRUG//1", "DRUG//2"]
    assert (glucose.mean, glucose.std) == pytest.approx((np.mean(values), np.std(values)), rel=0.04)


def test_site_with_another_unit_is_named_and_left_out(tmp_path):
    summaries = {
        name: summarize_site(write_meds(tmp_path, generate_events(80, factor=factor)))
        for name, factor in (("a", 1), ("b", 1), ("molar", 1 / 18))
    }
    warnings = []
    (glucose,) = combine_summaries(summaries, report_warning=warnings.append)
    assert glucose.mean == summaries["a"].codes["GLUCOSE"].values.mean
    assert "leaves out molar" in warnings[0]
    del summaries["b"]
    with pytest.raises(DataError, match=r"'GLUCOSE' has mean .* in molar"):
        combine_summaries(summaries, report_warning=warnings.append)


def test_default_selection_includes_diagnoses_and_drugs(tmp_path):
    events = [(subject, NOW, f"LAB//{index}", subject) for subject in range(20) for index in range(400)]
    events += [
        (subject, NOW, code, value)
        for subject in range(3)
        for code, value in (("ICD10:I10", None), ("DRUG//HEPARIN", 5))
    ]
    codes = {
        spec.code for spec in derive_features(write_meds(tmp_path, [*events, (1, NOW, "ICD10:A00", None)]))
    }
    assert {code for code in codes if not code.startswith("LAB")} == {"ICD10:I10", "DRUG//HEPARIN"}
    assert len(codes) == 256


def test_a_code_that_is_too_rare_for_a_scaling_at_every_site_is_named():
    codes = {
        name: CodeSummary(subject_count=count, values=None) for name, count in (("CHOL", 10), ("VENT", 20))
    }
    messages = []
    summaries = dict.fromkeys("ab", SiteSummary(subject_count=130, codes=codes))
    combine_summaries(summaries, report_warning=messages.append)
    assert [("CHOL" in message, "VENT" in message) for message in messages] == [(True, False)]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a summary hides the values of few subjects")
def test_a_measurement_of_15_subjects_at_each_site_has_a_mean(tmp_path):
    summary = summarize_site(write_meds(tmp_path, [(s, NOW, "CHOL", 150 + s) for s in range(15)]))
    assert combine_summaries(dict.fromkeys("abc", summary), report_warning=print)[0].mean is not None
