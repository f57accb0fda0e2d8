"""A version gets values in the unit of its own schema, or a refusal, wherever the mapping has moved on."""

from datetime import datetime

import polars as pl
import pytest

from mtfed.data.rules.mapping import CodeMapping, apply_pinned_lines
from mtfed.data.rules.normalization import ReadRules, normalize_events
from mtfed.data.rules.records import DataRules, MappingRecord
from mtfed.data.rules.unit_names import normalize_unit
from mtfed.data.rules.version_mapping import (
    SchemaMapping,
    inherit_initial_means,
    pin_directory_lines,
    pin_site_lines,
    select_accepted_lines,
)
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataMismatchError
from tests.support.open_bugs import mark_open_bug

RATE = FeatureSpec(code="HR", mean=80, std=10)
OLD = (RATE, FeatureSpec(code="LACTATE", mean=2, std=2, unit="mmol/L"))
NEW = (RATE, FeatureSpec(code="LACTATE", mean=18, std=18, unit="mg/dL"))
OLD_UNSTATED = (RATE, FeatureSpec(code="LACTATE", mean=2, std=2))
NEW_UNSTATED = (RATE, FeatureSpec(code="LACTATE", mean=18, std=18))
REDERIVED = (RATE, FeatureSpec(code="LACTATE", mean=2.8, std=3.5))
CORRECTED_STD = (RATE, FeatureSpec(code="LACTATE", mean=2.2, std=20))
CORRECTED_MEAN = (RATE, FeatureSpec(code="LACTATE", mean=4, std=20))
CENTERED, CENTERED_RESCALED = ((FeatureSpec(code="LACTATE", mean=0, std=std),) for std in (1, 9))
RENAMED = (RATE, FeatureSpec(code="LAB//LAC", mean=2, std=2, unit="mmol/L"))
SPLIT = (*OLD, FeatureSpec(code="ARTERIAL_LACTATE", mean=2, std=2, unit="mmol/L"))
REFUSED = "refused"


def create_lines(text):
    """Each line is `local code,unit,code,factor`."""
    return [
        MappingRecord(
            local_code=local_code,
            local_unit=normalize_unit(unit),
            code=code or None,
            factor=float(factor or 1),
            is_conversion=bool(factor),
        )
        for local_code, unit, code, factor in (line.split(",") for line in text.split())
    ]


def read_value(features, lines, code, unit):
    """Return what a version with `features` gets for the value 4, or None if it gets no event."""
    stored = pl.DataFrame(
        {
            "subject_id": 1,
            "time": datetime(2024, 1, 1, 8, 5),
            "code": code,
            "numeric_value": 4.0,
            "unit": unit,
        },
        schema_overrides={"subject_id": pl.Int64, "numeric_value": pl.Float32, "unit": pl.String},
    )
    try:
        events = normalize_events(stored, ReadRules(DataRules(), CodeMapping.from_records(lines), features))
    except DataMismatchError:
        return REFUSED
    return next(iter(events.drop_nulls("code_index")["numeric_value"]), None)


SITE_CASES = {  # The site's schemas with their accepted lines, its current lines, the event and its value.
    "added factor": ([(OLD, ""), (NEW, None)], "LACTATE,mmol/L,LACTATE,9", "LACTATE", "mmol/L", 4),
    "no units": ([(OLD_UNSTATED, ""), (NEW_UNSTATED, None)], "LACTATE,,LACTATE,9", "lactate", None, 4),
    "factor in advance": ([(OLD, "")], "LACTATE,,LACTATE,9", "LACTATE", None, 4),
    "deleted factor": ([(OLD, "LACTATE,,LACTATE,0.25"), (NEW, "")], "", "LACTATE", None, 1),
    "deleted in advance": ([(OLD, "LACTATE,,LACTATE,0.25")], "", "LACTATE", None, 1),
    "changed factor": ([(OLD, "LAC,,LACTATE,2"), (NEW, None)], "LAC,,LACTATE,18", "LAC", None, 8),
    "renamed code": ([(OLD, ""), (RENAMED, None)], "LACTATE,,LAB//LAC,", "LACTATE", None, 4),
    "removed code": ([(OLD, "LAC,,LACTATE,"), ((RATE,), "")], "", "LAC", None, 4),
    "split code": ([(OLD, "ART,,LACTATE,"), (SPLIT, None)], "ART,,ARTERIAL_LACTATE,", "ART", None, 4),
    "discarded code": ([(OLD, "LAC,,LACTATE,"), (NEW, None)], "LAC,,,", "LAC", None, None),
    "new line": ([(OLD, ""), (NEW, None)], "PULSE,,HR,2", "PULSE", None, 8),
    "line for another unit": ([(OLD, "")], "LACTATE,mg/dL,LACTATE,0.25", "LACTATE", "mg/dL", 1),
    "accepted correction": ([(OLD, "HR,,HR,3"), (NEW, "HR,,HR,2")], "HR,,HR,2", "HR", None, 8),
    "later local code": ([(OLD, ""), (NEW, None)], "POC,,LACTATE,", "POC", None, REFUSED),
    "later local code with unit": ([(OLD, ""), (NEW, None)], "POC,,LACTATE,9", "POC", "mmol/L", 4),
    "changed source": ([(OLD, ""), (NEW, "")], "", "LACTATE", None, REFUSED),
    "later enrollment": ([(OLD, None), (NEW, None)], "LACTATE,,LACTATE,9", "LACTATE", None, REFUSED),
    "rederived and accepted": ([(OLD_UNSTATED, ""), (REDERIVED, "")], "", "LACTATE", None, 4),
    "rederived schema": ([(OLD_UNSTATED, None), (REDERIVED, None)], "LAC,,LACTATE,2", "LAC", None, 8),
    "corrected std": ([(CORRECTED_STD, ""), (OLD_UNSTATED, "")], "", "LACTATE", None, 4),
    "changed source with mean 0": ([(CENTERED, ""), (CENTERED_RESCALED, "")], "", "LACTATE", None, REFUSED),
    "rename in advance": ([(OLD, "")], "LACTATE,,LAB//LAC,", "LACTATE", None, 4),
    "split in advance": ([(OLD, "ART,,LACTATE,")], "ART,,ARTERIAL_LACTATE,", "ART", None, 4),
    "added target": (
        [(OLD, "LACTATE,,LAB//LAC,"), (RENAMED, None)],
        "LACTATE,,LAB//LAC,",
        "LACTATE",
        "mmol/L",
        None,
    ),
    "deleted line": ([(OLD, "LAC,,LACTATE,")], "", "LAC", None, None),
    "discarded at once": ([(OLD, "LAC,,LACTATE,")], "LAC,,,", "LAC", None, None),
}


@pytest.mark.parametrize(("history", "text", "code", "unit", "expected"), SITE_CASES.values(), ids=SITE_CASES)
def test_the_first_schemas_version_reads_a_value_as_in_its_training(history, text, code, unit, expected):
    features, lines = history[0][0], create_lines(text)
    accepted = [
        SchemaMapping(schema, create_lines(item)) for schema, item in history[::-1] if item is not None
    ]
    pinned = pin_site_lines(features, SchemaMapping(history[-1][0], lines), accepted)
    assert read_value(features, apply_pinned_lines(lines, pinned.lines), code, unit) == expected


def test_a_corrected_mean_without_a_unit_refuses_no_value():
    accepted = [SchemaMapping(OLD_UNSTATED, []), SchemaMapping(CORRECTED_MEAN, [])]
    pinned = pin_site_lines(CORRECTED_MEAN, accepted[0], accepted)
    assert read_value(CORRECTED_MEAN, pinned.lines, "LACTATE", None) == 4


@pytest.mark.parametrize(
    ("features", "later_scaling", "expected"),
    [(OLD_UNSTATED, (3.3, 2.9), 4), (OLD_UNSTATED, (27, 27), REFUSED), (OLD, (3, 3), REFUSED)],
)
def test_the_sites_own_values_show_whether_its_source_has_changed(features, later_scaling, expected):
    later = NEW if features is OLD else NEW_UNSTATED
    accepted = [
        SchemaMapping(later, [], {"LACTATE": later_scaling}),
        SchemaMapping(features, [], {"LACTATE": (3, 3)}),
    ]
    pinned = pin_site_lines(features, SchemaMapping(later, []), accepted)
    assert read_value(features, pinned.lines, "LACTATE", None) == expected


def test_a_factor_that_restores_the_sites_recorded_mean_is_accepted():
    """The source has changed its unit, at a site whose case mix has twice the schema's mean."""
    accepted = [SchemaMapping(OLD, [], {"LACTATE": (4, 4)})]
    current = SchemaMapping(OLD, create_lines("LACTATE,,LACTATE,0.25"))
    assert read_value(OLD, select_accepted_lines(current, accepted, lambda _: 4.1), "LACTATE", None) == 1


def test_a_factor_is_accepted_after_the_site_has_loaded_the_changed_source():
    """The site has 0.6 times the schema's mean. Its values in the source's new unit fit the schema too."""
    recorded = None
    for mean in (1.2, 1.7, 2.6):
        loaded = SchemaMapping(OLD, [], {"LACTATE": (mean, mean)})
        recorded = SchemaMapping(OLD, [], loaded.site_scalings, (), inherit_initial_means(loaded, recorded))
    lines = select_accepted_lines(
        SchemaMapping(OLD, create_lines("LACTATE,,LACTATE,0.5")), [recorded], lambda _: 1.3
    )
    assert read_value(OLD, lines, "LACTATE", None) == 2
    assert inherit_initial_means(SchemaMapping(OLD, lines, {"LACTATE": (1.3, 1.3)}), recorded) == {
        "LACTATE": 1.3
    }


@pytest.mark.parametrize(("schema_mean", "site_means"), [(0.5, (0.5, 0.5)), (0, (0.01, -0.02))])
def test_a_factor_that_restores_a_sites_own_mean_or_std_is_accepted(schema_mean, site_means):
    """The schema's std is far above the site's."""
    features = (FeatureSpec(code="LACTATE", mean=schema_mean, std=3),)
    accepted = [SchemaMapping(features, [], {"LACTATE": (site_means[0], 0.7)})]
    current = SchemaMapping(
        features, create_lines("LACTATE,,LACTATE,0.25"), {"LACTATE": (site_means[1], 0.7)}
    )
    lines = select_accepted_lines(current, accepted, lambda _: site_means[1])
    assert read_value(features, lines, "LACTATE", None) == 1


@pytest.mark.parametrize(("site_std", "expected"), [(1.1, 8), (2.2, 4)])
def test_the_std_shows_a_correction_of_a_code_with_the_mean_0(site_std, expected):
    current = SchemaMapping(CENTERED, create_lines("LACTATE,,LACTATE,2"), {"LACTATE": (0.1, site_std)})
    lines = select_accepted_lines(current, [SchemaMapping(CENTERED, [])], lambda _: 0.1)
    assert read_value(CENTERED, lines, "LACTATE", None) == expected


@pytest.mark.parametrize(
    ("history", "text", "unit", "expected"),
    [
        ([(OLD, "")], "", None, REFUSED),
        ([(OLD, "")], "", "mg/dL", 4),
        ([(OLD, "")], "LACTATE,,LACTATE,9", None, 36),
        ([(OLD, "LACTATE,g/L,LACTATE,11")], "LACTATE,g/L,LACTATE,11", "g/L", REFUSED),
        ([(OLD, ""), (NEW, "")], "", None, 4),
        ([], "", None, 4),
    ],
)
def test_a_migrated_version_takes_no_line_that_was_accepted_for_another_unit(history, text, unit, expected):
    lines = create_lines(text)
    accepted = [SchemaMapping(schema, create_lines(item)) for schema, item in history[::-1]]
    pinned = pin_site_lines(NEW, SchemaMapping(NEW, lines), accepted)
    assert read_value(NEW, apply_pinned_lines(lines, pinned.lines), "LACTATE", unit) == expected


@pytest.mark.parametrize(
    ("former", "text", "site_mean", "expected"),
    [
        ("", "LACTATE,,LACTATE,9", 18, 4),
        ("", "LACTATE,,LACTATE,0.125", 0.25, 4),
        ("", "LACTATE,,LAB//LAC,", None, 4),
        ("", "LACTATE,,LACTATE,1.25", 2.5, 5),
        ("LACTATE,,LACTATE,0.25", "", 2, 4),
        ("", "LACTATE,,LACTATE,9", 2, 36),
        ("", "LACTATE,,LACTATE,9", 4.5, 4),
        ("", "LACTATE,,LACTATE,2", 2.8, 4),
        ("", "LACTATE,,LACTATE,9", -9, 4),
    ],
)
def test_a_line_for_a_later_schema_is_not_recorded_as_accepted(former, text, site_mean, expected):
    accepted = [SchemaMapping(OLD, create_lines(former))]
    lines = select_accepted_lines(SchemaMapping(OLD, create_lines(text)), accepted, lambda _: site_mean)
    assert read_value(OLD, lines, "LACTATE", None) == expected


@pytest.mark.parametrize(
    ("exported", "text", "unit", "expected"),
    [
        ("", "LACTATE,mmol/L,LACTATE,9", "mmol/L", 4),
        ("", "LACTATE,,LACTATE,9", None, REFUSED),
        ("LACTATE,,LACTATE,0.25", "", None, REFUSED),
        ("", "LACTATE,mg/dL,LACTATE,0.25", "mg/dL", 1),
        (None, "LACTATE,mmol/L,LACTATE,9", "mmol/L", REFUSED),
        (None, "LACTATE,,LACTATE,0.25", None, 1),
    ],
)
def test_an_export_takes_no_conversion_that_may_be_another_schemas(exported, text, unit, expected):
    lines, exported_lines = create_lines(text), None if exported is None else create_lines(exported)
    pinned_lines = pin_directory_lines(OLD, CodeMapping.from_records(lines), exported_lines)
    assert read_value(OLD, apply_pinned_lines(lines, pinned_lines), "LACTATE", unit) == expected


@mark_open_bug("the edit has the same files as a correction")
@pytest.mark.parametrize(
    ("factor", "site_mean"), [(1.25, 2.5), (9, 2), (9, None)], ids=["small_factor", "case_mix", "no_values"]
)
def test_a_factor_that_precedes_its_migration_changes_no_value(factor, site_mean):
    current = SchemaMapping(OLD, create_lines(f"LACTATE,,LACTATE,{factor}"))
    lines = select_accepted_lines(current, [SchemaMapping(OLD, [])], lambda _: site_mean)
    assert read_value(OLD, lines, "LACTATE", None) == 4
