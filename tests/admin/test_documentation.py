"""docs/deployment.md must list every configuration key with its current default."""

import re
import tomllib
from pathlib import Path

import msgspec
import pytest
from msgspec.inspect import DictType, StructType, type_info

from mtfed.protocol.cluster import ReplicaConfiguration
from mtfed.protocol.configuration import FederationConfiguration

DOCUMENT = (Path(__file__).parents[2] / "docs" / "deployment.md").read_text(encoding="utf-8")
OBSOLETE_KEYS_PARAGRAPH = DOCUMENT.split("have no effect")[1].split("\n\n")[0]


def list_defaults(struct, prefix=""):
    for field in struct.fields:
        if isinstance(field.type, StructType):
            yield from list_defaults(field.type, f"{prefix}{field.name}.")
        elif isinstance(field.type, DictType) and isinstance(field.type.value_type, StructType):
            yield from list_defaults(field.type.value_type, f"{prefix}{field.name}.NAME.")
        elif f"`{field.name}`" not in OBSOLETE_KEYS_PARAGRAPH:
            yield prefix + field.name, None if field.default is msgspec.NODEFAULT else field.default


@pytest.mark.parametrize(
    ("file_name", "configuration_type"),
    [("federation.toml", FederationConfiguration), ("replica.toml", ReplicaConfiguration)],
)
def test_reference_lists_every_key_with_its_default(file_name, configuration_type):
    section = DOCUMENT.split(f"\n## {file_name}\n")[1].split("\n## ")[0]
    documented_defaults = {
        key: tomllib.loads(f"value = {literal}")["value"] if literal else None
        for key, literal in re.findall(r"^\| `(\S+)` \| (?:`(.+?)`)?", section, flags=re.MULTILINE)
    }
    assert documented_defaults == dict(list_defaults(type_info(configuration_type)))
