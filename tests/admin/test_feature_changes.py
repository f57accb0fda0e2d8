"""Which edits of features.csv give a model other inputs for the same events."""

import pytest
from msgspec import UNSET

from mtfed.admin.feature_changes import is_unit_conversion, list_extending_codes, needs_other_values
from mtfed.data.rules.code_readings import CodeResolver
from mtfed.data.rules.mapping import CodeMapping
from mtfed.data.rules.records import DataRules
from mtfed.protocol.definition import FeatureSpec
from tests.support.open_bugs import check_setup, create_open_case

_UNDETECTED = "only a finding such as POSITIVE shows that the added text is no further category"


def test_a_code_extends_another_after_any_separator():
    features = [FeatureSpec(code=code) for code in ("LAB//LACTATE", "ICD10//E11")]
    extending = ["LAB//LACTATE//Arterial blood", "lab/lactate_venous", "LAB//LACTATE//Urine//HIGH"]
    others = ["LAB//SODIUM", "LAB//LACTATES", "ICD10//E11.9", "LAB"]
    assert list_extending_codes([*extending, *others], features) == extending


@pytest.mark.parametrize(
    ("code", "old", "new", "expected"),
    [
        ("AGE", (60, 10, UNSET), (60, 10, "years"), "same"),
        ("WBC", (9, 4, "K/uL"), (9, 4, "10^9/L"), "same"),
        ("SODIUM", (140, 4, "mEq/L"), (140, 4, "mmol/L"), "same"),
        ("CREATININE", (1.44, 1.34, "mg/dL"), (127, 118, "umol/L"), "converted"),
        ("CALCIUM", (4.6, 0.4, "mEq/L"), (2.3, 0.2, "mmol/L"), "converted"),
        ("AGE", (60, 10, UNSET), (66, 11, "years"), "other"),
        ("AGE", (60, 10, "years"), (66, 11, UNSET), "other"),
        ("WBC", (9, 4, "K/uL"), (9.9, 4.4, "10^9/L"), "other"),
        ("SODIUM", (140, 4, "mEq/L"), (147, 4.2, "mmol/L"), "other"),
        ("CREATININE", (1.44, 1.34, "mg/dL"), (1.44, 1.34, "umol/L"), "other"),
        ("CREATININE", (1.44, 1.34, "mg/dL"), (140, 118, "umol/L"), "other"),
        ("SMOKER", (2, 1, UNSET), (2, 1, "yes/no"), "other"),
    ],
)
def test_only_one_factor_between_two_stated_units_is_a_conversion(code, old, new, expected):
    old, new = (FeatureSpec(code=code, mean=mean, std=std, unit=unit) for mean, std, unit in (old, new))
    assert needs_other_values(old, new) == (expected != "same")
    assert is_unit_conversion(old, new) == (expected == "converted")


@pytest.mark.parametrize("codes", [["CULTURE//POSITIVE", "CULTURE"], ["CULTURE//POSITIVE"]])
def test_an_added_modifier_that_takes_the_events_of_a_category_is_detected(codes):
    def find_index(features):
        resolver = CodeResolver(DataRules(), CodeMapping.from_records(()), features, lambda _: False, {})
        return resolver.resolve_code("CULTURE", None, "Urine", "//POSITIVE")[1]

    features, added = [FeatureSpec(code=code) for code in codes], FeatureSpec(code="CULTURE//Urine")
    check_setup(find_index(features) == 0, "the event is not read as CULTURE//POSITIVE")
    assert find_index([*features, added]) == 0 or list_extending_codes([added.code], features)


@pytest.mark.parametrize(
    ("code", "added", "expected"),
    [
        ("CULTURE//positive", "culture_left ear", True),
        create_open_case("CULTURE//E COLI", "CULTURE//SPUTUM", True, reason=_UNDETECTED),
        create_open_case("DIAGNOSIS//I50", "DIAGNOSIS//Primary", True, reason=_UNDETECTED),
        ("CULTURE//POSITIVE", "CULTURE//NEGATIVE", False),
        ("CULTURE//E COLI", "CULTURE//S AUREUS", False),
        ("GENDER//F", "GENDER//U", False),
        ("DX//PNEUMONIA", "DX//DEEP VENOUS THROMBOSIS", False),
        ("DIAGNOSIS//肺炎", "DIAGNOSIS//高血压", False),
        create_open_case("培养//大肠埃希菌", "培养//中段尿", True, reason=_UNDETECTED),
        ("DRUG//阿司匹林", "DRUG//氯化钠10ml", False),
        ("DX//PNEUMONIA", "DX//OPEN WOUND", False),
        ("TRANSFUSION//PLATELETS", "TRANSFUSION//PLASMA", False),
        ("MEDICATION//Heparin", "MEDICATION//Aspirin", False),
    ],
)
def test_a_modifier_is_distinguished_from_another_category(code, added, expected):
    assert list_extending_codes([added], [FeatureSpec(code=code)]) == [added] * expected
