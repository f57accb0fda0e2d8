import pytest

from mtfed.protocol.errors import ConfigurationError
from mtfed.storage.etcd.binary import find_etcd, require_etcd


def write_executable(path, version):
    path.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    path.chmod(0o755)
    return path


@pytest.mark.parametrize("version", ["3.5.30", "3.5.100", "3.6.0"])
def test_environment_variable_selects_a_supported_etcd(tmp_path, monkeypatch, version):
    monkeypatch.setenv("MTFED_ETCD", str(write_executable(tmp_path / "etcd", version)))
    assert find_etcd() == tmp_path / "etcd"


@pytest.mark.parametrize("version", ["3.4.37", "3.5.9", "3.5.29"])
def test_older_etcd_is_refused_with_advice(tmp_path, monkeypatch, version):
    monkeypatch.setenv("MTFED_ETCD", str(write_executable(tmp_path / "etcd", version)))
    with pytest.raises(ConfigurationError, match=f"is etcd {version}.*3.5.30 or newer.*make setup"):
        find_etcd()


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
