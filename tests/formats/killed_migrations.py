"""`python -m tests.formats.killed_migrations DIRECTORY` migrates copies of it, and kills each one step later.

The copy `DIRECTORY.N` is killed before its Nth change of the file system. The last copy is not killed.
"""

import itertools
import os
import shutil
import signal
import sys
from pathlib import Path

import mtfed.data.legacy.migration  # noqa: F401  # Each child then starts with the modules loaded.
from mtfed.data.legacy import migrate_directory

_CHANGES = {"os.rename", "os.remove", "os.rmdir", "shutil.copyfile"}


def _migrate_until(directory, step_number):
    steps = itertools.count(1)

    def kill_at_step(event, arguments):
        if event in _CHANGES and next(steps) == step_number:
            os.kill(os.getpid(), signal.SIGKILL)

    sys.addaudithook(kill_at_step)
    migrate_directory(directory)


def main(source):
    for step_number in itertools.count(1):
        directory = shutil.copytree(source, f"{source}.{step_number}")
        if not (process_id := os.fork()):
            _migrate_until(Path(directory), step_number)
            os._exit(0)
        if (exit_code := os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])) != -signal.SIGKILL:
            sys.exit(exit_code)


if __name__ == "__main__":
    main(sys.argv[1])
