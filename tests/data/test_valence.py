"""Whether mEq/L equals mmol/L does not depend on a scored patient's value."""

import polars as pl
import pytest

from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataMismatchError
from tests.data.samples import NOW, create_events, load_features, write_meds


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
