"""Ways to corrupt the data of a stopped etcd member. Each function takes etcd's data directory."""

import os
import re

from mtfed.storage.etcd.wal import _iterate_records


def find_log(directory):
    return max((directory / "member" / "wal").glob("*.wal"))


def get_database(directory):
    return directory / "member" / "snap" / "db"


def measure_log(directory):
    return len(find_log(directory).read_bytes().rstrip(b"\0"))


def overwrite_bytes(path, offset, data):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(data)


def truncate_log(directory):
    os.truncate(find_log(directory), measure_log(directory) * 3 // 4)


def overwrite_log_records(directory):
    overwrite_bytes(find_log(directory), measure_log(directory) * 3 // 4, b"\xa5" * 64)


def tear_log(directory):
    """Leave what a power loss leaves of an unflushed 2 kB record: its first sector."""
    *_, last_record = _iterate_records([find_log(directory)])
    offset = last_record.end_offset
    frame = (2048).to_bytes(8, "little") + b"\x08\x02\x10\x81\x82\x83\x04\x1a\xf6\x0f" + b"\x55" * 2038
    overwrite_bytes(find_log(directory), offset, frame[: (offset + 32) // 512 * 512 + 512 - offset])


def delete_log(directory):
    find_log(directory).unlink()


def delete_database(directory):
    get_database(directory).unlink()


def truncate_database(directory):
    os.truncate(get_database(directory), 3 * 4096)


def overwrite_database_header(directory):
    overwrite_bytes(get_database(directory), 0, b"\xa5" * 2 * 4096)


def overwrite_database_pages(directory):
    path = get_database(directory)
    overwrite_bytes(path, 2 * 4096, b"\xa5" * (path.stat().st_size - 2 * 4096))


def alter_database_values(directory):
    """Leave the structure intact, so that etcd starts and notices nothing."""
    path = get_database(directory)
    path.write_bytes(path.read_bytes().replace(b"data/", b"dbta/"))


def replace_database_bytes(directory, old, new):
    """Write in place, so that a running member sees it too."""
    path = get_database(directory)
    matches = list(re.finditer(re.escape(old), path.read_bytes()))
    assert matches and len(old) == len(new)
    for match in matches:
        overwrite_bytes(path, match.start(), new)


DETECTABLE_CORRUPTIONS = [
    truncate_log,
    overwrite_log_records,
    delete_log,
    delete_database,
    truncate_database,
    overwrite_database_header,
    overwrite_database_pages,
]
