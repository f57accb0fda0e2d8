"""The installation scripts, and the commands in restricted environments."""

import hashlib
import importlib.metadata
import json
import os
import platform
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest
from packaging.requirements import Requirement
from packaging.version import Version

from mtfed.cli.output import print_error, print_json, print_line, print_table
from mtfed.simulation.runner import select_replica_count

ROOT = Path(__file__).parents[2]


def write_executable(path, command):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(f"#!/bin/sh\n{command}\n")
    path.chmod(0o755)
    return path


def run_process(*arguments, **environment):
    return subprocess.run(arguments, env=os.environ | environment, capture_output=True, text=True)


def test_make_refuses_an_old_python_before_it_creates_an_environment(tmp_path):
    (tmp_path / "pyproject.toml").touch()
    program = "import sys; sys.version_info = (3, 10); exec(sys.argv[2])"
    python = write_executable(tmp_path / "python", f'exec {sys.executable} -c "{program}" "$@"')
    result = run_process("make", "-C", tmp_path, "-f", ROOT / "Makefile", "demo", f"PYTHON={python}")
    assert result.returncode != 0
    assert "is not Python 3.11 or newer" in result.stdout
    assert not (tmp_path / ".venv").exists()


@pytest.mark.parametrize("is_corrupt", [False, True])
def test_an_etcd_release_is_installed_if_its_checksum_matches(tmp_path, is_corrupt):
    architecture = "amd64" if platform.machine() == "x86_64" else "arm64"
    name = f"etcd-v3.5.36-{sys.platform}-{architecture}"
    write_executable(tmp_path / name / "etcd", "echo 'etcd Version: 3.5.36'")
    archive_format = "zip" if sys.platform == "darwin" else "gztar"
    archive = Path(shutil.make_archive(str(tmp_path / "v3.5.36" / name), archive_format, tmp_path, name))
    digest = hashlib.sha256(archive.read_bytes() + b"x" * is_corrupt).hexdigest()
    archive.with_name("SHA256SUMS").write_text(f"{digest}  {archive.name}\n")
    write_executable(tmp_path / "old/etcd", "echo 'etcd Version: 3.4.23'")
    result = run_process(
        ROOT / "scripts/install_etcd",
        tmp_path / "bin",
        ETCD_RELEASES_URL=tmp_path.as_uri(),
        MTFED_ETCD="",
        TMPDIR=os.devnull,  # A temporary directory may be mounted noexec, so the script must not need one.
        PATH=f"{tmp_path / 'old'}:{os.environ['PATH']}",
    )
    assert (result.returncode, (tmp_path / "bin/etcd").exists()) == (int(is_corrupt), not is_corrupt)
    assert not list((tmp_path / "bin").glob(".*"))


def test_a_cpu_that_polars_does_not_support_gets_an_error(tmp_path):
    program = """
import importlib.machinery, importlib.util, sys

package = importlib.util.find_spec("polars")
spec = importlib.machinery.PathFinder.find_spec("polars._cpu_check", package.submodule_search_locations)
module = sys.modules[spec.name] = importlib.util.module_from_spec(spec)
spec.loader.exec_module(module)
module.check_cpu_flags = lambda _, check_flags=module.check_cpu_flags: check_flags("+avx2")
module._read_cpu_flags = lambda: {"avx2": False}

from mtfed.cli.main import main
main()
"""
    result = run_process(sys.executable, "-c", program, "data", "synthesize", "--output-directory", tmp_path)
    assert result.returncode == 1
    assert result.stderr.startswith("error: this CPU") and "polars[rtcompat]" in result.stderr


def test_the_demo_uses_one_replica_if_etcd_is_too_old(tmp_path, monkeypatch):
    monkeypatch.setenv("MTFED_ETCD", str(write_executable(tmp_path / "etcd", "echo 'etcd Version: 3.4.23'")))
    assert select_replica_count(None) == 1


def test_a_name_that_the_locale_cannot_encode_is_refused(tmp_path):
    path = tmp_path / "export.csv"
    path.write_text(
        "subject_id,time,code,numeric_value,prediction_time,task,label\n1,,A,1,2024-01-01,休克,1", "utf-8"
    )
    arguments = ["data", "import", path, "--labels", path, "--output-directory", tmp_path / "meds"]
    result = run_process(
        sys.executable, "-m", "mtfed", *arguments, LC_ALL="C", PYTHONUTF8="0", PYTHONCOERCECLOCALE="0"
    )
    assert result.returncode == 1
    assert result.stderr.startswith("error: 'ascii' codec can't encode")


def test_control_characters_are_printed_as_escapes(capsys):
    name = "a\x1b[31m\x9b\u202eb"
    print_json([name])
    document = capsys.readouterr().out
    assert json.loads(document) == [name]
    print_line(name)
    print_table([name], [[name]], title=name)
    print_error(name)
    output = document + "".join(capsys.readouterr())
    assert not set(output) & set("\x1b\x9b\u202e")
    assert output.count(r"a\u001b[31m\u009b\u202eb") == 6


@pytest.mark.parametrize("name", ["numba", "torch"])
def test_a_dependency_whose_internals_are_used_admits_no_untested_release(name):
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    (requirement,) = (item for item in map(Requirement, project["dependencies"]) if item.name == name)
    installed = Version(importlib.metadata.version(name))
    assert installed in requirement.specifier
    assert f"{installed.major}.{installed.minor + 10}" not in requirement.specifier
