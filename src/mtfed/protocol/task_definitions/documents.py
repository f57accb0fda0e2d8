"""Reading and checking a definition. Its canonical JSON text is sent to the sites, which accept its hash."""

import graphlib
import re
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec
import yaml
from msgspec.structs import replace

from mtfed.protocol.base import Digest, hash_bytes
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.settings import MAXIMUM_DEFINITION_LENGTH
from mtfed.protocol.task_definitions.records import SPECIAL_PREDICATES, TaskDefinition

_NULLS = ("", "~", "null", "Null", "NULL", "None")
_IGNORED_KEYS = ("description", "metadata")


class _Loader(yaml.BaseLoader):
    """Every scalar stays text, so that the code 038.90 or NO keeps its spelling."""

    def construct_mapping(self, node: yaml.MappingNode, deep: bool = False) -> dict[Any, Any]:
        if len(mapping := super().construct_mapping(node, deep)) < len(node.value):
            raise yaml.MarkedYAMLError(
                problem="a key is repeated in the mapping", problem_mark=node.start_mark
            )
        values = {key: None if value in _NULLS else value for key, value in mapping.items()}
        return {key: value for key, value in values.items() if value is not None or key in ("start", "end")}


def read_definition(path: Path) -> str:
    """Return the canonical text of the YAML file. It has no comment, description or unused predicate."""
    try:
        if path.stat().st_size > 16 * MAXIMUM_DEFINITION_LENGTH:
            raise ValueError(f"it has over {16 * MAXIMUM_DEFINITION_LENGTH:,} bytes")
        document = yaml.load(path.read_text(encoding="utf-8-sig"), _Loader)
        if isinstance(document, dict):
            document = {key: value for key, value in document.items() if key not in _IGNORED_KEYS}
        definition = msgspec.convert(document, TaskDefinition, strict=False)
        used = _check_references(definition)
    except OSError as error:
        raise ConfigurationError(f"cannot read {path}: {error.strerror}") from error
    except (yaml.YAMLError, msgspec.ValidationError, ValueError, RecursionError) as error:
        cause = re.sub(r"`str` matching regex '.*'", "a name of letters, digits and underscores", str(error))
        raise ConfigurationError(f"{path} is no task definition: {cause}") from error
    predicates = {name: item for name, item in definition.predicates.items() if name in used}
    text = msgspec.json.encode(replace(definition, predicates=predicates), order="sorted").decode()
    if len(text) > MAXIMUM_DEFINITION_LENGTH:
        raise ConfigurationError(
            f"{path} has over {MAXIMUM_DEFINITION_LENGTH:,} characters without its comments"
        )
    return text


def decode_definition(text: str) -> TaskDefinition:
    try:
        _check_references(definition := msgspec.json.decode(text, type=TaskDefinition))
    except (msgspec.DecodeError, ValueError) as error:
        raise ConfigurationError(f"invalid task definition: {error}") from error
    return definition


def hash_definition(text: str) -> Digest:
    return hash_bytes(text.encode())


def format_definition(text: str) -> str:
    """Return YAML that `read_definition` reads as `text`."""
    document = msgspec.json.decode(msgspec.json.encode(decode_definition(text)))
    return yaml.safe_dump(document, sort_keys=False, default_flow_style=None, allow_unicode=True, width=100)


def _check_references(definition: TaskDefinition) -> list[str]:
    """Return the used predicates."""
    for key in ("label", "index_timestamp"):
        if (count := sum(bool(getattr(window, key)) for window in definition.windows.values())) != 1:
            raise ValueError(f"exactly one window needs `{key}`, but {count} have it")
    used = definition.list_used_predicates()
    for name in used:
        if name not in definition.predicates and name not in SPECIAL_PREDICATES:
            raise ValueError(f"the predicate {name!r} is not defined")
        if name in definition.predicates and definition.predicates[name].code == "???":
            raise ValueError(f"the predicate {name!r} has no code yet")
    if any(item.expr or item.change_from_baseline for item in definition.patient_demographics.values()):
        raise ValueError("each of `patient_demographics` needs a plain `code`")
    for name in definition.stays.list_predicates() if definition.stays else ():
        if name in SPECIAL_PREDICATES or definition.predicates[name].expr:
            raise ValueError(f"the predicate {name!r} of `stays` needs a `code`")
    references = {name: [item.reference] if item else [] for name, item in definition.iterate_boundaries()}
    for name, (reference,) in ((name, items) for name, items in references.items() if items):
        if reference != "trigger" and reference not in references:
            raise ValueError(f"{name} refers to {reference!r}, which is no trigger or boundary of a window")
    _refuse_cycle(references)
    _refuse_cycle({name: item.list_inputs() for name, item in definition.predicates.items()})
    return used


def _refuse_cycle(graph: Mapping[str, Sequence[str]]) -> None:
    try:
        graphlib.TopologicalSorter(graph).prepare()
    except graphlib.CycleError as error:
        raise ValueError(f"{' and '.join(dict.fromkeys(error.args[1]))} refer to each other") from error
