"""No committed transaction depends on SQLite's journal, whose corruption SQLite does not report."""

import random
import shutil

from mtfed.storage.sqlite import FILE_NAME, SqliteStore


async def test_a_flipped_bit_in_the_journal_loses_no_committed_transaction(tmp_path):
    expected = {f"version/{index:02}": bytes([index]) * 500 for index in range(20)}
    directories = [tmp_path / f"crashed-{index}" for index in range(20)]
    async with SqliteStore(tmp_path / "running" / FILE_NAME) as store:
        for key, value in expected.items():
            await store.commit_transaction(conditions={}, puts={key: value})
        for directory in directories:  # The files of an open store are those that SIGKILL leaves.
            shutil.copytree(tmp_path / "running", directory)

    generator = random.Random(0)
    for index, directory in enumerate(directories):
        for path in directory.glob(f"{FILE_NAME}-*"):
            data = bytearray(path.read_bytes())
            data[generator.randrange(len(data)) if index else 0] ^= 1
            path.write_bytes(data)
        async with SqliteStore(directory / FILE_NAME) as store:
            assert {entry.key: entry.value for entry in (await store.get_range("")).entries} == expected
