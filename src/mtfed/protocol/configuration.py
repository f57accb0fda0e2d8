"""Reading and writing TOML files, among them federation.toml."""

import difflib
import functools
import re
import tomllib
import unicodedata
from pathlib import Path
from typing import Literal

import msgspec
import tomli_w

from mtfed.protocol.base import Count, Struct, T
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.settings import Settings


class ModelConfiguration(Struct, frozen=True, kw_only=True):
    encoder: str = "small"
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
            if unknown_tasks := sorted(set(site.tasks) - self.tasks.keys()):
                raise ValueError(f"sites.{site_id}.tasks names {unknown_tasks}, which are not under [tasks]")
        for name, task in self.tasks.items():
            if unknown_tasks := sorted(task.related.keys() - (self.tasks.keys() - {name})):
                raise ValueError(
                    f"tasks.{name}.related names {unknown_tasks}, expected other tasks of [tasks]"
                )

    def get_settings(self) -> Settings:
        return Settings(**{name: getattr(self, name) for name in Settings.__struct_fields__})


def read_toml(path: Path, value_type: type[T]) -> T:
    """Read and validate the TOML file at `path`. `Path` fields are relative to the file."""

    def resolve_path(_: type, value: object) -> Path:
        if not isinstance(value, str):
            raise TypeError(f"Expected a path, got `{type(value).__name__}`")
        return path.absolute().parent / Path(value).expanduser()

    try:
        text = path.read_text(encoding="utf-8-sig")
        document = _normalize_choices(tomllib.loads(text), msgspec.inspect.type_info(value_type))
        return msgspec.convert(document, value_type, strict=False, dec_hook=resolve_path)
    except OSError as error:
        raise ConfigurationError(f"cannot read {path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise ConfigurationError(f"{path} is not UTF-8 text; save it as UTF-8") from error
    except tomllib.TOMLDecodeError as error:
        raise ConfigurationError(f"{path}: {error}{_name_invalid_character(str(error), text)}") from error
    except msgspec.ValidationError as error:
        raise ConfigurationError(f"{path}: {error}{_suggest_correction(str(error), value_type)}") from error


def _normalize_choices(value: object, value_type: msgspec.inspect.Type | None) -> object:
    """Return `value` with each choice of an enumeration, such as "Binary", in lower case."""
    match value_type, value:
        case msgspec.inspect.UnionType(types=types), _:
            return functools.reduce(_normalize_choices, types, value)
        case msgspec.inspect.LiteralType() | msgspec.inspect.EnumType(), str(choice):
            return unicodedata.normalize("NFKC", choice).strip().lower()
        case msgspec.inspect.StructType(fields=fields), dict(table):
            field_types = {field.encode_name: field.type for field in fields}
            return {key: _normalize_choices(child, field_types.get(key)) for key, child in table.items()}
        case msgspec.inspect.DictType(value_type=child_type), dict(table):
            return {key: _normalize_choices(child, child_type) for key, child in table.items()}
        case msgspec.inspect.CollectionType(item_type=child_type), list(items):
            return [_normalize_choices(child, child_type) for child in items]
    return value


def _name_invalid_character(message: str, text: str) -> str:
    """Name a no-break space or a typographic quote at the position that `message` gives.

    The line itself is not quoted, because it may hold a password.
    """
    if match := re.search(r"line (\d+), column (\d+)", message):
        character = text.split("\n")[int(match[1]) - 1][int(match[2]) - 1 : int(match[2])]
        if not character.isascii():
            return f"; replace the {unicodedata.name(character, 'character').lower()} there with ASCII"
    return ""


def _suggest_correction(message: str, value_type: type) -> str:
    """Return a hint for an unknown key or choice that `message` quotes, or "" if there is none."""
    match = re.search(r"(unknown field|Invalid enum value) [`'](.+?)[`']", message)
    if match is None:
        return ""
    tables = msgspec.json.schema(value_type, schema_hook=lambda _: {"type": "string"})["$defs"].values()
    fields = [field for table in tables for field in table.get("properties", {}).items()]
    if match[1] == "unknown field":
        words = [name for name, _ in fields]
        if match[2] in words:
            return "; that key belongs under another [table], or above the first one"
    else:
        schemas = (*tables, *(schema for _, schema in fields))
        words = [str(choice) for schema in schemas for choice in schema.get("enum", ())]
    return "".join(
        f"; did you mean `{word}`?" for word in difflib.get_close_matches(match[2].lower(), words, 1)
    )


def format_toml(value: Struct) -> bytes:
    """Return the TOML document that `read_toml` reads as `value`. Fields that are None are omitted."""

    def omit_none(item: object) -> object:
        if isinstance(item, dict):
            return {key: omit_none(child) for key, child in item.items() if child is not None}
        return [omit_none(child) for child in item] if isinstance(item, list | tuple) else item

    document = omit_none(msgspec.to_builtins(value, enc_hook=str))
    assert isinstance(document, dict)
    return tomli_w.dumps(document).encode()
