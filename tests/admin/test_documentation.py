"""docs/deployment.md must list every configuration key with its current default."""

import re
import tomllib
from pathlib import Path

import msgspec
import pytest
from msgspec.inspect import DictType, StructType, type_info

from mtfed.protocol.cluster import ReplicaConfiguration
from mtfed.protocol.configuration import FederationConfiguration

DOCUMENT_PATH = Path(__file__).parents[2] / "docs" / "deployment.md"


def list_defaults(struct, prefix=""):
    obsolete_names = {
        field.name for field in msgspec.structs.fields(struct.cls) if field.default is msgspec.UNSET
    }
    for field in struct.fields:
        if isinstance(field.type, StructType):
            yield from list_defaults(field.type, f"{prefix}{field.name}.")
        elif isinstance(field.type, DictType) and isinstance(field.type.value_type, StructType):
            yield from list_defaults(field.type.value_type, f"{prefix}{field.name}.NAME.")
        elif field.name not in obsolete_names:
            yield prefix + field.name, None if field.default is msgspec.NODEFAULT else field.default


@pytest.mark.parametrize(
    ("file_name", "configuration_type"),
    [("federation.toml", FederationConfiguration), ("replica.toml", ReplicaConfiguration)],
)
def test_reference_lists_every_key_with_its_default(file_name, configuration_type):
    section = DOCUMENT_PATH.read_text(encoding="utf-8").split(f"\n## {file_name}\n")[1].split("\n## ")[0]
    documented_defaults = {
        key: tomllib.loads(f"value = {literal}")["value"] if literal else None
        for key, literal in re.findall(r"^\| `(\S+)` \| (?:`(.+?)`)?", section, flags=re.MULTILINE)
    }
    assert documented_defaults == dict(list_defaults(type_info(configuration_type)))
