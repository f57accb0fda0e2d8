"""Data that does not fit the schema is refused by every loader, and valid data raises no warning."""

from datetime import datetime

import numpy as np
import polars as pl
import pytest
from msgspec.structs import replace

from mtfed.data.dataset import load_dataset, load_site_dataset, load_unlabelled_dataset
from mtfed.data.meds.directory import MAPPING_FILE
from mtfed.data.rules.codes import CodeMatcher
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError, DataMismatchError, DataWarning
from tests.data.samples import NOW, TASKS, create_events, create_labels, subtract_hours, write_meds

SUBJECT_COUNT = 100
SCALINGS = {
    "BUN": (24, 19),
    "CREATININE": (1.4, 1.3),
    "PHOSPHATE": (3.6, 1.3),
    "TEMPERATURE": (37, 0.7),
    "TROPONIN": (9, 11),
    "HR": (85, 16),
}
FEATURES = tuple(FeatureSpec(code=code, mean=mean, std=std) for code, (mean, std) in SCALINGS.items())
CODE, TIME, VALUE, SUBJECT = map(pl.col, ("code", "time", "numeric_value", "subject_id"))


def generate_events(subject_count=SUBJECT_COUNT, seed=0):
    """Return two results per subject and code, which are log-normal with the schema's moments."""
    generator, rows = np.random.default_rng(seed), []
    for code, (mean, std) in SCALINGS.items():
        variance = np.log1p((std / mean) ** 2)
        values = generator.lognormal(np.log(mean) - variance / 2, np.sqrt(variance), subject_count)
        rows += [
            (subject, subtract_hours(hours), code, value * generator.normal(1, 0.003))
            for subject, value in enumerate(values)
            for hours in (1, 9)
        ]
    return create_events(rows)


EVENTS = generate_events()


def replace_cells(condition, column, replacement, events=EVENTS):
    return events.with_columns(pl.when(~condition).then(column).otherwise(replacement))


def write_site(directory, events, mapping=None, subject_count=SUBJECT_COUNT):
    write_meds(
        directory,
        events,
        {"death": create_labels([(subject, NOW, True) for subject in range(subject_count)])},
    )
    if mapping:
        (directory / MAPPING_FILE).parent.mkdir(exist_ok=True)
        (directory / MAPPING_FILE).write_text(mapping, encoding="utf-8")
    return directory


def load_site(directory, features=FEATURES):
    return load_site_dataset(directory, features=features, tasks=TASKS, cache_directory=directory / "cache")


def load_rows(directory, features=FEATURES):
    return load_dataset(directory, features=features, tasks=TASKS).features[:]


def load_indexed_rows(directory):
    return load_unlabelled_dataset(directory, features=FEATURES, index_path=directory / "labels/death")


MISMATCHES = {
    "one_shard_copied": (EVENTS.filter(SUBJECT < 5), "missing_events", "95 of 100 rows have no event"),
    "one_shard_missing": (EVENTS.filter(SUBJECT < 85), "missing_events", "15 of 100 rows have no event"),
    "timed_shard_missing": (
        pl.concat(
            [
                EVENTS.filter(SUBJECT < 60),
                create_events([(subject, None, "SEX", None) for subject in range(100)]),
            ]
        ),
        "missing_events",
        "40 of 100 rows have no event with a time",
    ),
    "later_events": (EVENTS.with_columns(TIME + pl.duration(days=1)), "missing_events", "100 of 100 rows"),
    "micromoles": (replace_cells(CODE == "CREATININE", VALUE, VALUE * 88.4), "wrong_unit", "'CREATININE'"),
    "changed_unit": (
        replace_cells((CODE == "CREATININE") & (SUBJECT < 25), VALUE, VALUE * 88.4),
        "wrong_unit",
        "'CREATININE'",
    ),
    "urea_millimoles": (replace_cells(CODE == "BUN", VALUE, VALUE * 0.357), "wrong_unit", "'BUN'"),
    "phosphate_millimoles": (
        replace_cells(CODE == "PHOSPHATE", VALUE, VALUE * 0.323),
        "wrong_unit",
        "'PHOSPHATE'",
    ),
    "skewed_lab": (replace_cells(CODE == "TROPONIN", VALUE, VALUE * 7), "wrong_unit", "'TROPONIN'"),
    "fahrenheit": (
        replace_cells(CODE == "TEMPERATURE", VALUE, VALUE * 1.8 + 32),
        "wrong_unit",
        "'TEMPERATURE'",
    ),
    "local_codes": (
        replace_cells(CODE > "I", CODE, "L_" + CODE),
        "unmapped_codes",
        "3 of the schema's 6 .*'L_PHOSPHATE'",
    ),
    "text_values": (replace_cells(CODE != "HR", VALUE, None), "wrong_unit", "no event of 'BUN', "),
    "only_local_codes": (EVENTS.with_columns(code="L_" + CODE), "unmapped_codes", "6 of the schema's 6"),
    "absent_codes": (EVENTS.filter(CODE == "HR"), "unmapped_codes", "5 of the schema's 6"),
    "untimed_results": (
        replace_cells(CODE == "BUN", TIME, None),
        "implausible_time",
        "'BUN' has different results",
    ),
    "minimum_date": (
        replace_cells(CODE == "HR", TIME, datetime(1900, 1, 1)),
        "implausible_time",
        "'HR' .* 1900-01-01",
    ),
    "epoch": (
        replace_cells(CODE == "HR", TIME, datetime(1970, 1, 1)),
        "implausible_time",
        "'HR' .* 1970-01-01",
    ),
}


@pytest.mark.parametrize(("events", "reason", "message"), MISMATCHES.values(), ids=MISMATCHES)
def test_mismatch_is_neither_trained_on_nor_scored(tmp_path, events, reason, message):
    write_site(tmp_path, events)
    for load_data in (load_site, load_rows, load_indexed_rows):
        with pytest.raises(DataMismatchError, match=message) as error:
            load_data(tmp_path)
        assert error.value.reason == reason


@pytest.mark.parametrize("subject_count", [1, 3, 8, 20, 60])
def test_small_valid_sites_have_no_warning(tmp_path, subject_count):
    rare_codes = [FeatureSpec(code=f"DIAGNOSIS//{index}") for index in range(300)]
    for seed in range(5):
        events = generate_events(subject_count, seed).filter(CODE != "TROPONIN")
        directory = write_site(tmp_path / str(seed), events, subject_count=subject_count)
        assert load_site(directory, (*FEATURES, *rare_codes)).warnings == ()


def test_one_ward_and_short_stays_are_not_another_unit(tmp_path):
    features = [
        FeatureSpec(code="WARD", mean=2.8, std=1),
        FeatureSpec(code="IS_PREGNANT", mean=0.02, std=0.14),
        FeatureSpec(code="HOURS_IN_UNIT", mean=26, std=23),
    ]
    events = [
        (subject, subtract_hours(hours), code, value)
        for subject in range(SUBJECT_COUNT)
        for hours in range(12)
        for code, value in (("WARD", 1), ("IS_PREGNANT", 1), ("HOURS_IN_UNIT", 12 - hours))
    ]
    assert load_site(write_site(tmp_path, events), features).warnings == ()


def test_one_code_without_its_values_is_reported(tmp_path):
    (warning,) = load_site(write_site(tmp_path, replace_cells(CODE == "HR", VALUE, None))).warnings
    assert "no event of 'HR' has a numeric_value" in warning


def test_unmapped_diagnoses_are_refused(tmp_path):
    features = (*FEATURES, *(FeatureSpec(code=f"ICD10//I{index}") for index in range(20)))
    diagnoses = create_events([(subject, NOW, f"I{subject % 20}", None) for subject in range(SUBJECT_COUNT)])
    with pytest.raises(DataMismatchError, match="20 of the schema's 20 codes without a value"):
        load_site(write_site(tmp_path, pl.concat([EVENTS, diagnoses])), features)


def test_few_subjects_without_events_are_not_trained_on(tmp_path):
    dataset = load_site(write_site(tmp_path, EVENTS.filter(SUBJECT < 96)))
    assert sorted([*dataset.training.subject_ids, *dataset.validation.subject_ids]) == list(range(96))
    assert "4 of 100 rows have no event" in dataset.warnings[0]
    with pytest.warns(DataWarning, match="4 of 100 rows have no event"):
        assert len(load_rows(tmp_path)) == SUBJECT_COUNT


@pytest.mark.parametrize("time", [None, datetime(1899, 12, 30)])
def test_single_result_without_a_valid_time_does_not_leak(tmp_path, time):
    directory = write_site(tmp_path / "defective", pl.concat([EVENTS, create_events([(7, time, "BUN", 90)])]))
    with pytest.warns(DataWarning, match="'BUN' .* 1 of 100 .* ignored"):
        np.testing.assert_array_equal(load_rows(directory), load_rows(write_site(tmp_path / "valid", EVENTS)))


@pytest.mark.parametrize(
    "mapping",
    [
        "local_code,unit,code,factor,offset\n肌酐,umol/L,CREATININE,0.01131222,\n肌酐,mg/dL,CREATININE,,\n"
        "TEMPERATURE,,TEMPERATURE,0.5555556,-17.77778\nhr,,,,\nHR,,HR,,\n",
        "\ufeffCodes\r\nLocal Code;Code;Factor;Offset;Unit;Remarks\r\n"
        "肌酐;creatinine;0,01131222;;µmol/l\r\n;;;;\r\n"
        "肌酐;creatinine\r\nTemperature;TEMPERATURE;0,5555556;-17,77778\r\nhr\r\nHR;HR\r\n",
    ],
    ids=["plain", "spreadsheet"],
)
def test_mapping_gives_the_features_of_the_schema_units(tmp_path, mapping):
    is_molar = (CODE == "CREATININE") & (SUBJECT < 50)
    events = replace_cells(
        CODE == "TEMPERATURE", VALUE, VALUE * 1.8 + 32, replace_cells(is_molar, VALUE, VALUE * 88.4)
    )
    events = pl.concat([events, create_events([(1, NOW, "hr", 3)])]).with_columns(
        CODE.replace("CREATININE", "肌酐"),
        unit=pl.when(is_molar).then(pl.lit("μmol/L")).otherwise(pl.lit("MG/DL")),
    )
    with pytest.raises(DataMismatchError):
        load_site(write_site(tmp_path / "local", events))
    directory = write_site(tmp_path / "local", events, mapping)
    assert load_site(directory).warnings == ()
    expected = load_rows(write_site(tmp_path / "valid", EVENTS))
    np.testing.assert_allclose(load_rows(directory), expected, atol=1e-4)
    np.testing.assert_allclose(load_indexed_rows(directory).features[:], expected, atol=1e-4)
    (directory / MAPPING_FILE).unlink()
    with pytest.raises(DataMismatchError):
        load_site(directory)


@pytest.mark.parametrize(
    ("mismatch", "part", "other_part"),
    [("urea_millimoles", "yes", "times"), ("untimed_results", "times", "yes")],
)
def test_verified_part_of_a_code_is_exempt(tmp_path, mismatch, part, other_part):
    def load_verified_site(cell):
        return load_site(
            write_site(tmp_path, MISMATCHES[mismatch][0], f"local_code,code,verified\nBUN,BUN,{cell}")
        )

    assert load_verified_site(part).warnings == load_verified_site("all").warnings == ()
    with pytest.raises(DataMismatchError):
        load_verified_site(other_part)


def test_a_verified_code_must_still_have_the_stated_unit(tmp_path):
    events = EVENTS.with_columns(unit=pl.lit("mmol/L"))
    write_site(tmp_path, events, "local_code,code,verified\nBUN,BUN,yes")
    with pytest.raises(DataMismatchError, match="'mmol/L', but the schema has 'mg/dL'"):
        load_site(tmp_path, [replace(FEATURES[0], unit="mg/dL")])


@pytest.mark.parametrize(
    ("mapping", "message"),
    [
        ("local_code,code,scale\nBUN,BUN,2", "unknown column 'scale'"),
        ("local_code,code,factor\nBUN,BUN,1/3", "line 2: factor '1/3' is not a finite number"),
        ("local_code,code,factor\nBUN,BUN,0", "factor is 0"),
        ("local_code,code,factor\nBUN,BUN,88.4", "'BUN' has values around"),
        ("local_code,code\nBUN,HR\nBUN,BUN", "line 3: an earlier line"),
        ("local_code,code\n,HR", "local_code is empty"),
        ("local_code,unit,code\nBUN,mg/dL,HR", "maps 'BUN', but not in unit ''"),
        ("local_code,unit,code,factor\nBUN,mmol/L,BUN,1.2", "maps 'BUN', but not in unit ''"),
        ("local_code,code,factor\nBUN,,1.2", "line 2: code is empty"),
        ("local_code,code,offset\nBUN,,3", "line 2: code is empty"),
        ("local_code,code,verified\nBUN,,yes", "line 2: code is empty"),
        ("local_code,code,factor\nBUN,BUN,#N/A", "line 2: factor is #N/A"),
        ("local_code,code,factor\nBUN,BUN,N/A", "line 2: factor is N/A"),
        ("local_code,code\nBUN,#REF!", "line 2: code is #REF!"),
    ],
)
def test_invalid_mapping_names_the_cause(tmp_path, mapping, message):
    with pytest.raises(DataError, match=message):
        load_site(write_site(tmp_path, EVENTS, mapping))


def test_mapping_to_an_unknown_code_is_reported(tmp_path):
    (warning,) = load_site(write_site(tmp_path, EVENTS, "local_code,code\nBUN,UREA")).warnings
    assert "maps to 'UREA', which the schema lacks" in warning


def test_conversion_that_matches_no_result_is_reported(tmp_path):
    events = EVENTS.with_columns(unit=pl.lit("mg/dL"))
    mapping = "local_code,unit,code,factor\nBUN,mmol/L,BUN,2.8\n"
    with pytest.raises(DataMismatchError, match="no line matches the results of 'BUN' in unit 'mg/dL'"):
        load_site(write_site(tmp_path, events, mapping))
    assert load_site(tmp_path, [replace(FEATURES[0], unit="mg/dL"), *FEATURES[1:]]).warnings == ()
    assert load_site(write_site(tmp_path, events, mapping + "BUN,mg/dL,BUN,\n")).warnings == ()
    (warning,) = load_site(write_site(tmp_path, events, "local_code,code,factor\nBNU,BUN,2.8")).warnings
    assert "converts 'bnu' to 'BUN'" in warning


def write_partly_tested_site(directory, tested_count, admission_code, hours):
    events = [(subject, subtract_hours(hours), admission_code, None) for subject in range(SUBJECT_COUNT)]
    events += [(subject, subtract_hours(hours), "SEX", None) for subject in range(SUBJECT_COUNT)]
    return write_site(directory, pl.concat([EVENTS.filter(tested_count > SUBJECT), create_events(events)]))


@pytest.mark.parametrize("tested_count", [80, 40])
def test_admitted_subjects_without_results_are_trained_on(tmp_path, tested_count):
    dataset = load_site(write_partly_tested_site(tmp_path, tested_count, "ADMISSION", 10))
    assert dataset.training.row_count + dataset.validation.row_count == SUBJECT_COUNT
    assert f"{SUBJECT_COUNT - tested_count} of 100 rows have no code of the schema" in dataset.warnings[0]


@pytest.mark.parametrize("hours", [34, 36], ids=["time", "date"])
def test_events_at_the_birth_do_not_hide_a_missing_shard(tmp_path, hours):
    with pytest.raises(DataMismatchError, match="20 of 100 rows have no event with a time"):
        load_site(write_partly_tested_site(tmp_path, 80, "MEDS_BIRTH", hours))


def test_site_without_a_department_is_told_every_absent_code(tmp_path):
    ventilator = [FeatureSpec(code=f"VENTILATOR_{index}", mean=9, std=3) for index in range(12)]
    ward_tests = EVENTS.with_columns(code="WARD_TEST_" + CODE.str.slice(0, 1))
    dataset = load_site(write_site(tmp_path, pl.concat([EVENTS, ward_tests])), (*FEATURES, *ventilator))
    (warning,) = dataset.warnings
    assert all(repr(spec.code) in warning for spec in ventilator)


@pytest.mark.parametrize(
    ("local_code", "code", "is_match"),
    [
        ("ICD10//E11.9", "ICD10//E119", True),
        ("icd10:s72001a", "ICD10//S72.001A", True),
        ("DIAGNOSIS//ICD//9//401.9", "DIAGNOSIS//ICD//9//4019", True),
        ("I48.0", "I480", True),
        ("\uff28\uff32", "HR", True),
        ("Heart Rate", "HEART_RATE", True),
        ("DOSE//12.5", "DOSE//125", False),
        ("BLOOD_GROUP//A-", "BLOOD_GROUP//A+", False),
        ("NEUTROPHILS#", "NEUTROPHILS%", False),
    ],
)
def test_spellings_of_a_code_match(local_code, code, is_match):
    assert CodeMatcher([FeatureSpec(code=code)]).find_index(local_code) == (0 if is_match else None)


@pytest.mark.parametrize(
    "template", ["ICD-9//0{}", "ICD9//{}", "ICD9//{}.0", "DX:ICD9CM:0{}", "ICD9//CM//0{}"]
)
def test_codes_that_resemble_absent_ones_are_named(tmp_path, template):
    drugs = [f"DRUG//{index}" for index in range(20)]
    features = (*FEATURES, *(FeatureSpec(code=code) for code in drugs))
    features += tuple(FeatureSpec(code=f"ICD9//0{3800 + index}") for index in range(10))

    def load_renamed_site(renamed_count):
        codes = drugs + [
            (template if index < renamed_count else "ICD9//0{}").format(3800 + index) for index in range(10)
        ]
        events = create_events([(subject, NOW, code, None) for subject, code in enumerate(codes)])
        return load_site(write_site(tmp_path, pl.concat([EVENTS, events])), features)

    (warning,) = load_renamed_site(1).warnings
    assert f"{template.format(3800)!r} resemble 'ICD9//03800'" in warning
    with pytest.raises(DataMismatchError, match="resemble 'ICD9//03800'"):
        load_renamed_site(10)


def test_family_with_only_local_codes_is_reported(tmp_path):
    def load_replaced_site(**scaling):
        features = [FeatureSpec(code=f"FAMILY//{name}", **scaling) for name in "ABCDEFGHIJ"]
        events = [(subject, NOW, f"FAMILY//{subject % 12}", scaling.get("mean")) for subject in range(100)]
        return load_site(
            write_site(tmp_path, pl.concat([EVENTS, create_events(events)])), (*FEATURES, *features)
        )

    (warning,) = load_replaced_site().warnings
    assert "'FAMILY//J'; if they have local names, such as 'FAMILY//0'" in warning
    with pytest.raises(DataMismatchError, match="such as 'FAMILY//0'"):
        load_replaced_site(mean=5, std=1)


@pytest.mark.parametrize(
    ("mean", "std", "value", "is_missing"),
    [
        (170, 20, -1, True),
        (1.4, 1.3, -1, True),
        (85, 16, 9999, True),
        (0, 4, -999, True),
        (0, 4, -1, False),
        (0, 4, -9, False),
        (140, 50, 999, False),
    ],
)
def test_a_sentinel_is_an_event_without_a_value(tmp_path, mean, std, value, is_missing):
    def load_value(value, mapping=None):
        events = [(subject, NOW, "X", mean + std * (subject % 3 - 1) / 2) for subject in range(SUBJECT_COUNT)]
        write_site(tmp_path, [*events, (0, subtract_hours(1), "X", value)], mapping)
        return load_rows(tmp_path, [FeatureSpec(code="X", mean=mean, std=std)])

    expected = load_value(None)
    assert (load_value(value) == expected).all() == is_missing
    assert (load_value(value, "local_code,code,verified\nX,X,yes") != expected).any()


@pytest.mark.parametrize("sentinel", [-1, 999, 9999])
def test_a_converted_sentinel_is_an_event_without_a_value(tmp_path, sentinel):
    def load_value(value):
        events = [(subject, NOW, "X", 9 + subject % 19) for subject in range(SUBJECT_COUNT)]
        write_site(
            tmp_path, [*events, (0, subtract_hours(1), "X", value)], "local_code,code,factor\nX,X,0.111"
        )
        return load_rows(tmp_path, [FeatureSpec(code="X", mean=2, std=1.5)])

    np.testing.assert_array_equal(load_value(sentinel), load_value(None))
