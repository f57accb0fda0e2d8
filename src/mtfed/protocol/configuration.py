"""Reading and writing TOML files, among them federation.toml."""

import difflib
import os
import re
import tomllib
import unicodedata
from pathlib import Path
from typing import Literal

import msgspec
import tomli_w
from msgspec import inspect

from mtfed.protocol.base import Count, Struct, T, encode
from mtfed.protocol.definition import DefinitionVersion
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.settings import Settings

_MAXIMUM_TASK_NAME_SIZE = 200
"""A file name has at most 255 bytes, and commands add to a task's name."""
_MAXIMUM_SETTINGS_SIZE = 8 * 1024**2
"""They are one value of the metadata store."""
_MAXIMUM_ENCODER_NOISE = 1000
"""At this factor, a task's noise is that of 600,000 events. Stored settings can have a higher one."""


class ModelConfiguration(Struct, frozen=True, kw_only=True):
    encoder: str = "small"
    version: DefinitionVersion | None = None
    """The architecture of a built-in encoder. By default it stays as it is, and a new one is the latest."""
    initial_weights: Path | None = None
    """A safetensors file with the encoder's starting weights."""


class FederationConfiguration(Settings, frozen=True, kw_only=True):
    """The contents of federation.toml."""

    format_version: Literal[1] = 1
    name: str
    features: Path
    seed: Count = 0
    model: ModelConfiguration = ModelConfiguration()

    def __post_init__(self) -> None:
        for site_id, site in self.sites.items():
            if unknown_tasks := sorted(set(site.tasks or ()) - self.tasks.keys()):
                raise ValueError(f"sites.{site_id}.tasks names {unknown_tasks}, which are not under [tasks]")
        for name, task in self.tasks.items():
            if unknown_tasks := sorted(task.related.keys() - (self.tasks.keys() - {name})):
                raise ValueError(
                    f"tasks.{name}.related names {unknown_tasks}, expected other tasks of [tasks]"
                )

    def get_settings(self) -> Settings:
        """Raise `ConfigurationError` for settings that a replica or a site could not store or use."""
        settings = Settings(**{name: getattr(self, name) for name in Settings.__struct_fields__})
        for task in settings.tasks:
            if len(task.encode()) > _MAXIMUM_TASK_NAME_SIZE:
                raise ConfigurationError(
                    f"the name of task {task} has over {_MAXIMUM_TASK_NAME_SIZE} bytes in UTF-8, "
                    "which is too long for its file names"
                )
        if (noise := settings.training.encoder_noise or 0) > _MAXIMUM_ENCODER_NOISE:
            raise ConfigurationError(
                f"training.encoder_noise is {noise:g}, expected at most {_MAXIMUM_ENCODER_NOISE}"
            )
        if (size := len(encode(settings))) > _MAXIMUM_SETTINGS_SIZE:
            raise ConfigurationError(
                f"the settings have {size:,} bytes, and at most {_MAXIMUM_SETTINGS_SIZE:,} can be stored; "
                "remove some [sites.NAME] tables"
            )
        return settings


def read_toml(path: Path, value_type: type[T]) -> T:
    """Read and validate the TOML file at `path`. `Path` fields are relative to the file."""

    def resolve_path(_: type, value: object) -> Path:
        if not isinstance(value, str):
            raise TypeError(f"Expected a path, got `{type(value).__name__}`")
        return path.absolute().parent / os.path.expanduser(value)  # noqa: PTH111 (it never raises)

    try:
        text = path.read_text(encoding="utf-8-sig")
        document = _check_words(tomllib.loads(text), inspect.type_info(value_type), "$")
        return msgspec.convert(document, value_type, strict=False, dec_hook=resolve_path)
    except OSError as error:
        raise ConfigurationError(f"cannot read {path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise ConfigurationError(f"{path} is not UTF-8 text; save it as UTF-8") from error
    except tomllib.TOMLDecodeError as error:
        raise ConfigurationError(f"{path}: {error}{_name_invalid_character(str(error), text)}") from error
    except msgspec.ValidationError as error:
        raise ConfigurationError(f"{path}: {error}") from error


def _check_words(value: object, value_type: inspect.Type, location: str) -> object:
    """Refuse an unknown key or choice, and return `value` with each choice in lower case."""
    match value_type, value:
        case inspect.UnionType(types=types), _:
            for member in types:
                value = _check_words(value, member, location)
        case inspect.LiteralType(values=choices) | inspect.EnumType(cls=choices), str(choice):
            value = unicodedata.normalize("NFKC", choice).strip().lower()
            _require_word("choice", value, list(map(str, choices)), location)
        case inspect.StructType(fields=fields), dict(table):
            field_types = {field.encode_name: field.type for field in fields}
            for key in table:
                _require_word("field", key, list(field_types), location)
            return {key: _check_words(table[key], field_types[key], f"{location}.{key}") for key in table}
        case inspect.DictType(value_type=child_type), dict(table):
            return {key: _check_words(table[key], child_type, f"{location}.{key}") for key in table}
        case inspect.CollectionType(item_type=child_type), list(items):
            return [
                _check_words(item, child_type, f"{location}[{index}]") for index, item in enumerate(items)
            ]
    return value


def _require_word(kind: str, word: str, known_words: list[str], location: str) -> None:
    if word not in known_words:
        matches = difflib.get_close_matches(word.lower(), known_words, 1)
        hint = f"did you mean `{matches[0]}`?" if matches else f"expected one of {', '.join(known_words)}"
        raise msgspec.ValidationError(f"unknown {kind} `{word}` at `{location}`; {hint}")


def _name_invalid_character(message: str, text: str) -> str:
    """Name a no-break space or a typographic quote at the position that `message` gives.

    The line itself is not quoted, because it may hold a password.
    """
    if match := re.search(r"line (\d+), column (\d+)", message):
        character = text.split("\n")[int(match[1]) - 1][int(match[2]) - 1 : int(match[2])]
        if not character.isascii():
            return f"; replace the {unicodedata.name(character, 'character').lower()} there with ASCII"
    return ""


def format_toml(value: Struct) -> bytes:
    """Return the TOML document that `read_toml` reads as `value`. Fields that are None are omitted."""

    def omit_none(item: object) -> object:
        if isinstance(item, dict):
            return {key: omit_none(child) for key, child in item.items() if child is not None}
        return [omit_none(child) for child in item] if isinstance(item, list | tuple) else item

    document = omit_none(msgspec.to_builtins(value, enc_hook=str))
    assert isinstance(document, dict)
    return tomli_w.dumps(document).encode()
