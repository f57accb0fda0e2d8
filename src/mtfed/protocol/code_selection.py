"""Which of a schema's codes have dense weights. Their number is limited, and so is the size of a round."""

from collections.abc import Sequence
from itertools import islice
from typing import NamedTuple

from mtfed.protocol.definition import FeatureSpec

BIRTH_CODE = "MEDS_BIRTH"


class CodeLimits(NamedTuple):
    with_value: int
    without_value: int


PRIMARY_LIMITS = CodeLimits(with_value=64, without_value=224)
"""Of a built-in encoder's input layer, from definition version 4 on. Its tail layer reads the other codes."""
EARLIER_PRIMARY_LIMITS = CodeLimits(with_value=4096, without_value=4096)
"""Of the earlier definition versions, whose stored schemas have no more codes."""
PATH_LIMITS = CodeLimits(with_value=512, without_value=224)
"""Of a linear path, which then adds at most 48 kB to an update of its task, or 94 kB with its residual."""


def mark_first_codes(features: Sequence[FeatureSpec], limits: CodeLimits) -> list[bool]:
    """Select the age, and the first codes of each kind. Appending a code changes no other code's result."""
    indexes = _select_first_codes(features, limits)
    return [index in indexes for index in range(len(features))]


def list_path_features(features: Sequence[FeatureSpec]) -> list[FeatureSpec]:
    return [features[index] for index in sorted(_select_first_codes(features, PATH_LIMITS))]


def count_path_codes(features: Sequence[FeatureSpec]) -> int:
    return len(list_path_features(features))


def count_primary_codes(features: Sequence[FeatureSpec]) -> int:
    return len(_select_first_codes(features, PRIMARY_LIMITS))


def _select_first_codes(features: Sequence[FeatureSpec], limits: CodeLimits) -> set[int]:
    with_value = (index for index, feature in enumerate(features) if feature.mean is not None)
    without_value = (index for index, feature in enumerate(features) if feature.mean is None)
    ages = [index for index, feature in enumerate(features) if feature.code == BIRTH_CODE]
    return {*islice(with_value, limits.with_value), *islice(without_value, limits.without_value), *ages}
