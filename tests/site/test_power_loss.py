"""`site export` and `site audit` on what a power loss leaves of a state directory: the flushed data."""

import contextlib
import os
import shutil
import stat
import sys
import threading

import pytest

from mtfed.site.commands.audit import audit_site
from mtfed.site.egress_log import EgressLog, read_records
from mtfed.site.records import ResponseRecord
from mtfed.site.state import SiteState
from mtfed.site.versions import retained
from mtfed.site.versions.retained import RetainedVersion, read_retained_version
from tests.site.federation import wait_for_installation, wait_until
from tests.site.test_export import wait_for_retention


class FlushedDisk:
    """Has each file's contents and each directory's entries as of its last `fsync`."""

    def __init__(self):
        self.before_flush = lambda _inode: None
        self.descriptors = {}
        """They keep the inode numbers from being reused."""
        self._contents = {}
        self._lock = threading.Lock()

    def flush_descriptor(self, descriptor):
        status = os.fstat(descriptor)
        self.before_flush(status.st_ino)
        with self._lock:
            if status.st_ino not in self.descriptors:
                self.descriptors[status.st_ino] = os.dup(descriptor)
            if not stat.S_ISDIR(status.st_mode):
                self._contents[status.st_ino] = os.pread(descriptor, os.fstat(descriptor).st_size, 0)
                return
            entries = {}
            for name in os.listdir(descriptor):  # noqa: PTH208
                with contextlib.suppress(FileNotFoundError):
                    entries[name] = os.stat(name, dir_fd=descriptor).st_ino
            self._contents[status.st_ino] = entries

    def copy_directory(self, source, destination):
        def copy_inode(inode, path):
            if isinstance(contents := self._contents.get(inode), dict):
                path.mkdir()
                for name, child in contents.items():
                    copy_inode(child, path / name)
            elif contents is not None:
                path.write_bytes(contents)

        shutil.rmtree(destination, ignore_errors=True)
        with self._lock:
            copy_inode(source.stat().st_ino, destination)
        return SiteState(destination)


@pytest.fixture
def disk(monkeypatch):
    if sys.platform == "darwin":
        pytest.skip("macOS flushes with `fcntl`")
    disk = FlushedDisk()
    monkeypatch.setattr(os, "fsync", disk.flush_descriptor)
    monkeypatch.setattr(retained, "_RETENTION_TIMEOUT_SECONDS", 0)
    yield disk
    for descriptor in disk.descriptors.values():
        os.close(descriptor)


async def test_exports_and_the_audit_survive_a_power_loss(disk, start_federation, tmp_path):
    federation = await start_federation()
    site = await federation.enroll_site()
    federation.start_site(site)
    for version in (1, 2):
        await federation.apply_settings(last_version=version)
        await wait_for_retention(site, "installed", version)
        assert read_retained_version(site)[0].version == version
        copy = disk.copy_directory(site.directory, tmp_path / "copy")
        with (copy.directory / "egress.jsonl").open("ab") as file:
            file.write(b'{"event":"upd' + bytes(4096))  # The file's size can precede its data.
        report = await audit_site(copy.directory)
        assert (len(report.included_versions), report.uncovered_versions) == (version, ())
        assert not report.discrepancies
        assert RetainedVersion(copy, "installed", 1, version).has_files()
        assert read_retained_version(copy)[0].version == version


async def test_an_export_flushes_a_version_that_the_site_has_not_flushed_yet(
    disk, start_federation, tmp_path
):
    federation = await start_federation()
    site = await federation.enroll_site()
    target, may_flush = RetainedVersion(site, "installed", 1, 1), threading.Event()

    def delay_site(inode):
        is_site = threading.current_thread() is not threading.main_thread()
        if is_site and target.record_path.exists() and inode == target.directory.stat().st_ino:
            may_flush.wait()

    disk.before_flush = delay_site
    federation.start_site(site)
    try:
        await wait_for_retention(site, "installed", 1)
        assert read_retained_version(site)[0].version == 1
        copy = disk.copy_directory(site.directory, tmp_path / "copy")
    finally:
        may_flush.set()
    assert RetainedVersion(copy, "installed", 1, 1).has_files()


async def test_a_tag_can_be_exported_while_the_site_records_another(disk, start_federation):
    federation = await start_federation()
    site = await federation.enroll_site()
    federation.start_site(site)
    await wait_for_installation(site, 1)
    await federation.admin.set_tag("clinical", 1)
    await wait_for_retention(site, "tagged", 1)
    observations = []
    disk.before_flush = lambda _inode: observations.append(site.tags_path.exists())
    await federation.admin.set_tag("initial", 0)
    await wait_until(RetainedVersion(site, "tagged", 1, 0).has_files)
    assert observations and all(observations)


def test_a_durable_record_is_flushed_although_another_writer_rotates_the_log(disk, tmp_path, monkeypatch):
    (directory := tmp_path / "site").mkdir()
    log, rotating_log = (EgressLog(directory, site_id="alpha", maximum_size=size) for size in (2**20, 8))
    log.append_record(ResponseRecord, request_id="first", outcome="ok")

    def rotate_and_read(*arguments):
        patch.undo()
        for writer in (rotating_log, log):
            writer.append_record(ResponseRecord, request_id="other", outcome="ok")
        return os.pread(*arguments)

    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", rotate_and_read)  # The log is open, and the record is not written yet.
        log.append_record(ResponseRecord, is_durable=True, request_id="durable", outcome="ok")
    copy = disk.copy_directory(directory, tmp_path / "copy")
    assert "durable" in {record.request_id for record in read_records(copy.directory)}
