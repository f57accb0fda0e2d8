"""Search random histories for a wrong head without a mark. `tests/learning/histories.py` has the checks.

python -m benchmarks.head_marks --first-seed 100 --seed-count 50
"""

import argparse
import contextlib
import io
import sys
import tempfile
from pathlib import Path

from tests.learning.histories import run_random_history


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=100)
    parser.add_argument("--seed-count", type=int, default=50)
    parser.add_argument("--event-count", type=int, default=10)
    options, failure_count = parser.parse_args(), 0
    for seed in range(options.first_seed, options.first_seed + options.seed_count):
        with tempfile.TemporaryDirectory() as directory:
            try:
                with contextlib.redirect_stdout(events := io.StringIO()):
                    run_random_history(Path(directory), seed, event_count=options.event_count)
                print(f"seed {seed}: holds", flush=True)
            except AssertionError as error:
                failure_count += 1
                print(f"seed {seed}: {error}\n{events.getvalue()}", flush=True)
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
