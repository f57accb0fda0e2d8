"""Comparing the names of units, as laboratory systems and people spell them."""

import functools
import re
import unicodedata

from mtfed.data.sources.csv.table import MISSING_MARKERS

_UNSTATED_UNITS = MISSING_MARKERS | {"unk", "unknown", "?"}
_SPELLINGS = {
    "g": "gm gms gram grams gramme grammes",
    "l": "liter liters litre litres ltr",
    "mol": "mole moles",
    "eq": "equiv",
    "u": "iu ui unit units intunit intunits",
    "m": "meter meters metre metres",
    "s": "sec secs second seconds 秒",
    "min": "mins minute minutes 分 分钟",
    "h": "hr hrs hour hours 小时",
    "d": "day days 天",
    "night": "nights 晚",
    "wk": "wks week weeks 周",
    "mo": "mos month months 月",
    "a": "y yr yrs year years yo yearsold 岁 年",
    "lb": "lbs pound pounds lb_av",
    "in": "inch inches in_i",
    "c": "°c degc degreec degreesc cel celsius degreescelsius",
    "f": "°f degf degreef degreesf fahrenheit degreesfahrenheit",
    "%": "percent pct",
    "mmhg": "torr",
    "ml": "cc",
    "ul": "mm3 cumm cmm",
    "fl": "um3 \u03bcm3",
    "": "1 # cell cells count beat beats breath breaths insp 次",
    "10^3": "k thou thous thousand 1000",
    "10^6": "mil mill million",
    "copies": "cop copy",
    "log10copies": "log10cop logcopies",
}
_SYMBOLS = {spelling: symbol for symbol, spellings in _SPELLINGS.items() for spelling in spellings.split()}
_OTHER_SYMBOLS = {
    "cmh2o",
    "kpa",
    "mbar",
    "mosm",
    "mosmol",
    "ukat",
    "\u03bckat",
    "kcal",
    "m2",
    "1.73m2",
    "hpf",
    "oz",
}
_REPLACEMENTS = (
    (r"\bper\b", "/"),
    # An annotation of a unit can change its scale, as FEU and DDU do. One that stands alone names a count.
    (r"(?<=[a-z\]])\s*\{(?!calc)(.*?)\}", r"\1"),
    (r"[\s\[\]()]|\{.*?\}|\.$", ""),
    (r"^(bpm|rpm)$", "/min"),
    (r"^lpm$", "l/min"),
    (r"(?<=m)\^(?=[23])|(?<=^mosm/kg)h2o$", ""),
    (r"^(m?g|gm)%$", r"\1/dl"),
    (r"100ml$", "dl"),
    (
        r"^(?:[x\u00d7*]|1[x\u00d7*])?(?:10(?:\*\*|[*^e~])\+?(\d\d?)|10([3-9]|1[0-2])|1e\+?0?(\d\d?))(?=/)",
        r"10^\1\2\3",
    ),
    (r"^(?:万|10,?000)(?=/)", "10^4"),
    # UCUM also writes a quotient as a product with an exponent, as in mmol.L-1.
    (r"(?<=[a-z1])[.\u00b7\u22c5*]([a-z\u03bc]+)\^?[-\u2212]1", r"/\1"),
    (r"^([a-z]+)\^?[-\u2212]1$", r"/\1"),
    (r"^m(?=/(ul|mcl|mm3)$)", "10^6"),
)
_PREFIX_EXPONENTS = {
    prefix: exponent
    for exponent, prefixes in {
        3: "k kilo",
        -1: "d deci",
        -2: "c centi",
        -3: "m milli",
        -6: "u mc micro \u03bc",
        -9: "n nano",
        -12: "p pico",
        -15: "f femto",
    }.items()
    for prefix in prefixes.split()
}
_PREFIXED_SYMBOLS = ("g", "l", "mol", "eq", "u", "m", "s")
_POLYVALENT_ION = re.compile(r"calci|magnes|phos|sul(?:f|ph)at|[钙镁磷]|(?<![a-z])(?:i?ca|mg|po4)(?![a-z])")
_POLYVALENT_MEAN_LIMITS = {"10^-3 mol/l": 3.0, "10^-3 eq/l": 6.0}
"""By `normalize_unit`. Total calcium has the highest mean, 2.4 mmol/L."""
_BLOOD_VARIATION_LIMIT = 0.4
"""Of the coefficient of variation. Urine has polyvalent ions above those means, but varies more."""
_MONOVALENT_ION = re.compile(
    r"sodium|natrium|potassium|kalium|chlorid|bicarb|lactate|lithium|anion.?gap|base.?excess|[钠钾氯]"
    r"|(?<![a-z])(?:na|k|cl|hco3|t?co2)(?![a-z\d])"
)


@functools.lru_cache(maxsize=4096)
def normalize_unit(unit: str | None) -> str:
    """Return a key that is equal for equal units, such as `ng/mL` and `mcg/L`. It is empty for no unit."""
    text = unicodedata.normalize("NFKC", (unit or "").replace("\u00ba", "°")).casefold().strip()
    if text in _UNSTATED_UNITS:
        return ""
    for pattern, replacement in _REPLACEMENTS:
        text = re.sub(pattern, replacement, text)
    exponents, symbols = zip(*map(_parse_term, text.split("/")), strict=True)
    return f"10^{exponents[0] - sum(exponents[1:])} {'/'.join(symbols)}"


def is_known_unit(unit: str) -> bool:
    """Tell a unit of measurement from other text, such as the name of a ward."""
    symbols = normalize_unit(unit).partition(" ")[2].split("/")
    return symbols != [""] and all(symbol in _SPELLINGS or symbol in _OTHER_SYMBOLS for symbol in symbols)


def is_volume_unit(unit: str) -> bool:
    return normalize_unit(unit) in map(normalize_unit, ("L", "dL", "mL"))


def find_conversion_exponent(unit: str, new_unit: str) -> int | None:
    """Return the power of ten that converts a value, if two stated units differ only in their prefixes."""
    (power, symbols), (new_power, new_symbols) = (
        normalize_unit(name).split(" ", 1) for name in (unit, new_unit)
    )
    return (
        int(power.removeprefix("10^")) - int(new_power.removeprefix("10^"))
        if symbols == new_symbols
        else None
    )


def is_equal_by_valence(
    code: str, unit: str, reference_unit: str, *, mean: float | None, reference_scaling: tuple[float, float]
) -> bool:
    """Decide whether `mEq/L` is `mmol/L` for `code`, as for sodium. Calcium has a factor of 2.

    If `code` names no known ion, the mean and std in `reference_scaling` decide, and then a cohort's `mean`.
    """
    keys = {normalize_unit(name).replace(" eq", " mol") for name in (unit, reference_unit)}
    if len(keys) > 1 or _POLYVALENT_ION.search(code.casefold()):
        return False
    if _MONOVALENT_ION.search(code.casefold()) or _has_monovalent_range(reference_unit, *reference_scaling):
        return True
    means = () if mean is None else (mean, reference_scaling[0])
    return bool(means) and (max(means) < 1.4 * min(means) or min(means) < 0)


def _has_monovalent_range(unit: str, mean: float, std: float) -> bool:
    """Recognize a signed base excess, or a narrow range above that of every polyvalent ion in blood."""
    limit = _POLYVALENT_MEAN_LIMITS.get(normalize_unit(unit))
    return limit is not None and (std > 3 * mean or (mean > limit and std < _BLOOD_VARIATION_LIMIT * mean))


def _parse_term(term: str) -> tuple[int, str]:
    """Return the power of ten and the symbol of a term such as `mcg`."""
    term = _SYMBOLS.get(term, term)
    if match := re.fullmatch(r"10\^(\d{1,2})", term):
        return int(match[1]), ""
    for prefix, exponent in _PREFIX_EXPONENTS.items():
        rest = term.removeprefix(prefix)
        if rest != term and (symbol := _SYMBOLS.get(rest, rest)) in _PREFIXED_SYMBOLS:
            return exponent, symbol
    return 0, term
