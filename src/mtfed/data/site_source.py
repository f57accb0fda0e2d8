"""What a site's dataset depends on. Nothing here imports Polars."""

import functools
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from mtfed.data.features import FEATURE_FORMAT_VERSION
from mtfed.data.read_policy import ReadPolicy
from mtfed.data.rules.records import DataRules, MappingRecord
from mtfed.data.rules.selection import read_directory_rules
from mtfed.protocol.base import Digest, encode, hash_bytes
from mtfed.protocol.definition import FeatureSpec


@dataclass(frozen=True, kw_only=True)
class SiteSource:
    directory: Path
    fingerprint: str
    features: Sequence[FeatureSpec]
    task_types: Mapping[str, str]
    policy: ReadPolicy
    rules_path: Path | None
    pinned_lines: tuple[MappingRecord, ...] = ()

    @functools.cached_property
    def schema_key(self) -> Digest:
        return hash_bytes(encode([FEATURE_FORMAT_VERSION, self.features, self.policy]))

    def read_rules(self) -> DataRules:
        rules = read_directory_rules(self.directory, self.rules_path)
        return replace(rules, mapping=self.pinned_lines) if self.pinned_lines else rules

    def compute_key(self, rules: DataRules) -> Digest:
        return hash_bytes(encode([self.schema_key, self.fingerprint, self.task_types, rules]))
