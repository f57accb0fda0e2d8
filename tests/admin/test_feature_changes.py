"""Which edits of features.csv give a model other inputs for the same events."""

from datetime import datetime

import polars as pl
import pytest
from msgspec import UNSET

from mtfed.admin.changes import has_model_change
from mtfed.admin.feature_changes import is_unit_conversion, needs_other_values
from mtfed.codec import apply_step
from mtfed.data.rules.codes import list_extending_codes
from mtfed.data.rules.mapping import CodeMapping
from mtfed.data.rules.normalization import ReadRules, normalize_events
from mtfed.data.rules.records import DataRules, MappingRecord
from mtfed.data.schema import write_features
from mtfed.model.definition import create_definition
from mtfed.model.migration.planning import plan_migration
from mtfed.protocol.configuration import FederationConfiguration
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.learning import TaskSettings
from tests.support.open_bugs import mark_open_bug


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
        ("HEMOGLOBIN", (12, 2, "g/dL"), (120, 20, "g/L"), "converted"),
        ("WEIGHT", (80, 20, "kg"), (176, 44.1, "lb"), "converted"),
        ("HEMOGLOBIN", (12, 2, "g/dL"), (1.2, 0.2, "g/L"), "other"),
        ("HEMOGLOBIN", (12, 2, "g/dL"), (126, 21, "g/L"), "other"),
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


def migrate_features(directory, codes, *additions):
    """Return the features of a federation of `codes`, and those after each migration of `additions`."""
    path = directory / "features.csv"
    configuration = FederationConfiguration(
        name="test", features=path, tasks={"sepsis": TaskSettings(type="binary")}
    )
    write_features(path, [FeatureSpec(code=code) for code in codes])
    definition, model = create_definition(configuration, federation_id="test", public_key=bytes(32))
    schemas = [definition.features]
    for added_codes in additions:
        codes = [*codes, *added_codes]
        write_features(path, [FeatureSpec(code=code) for code in codes])
        planned = plan_migration(configuration, definition, model, specification_version=0)
        model = apply_step(definition.layout, model, planned.step)
        definition = definition.apply_specification(planned.migration.specification)
        assert not has_model_change(configuration, definition)
        schemas.append(definition.features)
    return schemas


def read_codes(features, code, modifier, text, mapping=()):
    """Return the codes of `features` that one event gives."""
    event = {"subject_id": 1, "time": datetime(2024, 1, 1, 9), "code": code, "batch": 1}
    events = pl.DataFrame([event | {"modifier": modifier, "text_value": text}])
    rules = ReadRules(DataRules(), CodeMapping.from_records(mapping), features)
    return {features[index].code for index in normalize_events(events, rules)["code_index"].drop_nulls()}


@pytest.mark.parametrize(
    ("codes", "added_codes"),
    [
        (["CULTURE//POSITIVE", "CULTURE"], ["CULTURE//Urine"]),
        (["CULTURE//POSITIVE"], ["CULTURE//Urine", "CULTURE//Urine//POSITIVE"]),
        (["CULTURE//POSITIVE", "CULTURE//Urine"], ["culture_urine_positive"]),
    ],
)
def test_an_added_modifier_that_takes_the_events_of_a_category_is_detected(tmp_path, codes, added_codes):
    old, new = migrate_features(tmp_path, codes, added_codes)
    assert "CULTURE//POSITIVE" not in read_codes(new, "CULTURE", "Urine", "POSITIVE")
    assert list_extending_codes(added_codes, old) == added_codes[-1:]


@pytest.mark.parametrize(
    ("code", "category", "added"),
    [
        ("CULTURE", "POSITIVE", "Urine"),
        ("CULTURE", "positive", "left ear"),
        ("CULTURE", "E COLI", "SPUTUM"),
        ("CULTURE", "2+", "SPUTUM"),
        ("DIAGNOSIS", "I50", "Primary"),
        ("DIAGNOSIS", "4280", "Primary"),
        ("CULTURE", "POSITIVE", "NEGATIVE"),
        ("CULTURE", "E COLI", "S AUREUS"),
        ("GENDER", "F", "U"),
        ("DX", "PNEUMONIA", "DEEP VENOUS THROMBOSIS"),
        ("DIAGNOSIS", "肺炎", "高血压"),
        ("培养", "大肠埃希菌", "中段尿"),
        ("DRUG", "阿司匹林", "氯化钠10ml"),
        ("DX", "PNEUMONIA", "OPEN WOUND"),
        ("TRANSFUSION", "PLATELETS", "PLASMA"),
        ("MEDICATION", "Heparin", "Aspirin"),
    ],
)
def test_an_added_modifier_or_category_takes_no_events_from_a_category(tmp_path, code, category, added):
    old_code, added_code = f"{code}//{category}", f"{code}//{added}"
    schemas = migrate_features(tmp_path, [old_code], [added_code], ["AGE"])
    assert not list_extending_codes([added_code], schemas[0])
    assert all(old_code in read_codes(features, code, added, category) for features in schemas)


def test_an_added_modifier_keeps_the_mapped_line_of_a_category(tmp_path):
    mapping = [MappingRecord(local_code="CULTURE//E COLI", code="ORGANISM")]
    old, new = migrate_features(tmp_path, ["ORGANISM"], ["CULTURE//SPUTUM"])
    assert read_codes(old, "CULTURE", "SPUTUM", "E COLI", mapping) == {"ORGANISM"}
    assert read_codes(new, "CULTURE", "SPUTUM", "E COLI", mapping) == {"ORGANISM", "CULTURE//SPUTUM"}


def test_a_modifier_of_the_first_schema_takes_the_categories(tmp_path):
    for features in migrate_features(tmp_path, ["CULTURE//E COLI", "CULTURE//SPUTUM"], ["AGE"]):
        assert read_codes(features, "CULTURE", "SPUTUM", "E COLI") == {"CULTURE//SPUTUM"}


@mark_open_bug("the factor between a mass and an amount depends on the substance, which is unknown")
def test_the_molar_mass_of_another_substance_is_no_conversion():
    old = FeatureSpec(code="CREATININE", mean=1.44, std=1.34, unit="mg/dL")
    assert not is_unit_conversion(old, FeatureSpec(code="CREATININE", mean=79.9, std=74.4, unit="umol/L"))
