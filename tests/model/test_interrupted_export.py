"""An export that replaces another leaves one of the two whole, wherever it is interrupted."""

import errno
import os
import shutil
from dataclasses import replace
from pathlib import Path

import pytest

from mtfed.codec import hash_model
from mtfed.data.rules.records import DataRules
from mtfed.model.inference.export import Export, load_export, shift_head, write_export
from mtfed.protocol.errors import ConfigurationError, MtfedError, StorageError
from tests.learning.cohort import Cohort, create_federation


@pytest.fixture(scope="module")
def versions(tmp_path_factory):
    """Return an export of version 1, and a recalibrated one of version 2."""
    federation = create_federation(tmp_path_factory.mktemp("federation"), Cohort(600, seed=1).split_sites(4))
    exports = []
    for _ in range(2):
        manifest = federation.run_round()
        exports.append(Export(federation.definition, manifest, federation.model))
    return exports[0], shift_head(exports[1], "common", 0.5, row_count=9, mean_label=0.2, mean_prediction=0.1)


@pytest.fixture(params=[1, -1], ids=["to_recalibrated", "to_shared"])
def exports(request, versions):
    return versions[:: request.param]


def load_version(directory):
    try:
        return load_export(directory).manifest.version
    except MtfedError as error:
        return str(error)


def read_files(directory):
    return {path.name: (path.stat().st_mode, path.read_bytes()) for path in directory.iterdir()}


def test_a_crash_at_any_rename_leaves_a_version_that_the_next_export_replaces(exports, tmp_path, monkeypatch):
    (old, new), directory, crashed_directories = exports, tmp_path / "model", []
    write_export(directory, old)
    (directory / "notes.txt").write_text("a file of the user")
    expected_files, replace_path = read_files(directory), os.replace

    def replace_and_copy(source, destination):
        replace_path(source, destination)
        crashed_directories.append(shutil.copytree(directory, tmp_path / str(len(crashed_directories))))

    with monkeypatch.context() as patch:
        patch.setattr(os, "replace", replace_and_copy)
        write_export(directory, new)
    assert set(map(load_version, crashed_directories)) == {1, 2}
    for crashed_directory in crashed_directories:
        if load_export(crashed_directory).recalibrations:
            assert list(crashed_directory.rglob("PRIVACY.txt"))
        write_export(crashed_directory, old)
        assert read_files(crashed_directory) == expected_files


def test_another_program_never_finds_the_tensors_and_the_summary_of_two_versions(
    exports, tmp_path, monkeypatch
):
    def read_pair(directory):
        paths = [directory / "model.safetensors", directory / "export.json"]
        return tuple(map(Path.read_bytes, paths)) if all(map(Path.exists, paths)) else None

    def replace_and_read(source, destination, replace_path=os.replace):
        replace_path(source, destination)
        pairs.add(read_pair(tmp_path))

    write_export(tmp_path, exports[0])
    old_pair, pairs = read_pair(tmp_path), set()
    monkeypatch.setattr(os, "replace", replace_and_read)
    write_export(tmp_path, exports[1])
    assert pairs - {None} == {old_pair, read_pair(tmp_path)}


@pytest.mark.parametrize("file_count", range(3))
def test_a_full_disk_leaves_the_old_export_unchanged(exports, tmp_path, monkeypatch, file_count):
    write_export(tmp_path, exports[0])
    expected_files, change_mode, permits = read_files(tmp_path), os.fchmod, iter(range(file_count))

    def change_mode_or_fail(descriptor, mode):
        if next(permits, None) is None:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        change_mode(descriptor, mode)

    monkeypatch.setattr(os, "fchmod", change_mode_or_fail)
    with pytest.raises(StorageError, match="No space"):
        write_export(tmp_path, exports[1])
    assert load_version(tmp_path) == exports[0].manifest.version
    assert read_files(tmp_path) == expected_files


def test_an_export_loads_while_it_is_replaced(exports, tmp_path, monkeypatch):
    write_export(tmp_path, exports[0])

    def replace_and_read(path, read_bytes=Path.read_bytes):
        if path.name == "model.safetensors":
            monkeypatch.undo()
            write_export(tmp_path, exports[1])
        return read_bytes(path)

    monkeypatch.setattr(Path, "read_bytes", replace_and_read)
    assert load_version(tmp_path) == exports[1].manifest.version


def test_a_loaded_export_is_unchanged_by_a_copy_over_its_files(exports, tmp_path):
    write_export(tmp_path, exports[0])
    model, path = load_export(tmp_path).model, tmp_path / "model.safetensors"
    with path.open("r+b") as file:
        file.write(b"\x01" * path.stat().st_size)
    assert model.linear_paths and hash_model(model) == exports[0].model_hash


@pytest.mark.parametrize("name", ["rules.toml", "PRIVACY.txt"])
def test_a_users_file_with_the_name_of_an_exports_is_neither_removed_nor_replaced(versions, tmp_path, name):
    (path := tmp_path / name).write_text("# of the user")
    for _ in range(2):
        write_export(tmp_path, versions[0])
        assert path.exists() and load_version(tmp_path) == 1
    expected_files = read_files(tmp_path)
    with pytest.raises(ConfigurationError, match=f"{name} belongs to no export"):
        write_export(tmp_path, replace(versions[1], rules=DataRules()))
    assert read_files(tmp_path) == expected_files and path.read_text() == "# of the user"


@pytest.mark.parametrize("damage", ["none", "removed_summary", "truncated_summary", "copied_export"])
@pytest.mark.parametrize("is_private", [False, True])
def test_the_private_files_of_an_earlier_export_are_replaced(versions, tmp_path, damage, is_private):
    directory, private_export = tmp_path / "model", replace(versions[1], rules=DataRules())
    write_export(directory, private_export)
    if damage == "removed_summary":
        (directory / "export.json").unlink()
    elif damage == "truncated_summary":
        (directory / "export.json").write_text("{")
    elif damage == "copied_export":
        write_export(tmp_path / "shared", versions[0])
        shutil.copytree(tmp_path / "shared", directory, dirs_exist_ok=True)
    for path in (directory, tmp_path / "expected"):
        write_export(path, private_export if is_private else versions[0])
    assert read_files(directory) == read_files(tmp_path / "expected")
