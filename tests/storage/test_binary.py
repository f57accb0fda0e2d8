import os
import subprocess
from pathlib import Path

import pytest

from mtfed.protocol.errors import ConfigurationError
from mtfed.storage.etcd.binary import find_etcd, require_etcd

INSTALLER = Path(__file__).parents[2] / "scripts" / "install_etcd"


def write_executable(path, version):
    path.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    path.chmod(0o755)
    return path


def is_accepted_by_installer(executable):
    """The script keeps a supported etcd. Otherwise its download fails, because the mirror is empty."""
    directory = executable.parent
    (directory / "bin").mkdir()
    (directory / "bin" / "etcd").symlink_to(executable)  # It hides any other on PATH.
    environment = {
        "PATH": f"{directory / 'bin'}:{os.environ['PATH']}",
        "ETCD_RELEASES_URL": directory.as_uri(),
    }
    return subprocess.run([INSTALLER, directory], env=environment, capture_output=True).returncode == 0


@pytest.mark.parametrize("version", ["3.5.30", "3.5.100", "3.6.11", "3.7.1"])
def test_environment_variable_selects_a_supported_etcd(tmp_path, monkeypatch, version):
    monkeypatch.setenv("MTFED_ETCD", str(write_executable(tmp_path / "etcd", version)))
    assert find_etcd() == tmp_path / "etcd"
    assert is_accepted_by_installer(tmp_path / "etcd")


@pytest.mark.parametrize(
    "version", ["3.4.37", "3.5.9", "3.5.29", "3.6.0", "3.6.8", "3.6.10", "3.7.0", "3.8.0", "4.0.30"]
)
def test_etcd_with_stale_reads_or_an_unknown_layout_is_refused_with_advice(tmp_path, monkeypatch, version):
    monkeypatch.setenv("MTFED_ETCD", str(write_executable(tmp_path / "etcd", version)))
    with pytest.raises(ConfigurationError, match=f"is etcd {version}.*3.5 from 3.5.30.*make setup"):
        find_etcd()
    assert not is_accepted_by_installer(tmp_path / "etcd")


def test_missing_etcd_is_reported(tmp_path, monkeypatch):
    monkeypatch.setenv("MTFED_ETCD", str(tmp_path / "missing"))
    with pytest.raises(ConfigurationError, match="cannot run"):
        find_etcd()
    monkeypatch.delenv("MTFED_ETCD")
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.setattr("sys.executable", str(tmp_path / "python"))
    assert find_etcd() is None
    with pytest.raises(ConfigurationError, match="etcd was not found"):
        require_etcd()
