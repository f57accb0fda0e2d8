"""Which edits of features.csv give a model other inputs for the same events.

A comparison of two models' outputs starts from feature rows, so it cannot detect these.
"""

import math

from mtfed.data.rules.mapping import MappingRule
from mtfed.data.rules.result_words import find_schema_words
from mtfed.data.rules.unit_names import find_conversion_exponent, is_equal_by_valence, normalize_unit
from mtfed.protocol.definition import FeatureSpec

_CONVERSION_TOLERANCE = 0.01
"""The relative error of a ratio of a converted mean and std that have three significant digits."""


def needs_other_values(old: FeatureSpec, new: FeatureSpec) -> bool:
    """Return whether the scaling or the unit differs. Without a `kind`, a unit also decides about words."""
    old_words, new_words = (
        find_schema_words(spec, MappingRule(code=spec.code), is_category=False) for spec in (old, new)
    )
    return (old.mean, old.std) != (new.mean, new.std) or _has_other_unit(old, new) or old_words != new_words


def is_unit_conversion(old: FeatureSpec, new: FeatureSpec) -> bool:
    """Return whether `new` has another unit than `old`, and one factor converts both the mean and the std."""
    if old.mean is None or old.std is None or new.mean is None or new.std is None or old.std == new.std:
        return False
    has_one_factor = math.isclose(new.mean * old.std, old.mean * new.std, rel_tol=_CONVERSION_TOLERANCE)
    if not (has_one_factor and _has_other_unit(old, new)):
        return False
    exponent = find_conversion_exponent(old.unit or "", new.unit or "")
    error = 0 if exponent is None else math.log10(new.std) - math.log10(old.std) - exponent
    return abs(error) <= math.log10(1 + _CONVERSION_TOLERANCE)


def _has_other_unit(old: FeatureSpec, new: FeatureSpec) -> bool:
    """A site converts no value for a first unit, a removed one, or another spelling."""
    old_unit, new_unit = old.unit or "", new.unit or ""
    keys = {normalize_unit(old_unit), normalize_unit(new_unit)}
    if len(keys) == 1 or "" in keys or old.mean is None or old.std is None:
        return False
    return not is_equal_by_valence(
        old.code, new_unit, old_unit, mean=new.mean, reference_scaling=(old.mean, old.std)
    )
