"""Reading the resources of NDJSON files, and the medications that they refer to."""

import codecs
import contextlib
import gzip
import re
import zlib
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import msgspec
import polars as pl

from mtfed.data.meds.parquet import translate_errors
from mtfed.data.sources.fhir import resources
from mtfed.data.sources.fhir.codings import get_target_id, list_codes
from mtfed.data.store.batch_writer import BatchWriter
from mtfed.data.store.facts import add_missing_columns
from mtfed.data.store.shards import read_all_columns
from mtfed.protocol.base import T
from mtfed.protocol.errors import DataError

MEDICATIONS_FILE = "metadata/fhir_medications.parquet"

_SUFFIX = re.compile(r"\.(?:ndjson|jsonl)(?:\.gz)?$")
_OTHER_SUFFIX = re.compile(r"\.(?:(?:nd)?jsonl?|xml|zip|tar|tgz|gz|parquet)\b")
_MEDICATION_SCHEMA = pl.Schema({"medication_id": pl.String, "code": pl.String, "batch": pl.Int32})
"""The rows of a medication's last `batch` are current. Release 0.5.0 wrote no such column."""


def list_resource_files(directory: Path) -> tuple[list[Path], list[Path]]:
    """Return the NDJSON files, and the other files that may have resources."""
    paths = sorted(filter(Path.is_file, directory.rglob("[!.]*")))
    readable = [path for path in paths if _SUFFIX.search(path.name.lower()) or _starts_with_resource(path)]
    others = set(paths).difference(readable)
    return readable, sorted(path for path in others if _OTHER_SUFFIX.search(path.name.lower()))


def _starts_with_resource(path: Path) -> bool:
    """Decide whether the first line of a `.json` file is a whole resource."""
    if not path.name.lower().endswith((".json", ".json.gz")):
        return False
    try:
        with (gzip.open if path.suffix.lower() == ".gz" else open)(path, "rb") as file:
            line = file.readline().removeprefix(codecs.BOM_UTF8)
        return bool(decode_resource(line, resources.Header).resource_type)
    except (msgspec.DecodeError, RecursionError, EOFError, OSError, zlib.error):
        return False


def decode_resource(content: bytes | msgspec.Raw, resource_type: type[T]) -> T:
    return msgspec.json.decode(content, type=resource_type, strict=False)


class ResourceFile:
    def __init__(self, path: Path) -> None:
        self.path, self.line_number = path, 0
        self.measure_progress: Callable[[], tuple[int, int] | None] = lambda: None

    @contextlib.contextmanager
    def translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (msgspec.DecodeError, ValueError, RecursionError) as error:
            raise DataError(
                f"{self.path}, line {self.line_number} is no FHIR R4 resource: {error}"
            ) from error
        except (EOFError, OSError, zlib.error) as error:
            raise DataError(f"cannot read {self.path}: {error}") from error

    def iterate_resources(self, marker: bytes = b"") -> Iterator[tuple[resources.Header, bytes]]:
        """Yield the resources in the lines that contain `marker`. A bundle's entries precede it."""
        with self.path.open("rb") as file:
            self.measure_progress = lambda: None if file.closed else (file.tell(), self.path.stat().st_size)
            lines = gzip.GzipFile(fileobj=file) if self.path.suffix.lower() == ".gz" else file
            for self.line_number, line in enumerate(lines, 1):
                if marker in line and not line.isspace():
                    content = line.removeprefix(codecs.BOM_UTF8)
                    header = decode_resource(content, resources.Header)
                    if header.resource_type == "Bundle":
                        yield from _iterate_entries(decode_resource(content, resources.Bundle))
                    yield header, content


def _iterate_entries(bundle: resources.Bundle) -> Iterator[tuple[resources.Header, bytes]]:
    """Within a bundle, a reference may be an entry's `fullUrl`, which need not contain its `id`."""
    entries = [
        (entry.full_url, decode_resource(entry.resource, resources.Header), bytes(entry.resource))
        for entry in bundle.entry
        if entry.resource
    ]
    for url, header, _ in entries:
        header.id = header.id or url.rpartition(":")[2]
    names = {url.encode(): f"{header.resource_type}/{header.id}".encode() for url, header, _ in entries}
    for _, header, content in entries:
        resolved = re.sub(rb'urn:uuid:[^"]+', lambda match: names.get(match[0], match[0]), content)
        if header.resource_type == "Bundle":
            yield from _iterate_entries(decode_resource(content, resources.Bundle))
        yield header, resolved


def list_modifiers(content: bytes) -> list[str]:
    """List each `modifierExtension` and `implicitRules`, which may reverse a resource's meaning."""
    if b'"modifierExtension"' not in content and b'"implicitRules"' not in content:
        return []
    urls, pending = [], [msgspec.json.decode(content)]
    while pending:
        if isinstance(element := pending.pop(), list):
            pending += element
        elif isinstance(element, dict):
            pending += element.values()
            extensions = msgspec.convert(
                element.get("modifierExtension", []), list[resources.Extension], strict=False
            )
            urls += [
                f"modifierExtension {item.url}" for item in extensions if item.value_boolean is not False
            ]
            urls += [f"implicitRules {url}" for url in [element.get("implicitRules")] if url]
    return urls


class Medications:
    """The codes of the Medication resources. A directory keeps them, because later exports omit them."""

    def __init__(self, writer: BatchWriter, paths: Sequence[Path], *, is_older: bool) -> None:
        self._resources: dict[str, resources.Medication] = {}
        for file in map(ResourceFile, paths):
            with file.translate_errors():
                for header, content in file.iterate_resources(b'"Medication"'):
                    if header.resource_type == "Medication":
                        self._resources[header.id] = decode_resource(content, resources.Medication)
        self._codes: dict[str, list[str]] = {}
        if path := writer.update.find_file(MEDICATIONS_FILE):
            with translate_errors(path):
                stored = add_missing_columns(read_all_columns(path), _MEDICATION_SCHEMA)
            number = pl.col("batch").fill_null(0)
            stored = stored.filter(number == number.max().over("medication_id"))
            self._codes = dict(stored.group_by("medication_id").agg("code").rows())
        exported = {key: self._list_codes(item) for key, item in self._resources.items()}
        changed = {key: codes for key, codes in exported.items() if codes and codes != self._codes.get(key)}
        # A missed export corrects no stored medication.
        keys = [key for key in changed if not (is_older and key in self._codes)]
        rows = [(key, code, writer.number) for key in keys for code in changed[key]]
        self._codes |= changed
        table = pl.DataFrame(rows, _MEDICATION_SCHEMA, orient="row")
        writer.extend_table(MEDICATIONS_FILE, table, ["medication_id", "batch"])

    def find_codes(self, use: resources.MedicationUse) -> list[str]:
        """An unknown medication has its displayed name, or else an empty code."""
        if (reference := use.medication_reference) is None:
            return list_codes(use.medication_codeable_concept)
        if reference.reference.startswith("#"):
            items = (
                item
                for item in use.contained
                if decode_resource(item, resources.Header).id == reference.reference[1:]
            )
            codes = [
                code
                for item in items
                for code in self._list_codes(decode_resource(item, resources.Medication))
            ]
        else:
            codes = self._codes.get(get_target_id(reference, "Medication"), [])
        return codes or list_codes(resources.Concept(text=reference.display)) or [""]

    def _list_codes(self, medication: resources.Medication) -> list[str]:
        """A mixture without a code has those of its ingredients."""
        codes = []
        for ingredient in (item for item in medication.ingredient if item.is_active):
            key = get_target_id(ingredient.item_reference, "Medication")
            item = self._resources.get(key)
            codes += list_codes(item.code if item else ingredient.item_codeable_concept) or self._codes.get(
                key, []
            )
        return list_codes(medication.code) or list(dict.fromkeys(codes))
