"""Stated units decide before ranges, in the events, the summaries and the labels."""

import numpy as np
import polars as pl
import pytest
from msgspec import UNSET

from mtfed.data.dataset import load_dataset, load_site_dataset
from mtfed.data.derivation import combine_summaries, derive_features
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions, LabelSource
from mtfed.data.labels.scale import compute_label_limit, find_misscaled_tasks
from mtfed.data.meds.directory import LABEL_UNIT_FILE, read_label_unit
from mtfed.data.rules.unit_names import normalize_unit
from mtfed.data.schema import read_features, write_features
from mtfed.data.summary import CodeSummary, SiteSummary, ValueSummary, read_summary, summarize_site
from mtfed.protocol.base import encode
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError, DataMismatchError, DataWarning
from mtfed.protocol.learning import TaskSettings
from tests.data.samples import NOW, create_events, create_labels, write_meds
from tests.data.test_inspection import load_site, write_site

EQUAL_UNITS = [
    ["g/dL", "gm/dL", "G/DL", "grams per deciliter", "g%", "g/100 mL"],
    ["g/L", "mg/mL"],
    ["mg/dL", "mg%"],
    ["ng/mL", "µg/L", "mcg/L", "ug/l"],
    ["mmol/L", "mMol/l", "millimoles/litre"],
    ["mEq/L", "meq/l"],
    ["umol/L", "μmol/L"],
    ["U/L", "IU/L", "[IU]/L", "units/L"],
    ["uIU/mL", "mIU/L"],
    ["K/uL", "10^9/L", "x10E9/L", "10⁹/L", "10*3/uL", "10^3/mm3"],
    ["/uL", "cells/mm3", "#/uL"],
    ["m/uL", "10^12/L"],
    ["sec", "seconds", "s"],
    ["msec", "ms"],
    ["min", "minutes"],
    ["h", "hours", "hrs"],
    ["days", "d"],
    ["years", "yr", "岁"],
    ["bpm", "/min", "beats/min", "{breaths}/min", "次/分"],
    ["mmHg", "mm Hg", "mm[Hg]"],
    ["°C", "℃", "deg C", "Cel"],
    ["°F", "[degF]"],
    ["mL/hour", "ml/hr", "cc/h"],
    ["mcg/kg/min"],
    ["mcg/kg/hour"],
    ["kg", "kilograms"],
    ["%", "percent"],
    ["kg/m2", "kg/m^2", "kg/m²"],
    ["L/min", "LPM"],
    ["log10 copies/mL", "log10 cop/mL"],
    ["fL", "µm³"],
    ["mOsm/kg", "mOsm/Kg H2O"],
    ["", None, " ", "UNK", "N/A"],
]


def test_spellings_are_equal_only_for_equal_units():
    keys = [set(map(normalize_unit, units)) for units in EQUAL_UNITS]
    assert [units for units, key in zip(EQUAL_UNITS, keys, strict=True) if len(key) > 1] == []
    assert len(set.union(*keys)) == len(EQUAL_UNITS)


def test_import_accepts_synonyms_and_names_every_conflict(tmp_path):
    path = tmp_path / "events.csv"
    text = "subject_id,time,code,numeric_value,unit\n1,,A,4,g/dL\n2,,A,4,gm/dL\n1,,B,9,sec\n2,,B,9,seconds\n"
    path.write_text(text + "3,,A,40,g/L\n3,,B,1,min")
    with pytest.raises(DataError, match=r"'A' .* 'g/L' .*line 6.* 'B' .* 'min' .*line 7"):
        import_csv([path], tmp_path / "meds")
    path.write_text(text)
    assert import_csv([path], tmp_path / "meds").files[0].imported_row_count == 4


def test_import_records_the_unit_of_the_labels(tmp_path):
    def import_labels(*units):
        rows = (f"1,2024-03-01 0{index}:00,2.5,{unit}\n" for index, unit in enumerate(units))
        (tmp_path / "stay.csv").write_text("subject_id,prediction_time,label,Unit\n" + "".join(rows))
        labels, options = [LabelSource(path=tmp_path / "stay.csv")], ImportOptions(is_append=True)
        import_csv([tmp_path / "events.csv"], tmp_path / "meds", labels=labels, options=options)
        return read_label_unit(tmp_path / "meds", "stay")

    (tmp_path / "events.csv").write_text("subject_id,time,code\n1,,A")
    assert import_labels("ICU", "A") == ""
    assert import_labels("days", "", "day") == "day"
    with pytest.raises(DataError, match=r"'hours' .*line 2.* and 'day' \(stored already"):
        import_labels("hours")


def draw_values(mean, std, count=100):
    variance = np.log1p((std / mean) ** 2)
    return np.random.default_rng(0).lognormal(np.log(mean) - variance / 2, np.sqrt(variance), count)


def write_results(directory, code, values, unit=None, mapping=None):
    events = create_events([(subject, NOW, code, value) for subject, value in enumerate(values)])
    return write_site(directory, events.with_columns(unit=pl.lit(unit, pl.String)), mapping, len(values))


HEMOGLOBIN = FeatureSpec(code="HEMOGLOBIN", mean=11.5, std=2, unit="g/dL")
CREATININE = FeatureSpec(code="CREATININE", mean=1.35, std=0.75, unit="mg/dL")
UREA = FeatureSpec(code="UREA", mean=24, std=19)
TROPONIN = FeatureSpec(code="TROPONIN", mean=7, std=16)
LOW_TROPONINS = [0.01] * 12 + [0.02, 0.02, 0.03, 0.03, 0.04, 0.07, 0.1, 0.49]
VALID_SITES = {
    "dialysis": (CREATININE, draw_values(8, 2.5), "mg/dl"),
    "neonates": (FeatureSpec(code="WEIGHT", mean=80, std=20, unit="kg"), draw_values(2.5, 0.8), "kg"),
    "sodium": (FeatureSpec(code="NA", mean=139, std=4, unit="mmol/L"), draw_values(139, 4), "mEq/L"),
    "maternity": (FeatureSpec(code="A", mean=66, std=15), draw_values(28, 6), "years"),
    "children": (FeatureSpec(code="CREATININE", mean=1.35, std=0.75), draw_values(0.4, 0.2), "mg/dL"),
    "young": (FeatureSpec(code="Age", mean=62, std=16), draw_values(24, 5), None),
    "geriatric": (FeatureSpec(code="AGE", mean=45, std=12), draw_values(88, 4), None),
    "adults": (FeatureSpec(code="A", mean=6, std=4), draw_values(62, 16), "years"),
    "neonatal_pulse": (FeatureSpec(code="HR", mean=84, std=17), draw_values(150, 15), "bpm"),
    "pediatric_breathing": (FeatureSpec(code="RespRate", mean=18, std=4), draw_values(28, 6), None),
    "anaemia": (HEMOGLOBIN, draw_values(7, 0.3), None),
    "normal_albumin": (FeatureSpec(code="ALBUMIN", mean=3, std=0.68), draw_values(4.5, 0.42), None),
    "few_low_calciums": (FeatureSpec(code="CALCIUM", mean=8.3, std=0.8), [4.2, 4.5, 4.8, 5, 5.3, 5.6], None),
    "normal_urea": (UREA, draw_values(10, 4), None),
    "low_troponin": (TROPONIN, LOW_TROPONINS, None),
}
INVALID_SITES = {
    "small_factor": (HEMOGLOBIN, draw_values(7.1, 1.2), "mmol/L", "in 'mmol/L', but the schema has 'g/dL'"),
    "unstated_small_factor": (HEMOGLOBIN, 0.62 * draw_values(11, 2), None, "has values around"),
    "unstated_equivalents": (
        FeatureSpec(code="M", mean=1.7, std=0.3),
        draw_values(0.85, 0.15),
        None,
        "around",
    ),
    "one_subject": (HEMOGLOBIN, [7.1], "mmol/L", "in 'mmol/L'"),
    "calcium": (FeatureSpec(code="CA", mean=2.2, std=1, unit="mmol/L"), [4.4], "mEq/L", "in 'mEq/L'"),
    "false_unit": (CREATININE, draw_values(119, 66), "mg/dL", "has values around"),
    "unstated": (CREATININE, draw_values(119, 66), None, "has values around"),
    "molar_urea": (UREA, 0.357 * draw_values(24, 19), "mmol/L", "add the unit 'mmol/L'"),
    "molar_schema": (FeatureSpec(code="C", mean=119, std=66), draw_values(1.35, 0.75), "mg/dL", "around"),
    "age_in_days": (FeatureSpec(code="AGE", mean=23000, std=6000), draw_values(62, 16), "years", "around"),
    "age_in_months": (FeatureSpec(code="AGE", mean=6, std=4), draw_values(72, 48), None, "around"),
    "troponin": (FeatureSpec(code="TROPONIN", mean=7000, std=16000), LOW_TROPONINS, None, "around"),
}


@pytest.mark.parametrize(("spec", "values", "unit"), VALID_SITES.values(), ids=VALID_SITES)
def test_case_mix_is_accepted(tmp_path, spec, values, unit):
    dataset = load_site(write_results(tmp_path, spec.code, values, unit), [spec])
    assert dataset.training.row_count + dataset.validation.row_count == len(values)
    assert all("accepted as a case mix" in warning for warning in dataset.warnings)


@pytest.mark.parametrize(("spec", "values", "unit", "message"), INVALID_SITES.values(), ids=INVALID_SITES)
def test_other_unit_is_refused(tmp_path, spec, values, unit, message):
    with pytest.raises(DataMismatchError, match=message) as error:
        load_site(write_results(tmp_path, spec.code, values, unit), [spec])
    assert error.value.reason == "wrong_unit"


@pytest.mark.parametrize(("unit", "schema_unit"), [(None, UNSET), ("mg/dL", UNSET), (None, "mg/dL")])
def test_a_refused_case_mix_names_both_remedies(tmp_path, unit, schema_unit):
    spec, values = FeatureSpec(code="C", mean=1.35, std=0.75, unit=schema_unit), draw_values(8, 2.5)
    with pytest.raises(DataMismatchError, match="mark it as verified") as error:
        load_site(write_results(tmp_path, "C", values, unit), [spec])
    assert ("to features.csv" in str(error.value)) == (not schema_unit)
    assert ("the events' unit column" in str(error.value)) == (not unit)
    mapping = "local_code,code,verified\nC,C,yes"
    assert load_site(write_results(tmp_path, "C", values, unit, mapping), [spec]).warnings == ()


def test_only_a_factor_replaces_the_stated_unit(tmp_path):
    def load_mapped_site(mean, unit, factor):
        mapping = f"local_code,unit,code,factor\nHB,{unit},HEMOGLOBIN,{factor}"
        return load_site(write_results(tmp_path, "HB", draw_values(mean, 1.2), unit, mapping), [HEMOGLOBIN])

    assert load_mapped_site(7.1, "mmol/L", 1.611).warnings == ()
    assert load_mapped_site(11.5, "Gramm/dl", 1).warnings == ()
    with pytest.raises(DataMismatchError, match="has results in 'mmol/L'"):
        load_mapped_site(7.1, "mmol/L", "")
    with pytest.raises(DataMismatchError, match="after its conversion"):
        load_mapped_site(115, "g/L", 10)


def test_schema_file_keeps_the_units(tmp_path):
    features = (
        HEMOGLOBIN,
        UREA,
        FeatureSpec(code="EXCESS", mean=0, std=4, unit="+/-"),
        FeatureSpec(code="V"),
    )
    write_features(tmp_path / "features.csv", features)
    assert read_features(tmp_path / "features.csv") == features


def test_records_without_a_unit_keep_their_encoding():
    assert encode(UREA) == encode({"code": "UREA", "mean": 24, "std": 19})
    assert b"unit" not in encode(TaskSettings(type="regression"))


def combine_sites(tmp_path, sites, warnings):
    summaries = {
        str(index): summarize_site(
            write_results(tmp_path / str(index), "X", draw_values(mean, mean / 6), *rest)
        )
        for index, (mean, *rest) in enumerate(sites)
    }
    (spec,) = combine_summaries(summaries, report_warning=warnings.append)
    return spec


def test_summaries_are_compared_by_their_stated_units(tmp_path):
    warnings = []
    spec = combine_sites(tmp_path, [(80, "kg"), (3, "KG"), (76, None)], warnings)
    assert (spec.mean, spec.unit, warnings) == (pytest.approx(53, abs=2), "kg", [])
    spec = combine_sites(tmp_path, [(11, "g/dL"), (12, "gm/dL"), (7, "mmol/L")], warnings)
    assert spec.mean == pytest.approx(11.5, abs=0.3)
    assert "'mmol/L' in 2" in warnings[0]
    for sites in (
        [(11, "g/dL"), (7, "mmol/L"), (9, None)],
        [(1, "mg/dL"), (88, "mg/dL")],
        [(1, "mg/dL"), (9, None)],
    ):
        with pytest.raises(DataError, match="code 'X' has mean"):
            combine_sites(tmp_path, sites, warnings)


@pytest.mark.parametrize("mean", [3, 900])
def test_verified_code_does_not_stop_the_schema(tmp_path, mean):
    spec = combine_sites(tmp_path, [(80, None), (mean, None, "local_code,code,verified\nX,X,yes")], [])
    assert (spec.mean, spec.unit) == (pytest.approx((80 + mean) / 2, rel=0.03), UNSET)


def test_summary_of_format_1_is_read(tmp_path):
    code = '{"subject_count": 50, "values": {"subject_count": 50, "mean": 24, "std": 19}}'
    (tmp_path / "a.json").write_text(
        f'{{"format_version": 1, "subject_count": 50, "codes": {{"UREA": {code}}}}}'
    )
    assert combine_summaries({"a": read_summary(tmp_path / "a.json")}, report_warning=pytest.fail) == (UREA,)


def test_schema_of_a_dataset_states_only_a_single_unit(tmp_path):
    events = create_events([(subject, NOW, code, subject) for code in "AB" for subject in (1, 2)])
    directory = write_meds(tmp_path, events.with_columns(unit=pl.Series(["mg", None, "mg", "mcg"])))
    assert [spec.unit for spec in derive_features(directory)] == ["mg", UNSET]


STAY = {"type": "regression", "mean": 100, "std": 65}
STAYS = draw_values(100, 65, 60)
CHANGES = np.random.default_rng(0).normal(0.1, 1, 60)


def write_labelled_site(directory, values, unit=None):
    labels = create_labels([(subject, NOW, value) for subject, value in enumerate(values)], "float_value")
    write_meds(directory, [(subject, NOW, "UREA", 24) for subject in range(len(values))], {"stay": labels})
    if unit:
        (directory / "labels/stay" / LABEL_UNIT_FILE).write_text(unit + "\r\n", encoding="utf-8-sig")
    return directory


@pytest.mark.parametrize(
    ("settings", "values", "unit", "expected"),
    [
        (STAY, STAYS / 24, None, "median 3"),
        (STAY, STAYS / 7, None, "median"),
        (STAY, STAYS * 7, None, "median"),
        (STAY, STAYS * 60, None, "over 20 std"),
        (STAY, STAYS * 3, None, None),
        (STAY, STAYS / 3, None, None),
        (STAY, np.where(np.arange(60) < 6, STAYS, 0), None, None),
        (STAY, np.where(np.arange(60) == 6, 1e6, STAYS), None, None),
        ({**STAY, "unit": "hours"}, STAYS / 24, None, "median"),
        ({**STAY, "unit": "hours"}, STAYS / 12, "h", None),
        ({**STAY, "unit": "hours"}, STAYS / 2, "days", "the unit 'days', but the task has 'hours'"),
        ({"type": "regression", "mean": 0.1, "std": 1}, CHANGES, None, None),
        ({"type": "regression", "mean": 9, "std": 88}, CHANGES, None, "median"),
        ({"type": "regression"}, STAYS / 10, None, None),
    ],
)
def test_labels_in_another_unit_are_found(tmp_path, settings, values, unit, expected):
    tasks = {"stay": TaskSettings(**settings)}
    dataset = load_site_dataset(write_labelled_site(tmp_path, values, unit), features=[UREA], tasks=tasks)
    messages = find_misscaled_tasks(dataset.training, tasks)
    assert expected in messages["stay"] if expected else not messages


def test_evaluation_warns_of_labels_in_another_unit(tmp_path):
    with pytest.warns(DataWarning, match="task stay: its labels have the median"):
        load_dataset(
            write_labelled_site(tmp_path, STAYS / 24), features=[UREA], tasks={"stay": TaskSettings(**STAY)}
        )


def test_a_summary_with_a_small_factor_is_left_out_of_the_scaling():
    def create_summary(factor):
        values = ValueSummary(subject_count=200, mean=11 * factor, std=2 * factor)
        return SiteSummary(subject_count=200, codes={"HB": CodeSummary(subject_count=200, values=values)})

    warnings, summaries = [], dict(zip("abc", map(create_summary, (1, 1, 0.62)), strict=True))
    assert combine_summaries(summaries, report_warning=warnings.append)[0].mean == 11
    assert "leaves out c" in warnings[0]


@pytest.mark.parametrize(("sigma", "missing_count", "is_left_out"), [(1.5, 0, False), (0.5, 20, True)])
def test_a_long_tail_fits_the_default_scaling(tmp_path, sigma, missing_count, is_left_out):
    """Like bilirubin, 2% of the labels exceed 20. The invalid site has 99 for a missing label."""
    values = np.random.default_rng(0).lognormal(0, sigma, 1000).clip(max=80)
    values[:missing_count] = 99
    tasks = {"stay": TaskSettings(type="regression")}
    site = load_site_dataset(write_labelled_site(tmp_path, values), features=[UREA], tasks=tasks)
    assert bool(find_misscaled_tasks(site.training, tasks)) == is_left_out
    if not is_left_out:
        assert values.clip(max=compute_label_limit(values, tasks["stay"])).mean() == pytest.approx(
            values.mean(), rel=0.02
        )


@pytest.mark.parametrize("scaling", [{"mean": 4.4, "std": 2.9}, {}])
def test_labels_that_are_partly_in_hours_are_no_long_tail(tmp_path, scaling):
    values = np.random.default_rng(0).lognormal(1.3 if scaling else 0.3, 0.5, 800)
    values[:160] *= 24
    tasks = {"stay": TaskSettings(type="regression", **scaling)}
    site = load_site_dataset(write_labelled_site(tmp_path, values), features=[UREA], tasks=tasks)
    assert find_misscaled_tasks(site.training, tasks)


def test_a_label_that_is_mostly_zero_needs_its_mean_and_std(tmp_path):
    generator = np.random.default_rng(0)
    hours = (generator.normal(size=1000) > 1) * generator.exponential(380, 1000)
    tasks = {"stay": TaskSettings(type="regression")}
    rows = load_site_dataset(write_labelled_site(tmp_path, hours), features=[UREA], tasks=tasks).training
    assert "their mean and std" in find_misscaled_tasks(rows, tasks).get("stay", "")
    assert not find_misscaled_tasks(rows, {"stay": TaskSettings(type="regression", mean=60, std=200)})
