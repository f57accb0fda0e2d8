"""Writing a synthetic cohort, or the part of it that one machine needs."""

import functools
import math
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from mtfed.data.output import SITES_DIRECTORY, TEST_DIRECTORY, stage_output
from mtfed.data.pipeline import count_threads
from mtfed.data.schema import MAXIMUM_CODE_COUNT
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.settings import MAXIMUM_SITE_COUNT
from mtfed.runtime.progress import ProgressCallback, ignore_progress
from mtfed.simulation.synthetic import large_cohort
from mtfed.simulation.synthetic.catalog import MINIMUM_SITE_SIZE, VARIANTS
from mtfed.simulation.synthetic.cohort import SyntheticCohort, compute_default_subject_count


def synthesize_cohort(
    output_directory: Path,
    *,
    site_count: int = 240,
    seed: int = 0,
    variant: str = "default",
    subject_count: int | None = None,
    code_count: int | None = None,
    site_indexes: Collection[int] | None = None,
    includes_test_set: bool = True,
    report_progress: ProgressCallback = ignore_progress,
) -> None:
    """Write sites/<site>/, test/, features.csv, federation.toml, scenario.toml and cohort.json.

    `subject_count` is the total over the sites. It defaults to 120,000 at 240 sites, or to 1 million in the
    large variant, and grows with the square root of `site_count`. Only the sites of `site_indexes` are
    written, with the same content as in the whole cohort.
    """
    if not 2 <= site_count <= MAXIMUM_SITE_COUNT:
        raise ConfigurationError(f"site_count is {site_count}; it must be from 2 to {MAXIMUM_SITE_COUNT}")
    site_indexes = range(site_count) if site_indexes is None else site_indexes
    if (index := next((index for index in site_indexes if not 0 <= index < site_count), None)) is not None:
        raise ConfigurationError(f"site_indexes has {index}; the sites are 0 to {site_count - 1}")
    cohort = create_cohort(variant, seed, site_count, subject_count, code_count)
    with stage_output(output_directory) as directory, ThreadPoolExecutor(count_threads()) as executor:
        calls: list[Callable[[], None]]
        test_directory, sites_directory = directory / TEST_DIRECTORY, directory / SITES_DIRECTORY
        if isinstance(cohort, SyntheticCohort):
            calls = [functools.partial(cohort.write_test_set, test_directory)] * includes_test_set
            calls += [functools.partial(cohort.write_site, sites_directory, index) for index in site_indexes]
        else:
            calls = cohort.list_test_jobs(test_directory) * includes_test_set
            calls += [
                call for index in site_indexes for call in cohort.list_site_jobs(sites_directory, index)
            ]
        jobs = list(map(executor.submit, calls))
        try:
            cohort.write_description(directory)
            for index, job in enumerate(jobs, 1):
                job.result()
                report_progress("Writing sites", index, len(jobs))
        finally:
            executor.shutdown(cancel_futures=True)  # After an error or Ctrl-C, no further site is written.


def parse_selection(text: str) -> tuple[list[int], bool]:
    """Return the site indexes of a list such as `0-59,72,test`, and whether it names the test set."""
    parts = [part.strip() for part in text.lower().split(",")]
    indexes: set[int] = set()
    for part in parts:
        first, _, last = part.partition("-")
        if first.isdecimal() and (last or first).isdecimal() and int(first) <= int(last or first):
            indexes.update(range(int(first), min(int(last or first), int(first) + MAXIMUM_SITE_COUNT) + 1))
        elif part != TEST_DIRECTORY:
            raise ConfigurationError(f"{part!r} is no site index, range such as 0-59, or {TEST_DIRECTORY!r}")
    return sorted(indexes), TEST_DIRECTORY in parts


def create_cohort(
    variant: str, seed: int, site_count: int, subject_count: int | None, code_count: int | None = None
) -> SyntheticCohort | large_cohort.LargeCohort:
    if variant not in (names := [*VARIANTS, large_cohort.VARIANT_NAME]):
        raise ConfigurationError(f"variant is {variant!r}; it must be one of {', '.join(names)}")
    if subject_count is None and variant in VARIANTS:
        subject_count = compute_default_subject_count(site_count)
    elif subject_count is None:
        subject_count = round(large_cohort.DEFAULT_STAY_COUNT * math.sqrt(site_count / 240))
    if subject_count < (minimum := MINIMUM_SITE_SIZE * site_count):
        raise ConfigurationError(
            f"subject_count is {subject_count}; {site_count} sites need at least {minimum}"
        )
    if variant in VARIANTS:
        if code_count is not None:
            raise ConfigurationError(f"code_count is {code_count}, but variant {variant!r} has fixed codes")
        return SyntheticCohort(variant, seed, site_count, subject_count)
    code_count = large_cohort.DEFAULT_CODE_COUNT if code_count is None else code_count
    if not (minimum := large_cohort.MINIMUM_CODE_COUNT) <= code_count <= MAXIMUM_CODE_COUNT:
        raise ConfigurationError(
            f"code_count is {code_count}; it must be from {minimum} to {MAXIMUM_CODE_COUNT}"
        )
    return large_cohort.LargeCohort(seed, site_count, subject_count, code_count)
