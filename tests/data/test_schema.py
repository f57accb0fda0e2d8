"""Reading features.csv, deriving it, and comparing a site's data with it."""

import numpy as np
import pytest

from mtfed.data.derivation import derive_features
from mtfed.data.scaling import estimate_scaling
from mtfed.data.schema import (
    MAXIMUM_CODE_COUNT,
    read_features,
    read_new_features,
    write_features,
)
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError
from tests.data.samples import NOW, write_meds

NORMAL_VALUES = np.random.default_rng(0).normal(size=1000)


@pytest.mark.parametrize(
    "text",
    [
        "code,mean,std\n血小板,1200.5,1.125\nVENT,,\n",
        "\ufeffFeatures\r\n\r\nCode;Remark;STD;Mean\r\n血小板;x;1,125;1.200,5\r\n;;;\r\nVENT\r\n",
        'code\tmean\tstd\n"血小板"\t1,200.5\t1.125\nVENT\tNA\tNA',
    ],
)
def test_saved_forms_give_the_same_features(tmp_path, text):
    (tmp_path / "features.csv").write_bytes(text.encode())
    expected = (FeatureSpec(code="血小板", mean=1200.5, std=1.125), FeatureSpec(code="VENT"))
    assert read_features(tmp_path / "features.csv") == expected


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"", "lists no code"),
        (b"A,1,1\nA,2,2", "line 3: code 'A' is already on line 2"),
        (b"A,1,0", "positive std"),
        (b"A,1,", "leave both empty"),
        (b"A,inf,1", "mean 'inf' is not a finite number"),
        (b"A\x1b[2J,1,1", "has a control character"),
        (b"MEDS_BIRTH//YEAR,,", "with MEDS_BIRTH"),
        (b",1,1", "the code is empty"),
        (b'A,"1,250",1', "ambiguous"),
        ("血糖,1,1".encode("gb18030"), "save it as UTF-8"),
        pytest.param(
            b"\n".join(b"%d,," % index for index in range(MAXIMUM_CODE_COUNT + 1)),
            "more than 65535",
            id="limit",
        ),
    ],
)
def test_invalid_features_name_the_cause(tmp_path, content, message):
    (tmp_path / "features.csv").write_bytes(b"code,mean,std\n" + content)
    with pytest.raises(DataError, match=message):
        read_new_features(tmp_path / "features.csv")


def test_written_codes_stay_text_and_read_back(tmp_path):
    codes = ["=1+1", "-A", "'=B", "'C", 'a,"b" c', "NA"]
    features = tuple(FeatureSpec(code=code, mean=-1.125, std=1e-7) for code in codes)
    write_features(tmp_path / "features.csv", features)
    assert read_features(tmp_path / "features.csv") == features
    assert "\n'=1+1," in (tmp_path / "features.csv").read_text()


@pytest.mark.parametrize("invalid_values", [[-1] * 1500, [9999] * 300, [1e30, -1e30, 0], [1700] * 20])
def test_scaling_resists_sentinels_and_impossible_values(invalid_values):
    mean, std = estimate_scaling(np.concatenate([170 + 10 * NORMAL_VALUES, invalid_values]))
    assert mean == pytest.approx(170, abs=2)
    assert 9 < std < 15


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        ([0] * 5, (0, 1)),
        ([-1] * 5, (-1, 1)),
        ([-3, -1, 1] * 9, (-1, 1.633)),
        ([0] * 999 + [1], (0.001, 0.03161)),
    ],
)
def test_scaling_of_discrete_values(values, expected):
    assert estimate_scaling(np.array(values, np.float32)) == expected


def test_schema_keeps_the_commonest_codes_and_ignores_held_out_subjects(tmp_path):
    events = [
        (subject, NOW, code, value)
        for subject in (1, 2)
        for code, value in (("HR", 70 + 10 * subject), ("VENT", None))
    ]
    events += [(1, NOW, "RARE", 1)] * 9 + [(3, NOW, "HR", 500), (3, NOW, "RARE", 1), (1, NOW, "HR", np.inf)]
    directory = write_meds(tmp_path, events, splits={3: "held_out"})
    assert derive_features(directory, code_count=2) == (
        FeatureSpec(code="HR", mean=85, std=5, kind="measurement", is_static=False, minimum=0, maximum=255),
        FeatureSpec(code="VENT", kind="occurrence", is_static=False),
    )


@pytest.mark.parametrize("line", ["Total,11,3", "Grand total:,,", "合计,11,3", "```", "---,,"])
def test_a_footer_is_not_a_code(tmp_path, line):
    path = tmp_path / "features.csv"
    path.write_text(f"code,mean,std\nA,5,1\nTotal protein,6,2\n{line}\n", encoding="utf-8")
    with pytest.raises(DataError, match=r"line 4: .* is not a code"):
        read_features(path)
    features = (FeatureSpec(code=line.split(",")[0]),)
    write_features(path, features)
    assert read_features(path) == features


@pytest.mark.parametrize(
    "line",
    ["Prepared by the data team,,", "Exported 2024-03-01", "Source: LIS", "(2 rows)", "Page 1 of 1", "共2条"],
)
def test_a_last_line_of_free_text_is_not_a_code(tmp_path, line):
    path = tmp_path / "features.csv"
    path.write_text(f"code,mean,std\nTotal protein,6,2\nVENT,,\n\n{line}\n", encoding="utf-8")
    with pytest.raises(DataError, match=r"line 5: .* is not a code"):
        read_new_features(path)
    features = read_features(path)  # An existing model may have that code.
    write_features(path, features)
    assert read_new_features(path) == features


@pytest.mark.parametrize(
    "lines",
    ["Mechanical ventilation,,", "TO//Intensive Care Unit,,", "Mean blood pressure,8,1\nOn a ventilator,,"],
)
def test_a_last_code_may_have_several_words(tmp_path, lines):
    (tmp_path / "features.csv").write_text(f"code,mean,std\nA,5,1\n{lines}\n")
    assert len(read_new_features(tmp_path / "features.csv")) == 2 + lines.count("\n")
