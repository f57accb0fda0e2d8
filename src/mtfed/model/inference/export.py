"""The export format: one version as a self-contained directory.

| File | Content |
|---|---|
| `model.safetensors` | `encoder.<name>`, and `heads.<task>.weight`, `.bias` and any `.linear_path` |
| `training_state.bin` | From format 2: what the model hash covers besides those tensors |
| `export.json` | `ExportSummary`: the version, and each task's type, label scaling and stale mark |
| `manifest.json` | The version's manifest |
| `definition.json` | The encoder's name, its layout and the feature schema |
| `recalibration.json` | From format 2: the `Recalibration` of each head that a hospital changed |
| `rules.toml` | From format 4: the rules by which that hospital's rows were read |
| `PRIVACY.txt` | With either of those: a notice that the export depends on that hospital's data |

One rename to `.committed-export` commits a new export, whose files then replace the old ones. Until all of
them have, a reader takes the others from that directory.
"""

import contextlib
import functools
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
import safetensors.torch
import torch
from numpy.typing import NDArray
from torch.utils.dlpack import from_dlpack

from mtfed.codec import Model, Vector, hash_model, split_head
from mtfed.codec.outputs import split_heads
from mtfed.codec.snapshot import add_training_state, serialize_training_state
from mtfed.data.rules.mapping import apply_pinned_lines, read_directory_mapping
from mtfed.data.rules.records import DataRules, MappingRecord, SiteRules, decode_rules, format_rules
from mtfed.data.rules.selection import PREVIOUS_RELEASE_RULES
from mtfed.data.rules.version_mapping import pin_directory_lines
from mtfed.data.store.updates import create_staging_directory
from mtfed.protocol.base import (
    Count,
    Digest,
    Finite,
    Name,
    PositiveCount,
    Struct,
    T,
    encode,
    format_json,
    hash_bytes,
)
from mtfed.protocol.definition import BUILTIN_ENCODERS, Definition
from mtfed.protocol.errors import ConfigurationError, FormatError, MtfedError, StorageError, VerificationError
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.outputs import OutputName, get_output_index, get_task_name
from mtfed.storage.files import (
    remove_path,
    replace_durably,
    synchronize_path,
    translate_write_errors,
    write_atomically,
)

_TENSORS_FILE_NAME = "model.safetensors"
_TRAINING_STATE_FILE_NAME = "training_state.bin"
SUMMARY_FILE_NAME = "export.json"
_MANIFEST_FILE_NAME = "manifest.json"
_DEFINITION_FILE_NAME = "definition.json"
_RECALIBRATION_FILE_NAME = "recalibration.json"
_RULES_FILE_NAME = "rules.toml"
_NOTICE_FILE_NAME = "PRIVACY.txt"
_COMMITTED_DIRECTORY_NAME = ".committed-export"
_LOCK_TIMEOUT_SECONDS = 60.0
"""The wait for another export to the same directory."""
_NOTICE = b"""\
The heads that recalibration.json lists were fitted to one hospital's patient data. Their parameters and the
figures in that file can reveal single patients and their labels, and no minimum count or privacy budget
protects them. rules.toml names the hospital's codes.
Handle this directory as you handle those records.

To pass the model on, use `mtfed site export --shared`, which writes the federation's version unchanged.
"""
_PRIVATE_FILE_NAMES = {_RECALIBRATION_FILE_NAME, _RULES_FILE_NAME}
_OPTIONAL_FILE_NAMES = {_TRAINING_STATE_FILE_NAME, *_PRIVATE_FILE_NAMES, _NOTICE_FILE_NAME}


class TaskSummary(Struct, frozen=True, kw_only=True):
    settings: TaskSettings
    is_stale: bool
    changed_version: Count
    """0 if the head has never been trained."""


class ExportSummary(Struct, frozen=True, kw_only=True):
    format_version: Literal[1, 2, 3, 4] = 1
    """Formats 1 to 3 are those of releases up to 0.4.3, whose reading of the data they keep."""
    federation: str
    version: Count
    model_hash: Digest
    """`Export.model_hash`. In formats 2 and 3, a changed model has the hash of the federation's version."""
    manifest_hash: Digest
    file_hashes: dict[str, Digest]
    """Of the other JSON files' bytes, so that they still verify after a record gains a field."""
    tasks: dict[Name, TaskSummary]
    head_names: tuple[Name, ...]
    """The heads in the tensor file, including those of removed tasks. An absent head is all zeros."""


class Recalibration(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The difference between an exported head and the federation's."""

    federation_bias: Finite
    """The head's bias in the version, which the model hash covers."""
    offset: Finite
    """The exported bias is `federation_bias` plus this, as float32."""
    row_count: PositiveCount
    mean_label: Finite
    mean_prediction: Finite
    """The mean prediction for those rows before the recalibration."""
    federation_weights: tuple[Finite, ...] = ()
    weight_offsets: tuple[Finite, ...] = ()
    """The same two values for each weight of an adapted head. Otherwise both are empty."""

    def __post_init__(self) -> None:
        if len(self.federation_weights) != len(self.weight_offsets):
            raise ValueError("federation_weights and weight_offsets differ in length")

    def get_federation_values(self) -> NDArray[np.float64]:
        """Return the version's values at the end of the head: the bias, or all parameters."""
        return np.array([*self.federation_weights, self.federation_bias])

    def compute_exported_values(self) -> Vector:
        values = self.get_federation_values() + np.array([*self.weight_offsets, self.offset])
        return np.asarray(values, dtype=np.float32)


@dataclass(frozen=True)
class Export:
    definition: Definition
    manifest: Manifest
    model: Model
    """Its heads include the offsets of `recalibrations`."""
    recalibrations: Mapping[str, Recalibration] = field(default_factory=dict)
    manifest_hash: Digest | None = None
    """The signed one. A manifest that an earlier release stored can have other bytes if encoded again."""
    rules: DataRules | None = None
    """Those of the site that wrote the export. They apply to every directory that it scores."""
    site_mapping: tuple[MappingRecord, ...] | None = None
    """In a site's stored export, the mapping with which it was written, and which so fits its schema."""

    @functools.cached_property
    def model_hash(self) -> Digest:
        """The hash of the parameters that predict. It is the manifest's unless a head was changed."""
        return hash_model(self.model) if self.recalibrations else self.manifest.model_hash

    @functools.cached_property
    def recalibrated_tasks(self) -> tuple[str, ...]:
        """The keys of `recalibrations` name outputs."""
        return tuple(dict.fromkeys(map(get_task_name, self.recalibrations)))

    @property
    def no_evidence_tasks(self) -> tuple[str, ...]:
        """The trained tasks whose head in the federation's version gives every row the same output.

        A stale head has no `lacks_evidence` in the manifest, so the parameters decide.
        """
        model = self.model
        for task, record in self.recalibrations.items():
            model = _replace_head_suffix(model, task, record.get_federation_values())
        heads = self.manifest.heads
        return tuple(task for task in heads if heads[task].changed_version and model.is_constant(task))


def select_directory_rules(export: Export, directory: Path) -> DataRules | None:
    """Return the rules of `export`, with the lines that it needs in place of those of `directory`."""
    rules = export.rules
    if isinstance(rules, SiteRules):
        return rules
    mapping = read_directory_mapping(directory, rules)
    if not (lines := pin_directory_lines(export.definition.features, mapping, export.site_mapping)):
        return rules
    rules = rules or DataRules()
    return msgspec.structs.replace(rules, mapping=apply_pinned_lines(rules.mapping, lines))


def export_model(
    output_directory: Path,
    *,
    definition: Definition,
    manifest: Manifest,
    model: Model,
    manifest_hash: Digest | None = None,
) -> None:
    """Write `model` to `output_directory`. The encoder's code need not be installed."""
    definition = definition.apply_specification(model.specification)
    write_export(output_directory, Export(definition, manifest, model, manifest_hash=manifest_hash))


def shift_head(
    export: Export,
    task: str,
    offset: float,
    *,
    weight_offsets: NDArray[np.float64] | None = None,
    row_count: int,
    mean_label: float,
    mean_prediction: float,
) -> Export:
    """Return `export` with `offset` added to the bias of `task` or an output, and with a record of that.

    `weight_offsets` are relative to the federation's weights. Without them, the weights stay as they are.
    """
    head, previous = split_heads(export.model.heads)[task], export.recalibrations.get(task)
    federation_weights = previous.federation_weights if previous else ()
    offsets = previous.weight_offsets if previous else ()
    if weight_offsets is not None:
        federation_weights = federation_weights or tuple(split_head(head).weights[0].tolist())
        offsets = tuple(weight_offsets.tolist())
    recalibration = Recalibration(
        federation_bias=previous.federation_bias if previous else float(split_head(head).bias[0]),
        offset=offset + (previous.offset if previous else 0),
        row_count=row_count,
        mean_label=mean_label,
        mean_prediction=mean_prediction,
        federation_weights=federation_weights,
        weight_offsets=offsets,
    )
    model = _replace_head_suffix(export.model, task, recalibration.compute_exported_values())
    return replace(export, model=model, recalibrations={**export.recalibrations, task: recalibration})


def write_export(output_directory: Path, export: Export) -> None:
    definition, manifest, model = export.definition, export.manifest, export.model
    parts = from_dlpack(model.encoder).split_with_sizes([spec.size for spec in definition.layout.tensors])
    tensors = {
        f"encoder.{spec.name}": part.view(spec.shape)
        for spec, part in zip(definition.layout.tensors, parts, strict=True)
    }
    if definition.constants:
        for key, value in safetensors.torch.load(definition.constants).items():
            tensors[f"encoder.{key}"] = value
    for task, head in model.heads.items():
        tensors[f"heads.{task}.weight"] = torch.tensor(split_head(head).weights)
        tensors[f"heads.{task}.bias"] = torch.tensor(split_head(head).bias)
    for task, path in model.linear_paths.items():
        tensors[f"heads.{task}.linear_path"] = torch.tensor(path)
    documents = {_DEFINITION_FILE_NAME: format_json(definition), _MANIFEST_FILE_NAME: format_json(manifest)}
    if model.has_training_state:
        documents[_TRAINING_STATE_FILE_NAME] = serialize_training_state(model)
    if export.recalibrations:
        documents[_RECALIBRATION_FILE_NAME] = format_json(export.recalibrations)
    if export.rules is not None:
        documents[_RULES_FILE_NAME] = format_rules(export.rules)
    is_private = bool(documents.keys() & _PRIVATE_FILE_NAMES)
    summary = ExportSummary(
        format_version=4,
        federation=definition.name,
        version=manifest.version,
        model_hash=export.model_hash,
        manifest_hash=export.manifest_hash or hash_bytes(encode(manifest)),
        file_hashes={file_name: hash_bytes(text) for file_name, text in documents.items()},
        tasks={
            task: TaskSummary(
                settings=manifest.settings.tasks[task],
                is_stale=record.state == "stale",
                changed_version=record.changed_version,
            )
            for task, record in manifest.heads.items()
        },
        head_names=tuple(sorted(model.heads)),
    )
    if is_private:
        documents[_NOTICE_FILE_NAME] = _NOTICE
    mode = 0o600 if is_private else 0o644  # A changed head can reveal single patients.
    with (
        translate_write_errors(output_directory),
        create_staging_directory(output_directory, timeout_seconds=_LOCK_TIMEOUT_SECONDS) as temporary_path,
    ):
        _move_committed_files(output_directory)
        if conflicting_names := _find_user_files(output_directory) & documents.keys():
            raise ConfigurationError(
                f"{output_directory / min(conflicting_names)} belongs to no export, and this one would "
                "replace it; move that file, or choose another --output-directory"
            )
        (staging_directory := temporary_path / "export").mkdir()
        _write_tensors(staging_directory / _TENSORS_FILE_NAME, tensors, mode=mode)
        for file_name, text in (documents | {SUMMARY_FILE_NAME: format_json(summary)}).items():
            write_atomically(staging_directory / file_name, text, mode=mode)
        replace_durably(staging_directory, output_directory / _COMMITTED_DIRECTORY_NAME)
        _move_committed_files(output_directory)


def _find_user_files(directory: Path) -> set[str]:
    """Return the names of the rules file and the notice, if they exist but no export has written them."""
    exported_names = set[str]()
    with contextlib.suppress(MtfedError):
        path = directory / SUMMARY_FILE_NAME
        exported_names.update(_decode_json(_read_file(path), path, ExportSummary).file_hashes)
    notice_path, first_line = directory / _NOTICE_FILE_NAME, _NOTICE.splitlines()[0]
    if exported_names & _PRIVATE_FILE_NAMES:
        exported_names.add(_NOTICE_FILE_NAME)
    elif notice_path.exists() and _read_file(notice_path).startswith(first_line):
        return set()  # The summary of a private export is damaged, or was overwritten by a copy.
    return {
        name for name in {_RULES_FILE_NAME, _NOTICE_FILE_NAME} - exported_names if (directory / name).exists()
    }


def _move_committed_files(directory: Path) -> None:
    """The tensors are removed first and moved last, so no program finds them beside another version's files.

    The notice comes before any other private file and is removed after it. The summary follows those files.
    """
    committed_directory = directory / _COMMITTED_DIRECTORY_NAME
    tensors_path = committed_directory / _TENSORS_FILE_NAME
    if (summary_path := committed_directory / SUMMARY_FILE_NAME).exists():
        summary = _decode_json(_read_file(summary_path), summary_path, ExportSummary)
        names = list(summary.file_hashes)
        if _PRIVATE_FILE_NAMES.intersection(names):
            names.append(_NOTICE_FILE_NAME)
        obsolete_names = _OPTIONAL_FILE_NAMES.difference(names, _find_user_files(directory))
        if tensors_path.exists():  # An earlier release may have moved them already.
            (directory / _TENSORS_FILE_NAME).unlink(missing_ok=True)
            synchronize_path(directory)
        for path in sorted(committed_directory.iterdir(), key=lambda path: path.name != _NOTICE_FILE_NAME):
            if path.name in names:
                path.replace(directory / path.name)
        for name in sorted(obsolete_names, key=_NOTICE_FILE_NAME.__eq__):
            (directory / name).unlink(missing_ok=True)
        synchronize_path(directory)
        replace_durably(summary_path, directory / SUMMARY_FILE_NAME)
    if tensors_path.exists():
        replace_durably(tensors_path, directory / _TENSORS_FILE_NAME)
    remove_path(committed_directory)


def load_export(directory: Path) -> Export:
    """Read an export. Raise `VerificationError` unless all of its files belong to one version."""

    def find_committed_file(name: str) -> Path:
        path = directory / _COMMITTED_DIRECTORY_NAME / name
        return path if path.exists() else directory / name

    while True:
        inodes = _list_inodes(directory)
        try:
            if (directory / _COMMITTED_DIRECTORY_NAME).exists():
                with contextlib.suppress(MtfedError, OSError):  # Another export may have been copied here.
                    return _read_export(directory.joinpath)
            return _read_export(find_committed_file)
        except (MtfedError, OSError):
            if _list_inodes(directory) == inodes:  # Otherwise a concurrent export has replaced a file.
                raise


def _list_inodes(directory: Path) -> dict[str, tuple[int, int]]:
    """Return each file's inode number, and its modification time, because the numbers are reused."""
    inodes = {}
    for name in (
        _TENSORS_FILE_NAME,
        SUMMARY_FILE_NAME,
        _MANIFEST_FILE_NAME,
        _DEFINITION_FILE_NAME,
        *_OPTIONAL_FILE_NAMES,
    ):
        with contextlib.suppress(OSError):
            status = (directory / name).stat()
            inodes[name] = (status.st_ino, status.st_mtime_ns)
    return inodes


def _read_export(find_file: Callable[[str], Path]) -> Export:
    """Each file is read once and none is mapped, because a copy may overwrite it in place at any time."""
    read_file = functools.cache(lambda name: _read_file(find_file(name)))

    def decode_file(name: str, value_type: type[T]) -> T:
        return _decode_json(read_file(name), find_file(name), value_type)

    summary = decode_file(SUMMARY_FILE_NAME, ExportSummary)
    definition = decode_file(_DEFINITION_FILE_NAME, Definition)
    manifest = decode_file(_MANIFEST_FILE_NAME, Manifest)
    path = find_file(_TENSORS_FILE_NAME)
    try:
        tensors = safetensors.torch.load(_read_file(path))
        encoder = _concatenate_tensors(tensors[f"encoder.{spec.name}"] for spec in definition.layout.tensors)
        heads = {
            task: _join_head(tensors[f"heads.{task}.weight"], tensors[f"heads.{task}.bias"])
            for task in summary.head_names
        }
    except KeyError as error:
        raise FormatError(f"{path} lacks the tensor {error}") from error
    except safetensors.SafetensorError as error:
        raise FormatError(f"{path} is not a valid safetensors file: {error}") from error
    specification = definition.get_specification() if manifest.specification_version else None
    linear_paths = {
        task: tensors[key].float().numpy()
        for task in heads
        if (key := f"heads.{task}.linear_path") in tensors
    }
    model = Model(encoder, heads, specification=specification, linear_paths=linear_paths)
    if _TRAINING_STATE_FILE_NAME in summary.file_hashes:
        training_state = read_file(_TRAINING_STATE_FILE_NAME)
        model = add_training_state(definition.layout, model, training_state)
    file_names = [
        _MANIFEST_FILE_NAME,
        _DEFINITION_FILE_NAME,
        *_PRIVATE_FILE_NAMES & summary.file_hashes.keys(),
    ]
    recalibrations: dict[str, Recalibration] = {}
    if _RECALIBRATION_FILE_NAME in summary.file_hashes:
        recalibrations = decode_file(_RECALIBRATION_FILE_NAME, dict[OutputName, Recalibration])
    hashes = {
        _TENSORS_FILE_NAME: (hash_model(_restore_heads(path, model, recalibrations)), manifest.model_hash)
    }
    for name in file_names:
        hashes[name] = (hash_bytes(read_file(name)), summary.file_hashes.get(name, "none"))
    for file_name, (actual, expected) in hashes.items():
        if actual != expected:
            raise VerificationError(
                f"{find_file(file_name)} has hash {actual}, but version {summary.version} records "
                f"{expected}; export the version again"
            )
    rules = PREVIOUS_RELEASE_RULES if summary.format_version < 4 else None
    if rules is None and _RULES_FILE_NAME in summary.file_hashes:
        rules = decode_rules(read_file(_RULES_FILE_NAME), find_file(_RULES_FILE_NAME))
    site_mapping = rules.mapping if rules and not rules.stated.reading else None
    return Export(definition, manifest, model, recalibrations, summary.manifest_hash, rules, site_mapping)


def check_encoder_is_permitted(export: Export, permitted_encoder: str | None) -> None:
    """An export is not signed, so whoever has written it must not choose the code that its reader runs."""
    if (name := export.definition.encoder) not in (*BUILTIN_ENCODERS, permitted_encoder):
        raise ConfigurationError(
            f"the export names the custom encoder {name!r}, which would be imported and called. If that is "
            "your federation's encoder, name it with --permit-encoder, or as permitted_encoder in Python"
        )


def _restore_heads(path: Path, model: Model, recalibrations: Mapping[str, Recalibration]) -> Model:
    """Return the federation's version, after checking each changed head of the tensor file `path`."""
    heads = split_heads(model.heads)
    for task, record in recalibrations.items():
        expected = record.compute_exported_values()
        if task not in heads or not np.array_equal(heads[task][-len(expected) :], expected):
            raise VerificationError(
                f"the head of task {task} in {path} is not the one that {_RECALIBRATION_FILE_NAME} "
                "records; export or recalibrate the version again"
            )
        model = _replace_head_suffix(model, task, record.get_federation_values())
    return model


def _replace_head_suffix(model: Model, output: str, values: NDArray[np.floating]) -> Model:
    head = model.heads[get_task_name(output)].copy()
    np.atleast_2d(head)[get_output_index(output), -len(values) :] = values
    return replace(model, heads={**model.heads, get_task_name(output): head})


def _join_head(weights: torch.Tensor, bias: torch.Tensor) -> Vector:
    if bias.numel() > 1 and weights.shape[:-1] == bias.shape:
        return np.column_stack([weights.float().numpy(), bias.float().numpy()])
    return _concatenate_tensors([weights, bias])


def _concatenate_tensors(tensors: Iterable[torch.Tensor]) -> Vector:
    """Copy with NumPy, because `torch.cat` leaves one thread per core spinning."""
    return np.concatenate([tensor.float().numpy().ravel() for tensor in tensors])


def _write_tensors(path: Path, tensors: dict[str, torch.Tensor], *, mode: int) -> None:
    """Write durably, without the two copies in memory that `safetensors.torch.save` makes."""
    try:
        safetensors.torch.save_file(tensors, path)
    except safetensors.SafetensorError as error:
        raise StorageError(f"cannot write {path}: {error}") from error
    path.chmod(mode)
    synchronize_path(path)


def _read_file(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except (FileNotFoundError, NotADirectoryError) as error:
        raise ConfigurationError(
            f"{path} does not exist; expected a directory written by `mtfed export`"
        ) from error
    except OSError as error:
        raise ConfigurationError(f"cannot read {path}: {error.strerror}") from error


def _decode_json(data: bytes, path: Path, value_type: type[T]) -> T:
    try:
        return msgspec.json.decode(data, type=value_type)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise FormatError(f"{path} is invalid: {error}") from error
