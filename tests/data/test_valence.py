"""Whether mEq/L equals mmol/L does not depend on a scored patient's value."""

import polars as pl
import pytest

from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataMismatchError
from tests.data.samples import NOW, create_events, create_labels, load_features, write_meds


def load_last_value(directory, code, value, mean):
    write_meds(directory, create_events([(1, NOW, code, value)]).with_columns(unit=pl.lit("mEq/L")))
    return load_features(directory, [FeatureSpec(code=code, mean=mean, std=1, unit="mmol/L")])[0, 0, 0]


@pytest.mark.parametrize("code", ["LAB//POTASSIUM", "serum_k"])
def test_a_high_result_of_a_monovalent_ion_is_read(tmp_path, code):
    assert load_last_value(tmp_path, code, 6.5, mean=4) == 2.5


@pytest.mark.parametrize("code", ["LAB//MAGNESIUM", "LAB//50960"])
def test_a_low_result_of_a_divalent_ion_is_refused(tmp_path, code):
    with pytest.raises(DataMismatchError, match="has results in 'mEq/L'"):
        load_last_value(tmp_path, code, 1.1, mean=0.85)


def load_values(directory, values, unit, spec):
    events = create_events([(subject, NOW, spec.code, value) for subject, value in enumerate(values)])
    labels = create_labels([(subject, NOW, True) for subject in range(len(values))])
    write_meds(directory, events.with_columns(unit=pl.lit(unit)), {"death": labels})
    try:
        return (load_features(directory, [spec])[:, 0, 0] * spec.std + spec.mean).tolist()
    except DataMismatchError as error:
        return error.reason


@pytest.mark.parametrize(
    ("values", "unit", "mean", "std", "schema_unit"),
    [
        ([128], "mEq/L", 139, 4, "mmol/L"),
        ([6.5], "mEq/L", 4.1, 0.6, "mmol/L"),
        ([9], "mEq/L", 24, 4.5, "mmol/L"),
        ([-12], "mEq/L", 0.2, 4, "mmol/L"),
        ([110], "mmol/L", 104, 6, "mEq/L"),
        ([3.6, 4.2, 5], "mmol/L", 4.1, 0.6, "mEq/L"),
    ],
    ids=["sodium", "potassium", "bicarbonate", "base_excess", "chloride", "potassium_in_equivalents"],
)
def test_few_results_of_an_unnamed_monovalent_ion_are_read(tmp_path, values, unit, mean, std, schema_unit):
    spec = FeatureSpec(code="LAB//50983", mean=mean, std=std, unit=schema_unit)
    assert load_values(tmp_path, values, unit, spec) == pytest.approx(values, abs=1e-3)


@pytest.mark.parametrize(
    ("values", "unit", "mean", "std", "schema_unit"),
    [
        ([2.6], "mEq/L", 2.2, 0.2, "mmol/L"),
        ([3.6], "mmol/L", 4.3, 0.4, "mEq/L"),
        ([2.1, 2.2, 3.6], "mmol/L", 4.3, 0.4, "mEq/L"),
        ([1, 1.1, 1.2], "mEq/L", 0.85, 0.15, "mmol/L"),
        ([5], "mEq/L", 4, 3, "mmol/L"),
    ],
    ids=["low_calcium", "high_calcium", "calcium", "low_magnesium", "urine_calcium"],
)
def test_few_results_of_an_unnamed_divalent_ion_are_refused(tmp_path, values, unit, mean, std, schema_unit):
    spec = FeatureSpec(code="LAB//50893", mean=mean, std=std, unit=schema_unit)
    assert load_values(tmp_path, values, unit, spec) == "wrong_unit"
