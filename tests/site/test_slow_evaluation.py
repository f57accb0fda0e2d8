"""A site whose evaluation needs longer than a round."""

import time

import polars as pl

from mtfed.site.rounds import evaluation
from tests.admin.test_evaluation_requests import request_evaluation
from tests.site.federation import write_dataset
from tests.site.test_export import wait_for_retention
from tests.support.open_bugs import check_setup, mark_open_bug

EVALUATION_SECONDS = 1.0


@mark_open_bug("each request reads the held-out events from their start")
async def test_a_read_of_the_held_out_events_that_outlasts_a_round_ends_at_a_later_request(
    start_federation, monkeypatch
):
    add_counts, load_dataset = evaluation.SiteEvaluator.add_counts, evaluation.load_dataset

    def add_counts_in_short_round(*arguments, deadline, **options):
        return add_counts(*arguments, deadline=time.monotonic() + EVALUATION_SECONDS, **options)

    def load_dataset_slowly(*arguments, **options):
        time.sleep(1.1 * EVALUATION_SECONDS)
        return load_dataset(*arguments, **options)

    monkeypatch.setattr(evaluation.SiteEvaluator, "add_counts", add_counts_in_short_round)
    monkeypatch.setattr(evaluation, "load_dataset", load_dataset_slowly)
    federation = await start_federation()
    directory = federation.directory / "alpha-data"
    write_dataset(directory, subject_count=700)
    splits = pl.DataFrame({"subject_id": range(300, 700), "split": "held_out"})
    splits.write_parquet(directory / "metadata/subject_splits.parquet", mkdir=True)
    federation.start_site(site := await federation.enroll_site())
    await federation.wait_for_version(1)
    await federation.admin.set_tag("clinical", 1)
    await wait_for_retention(site, "tagged", 1)
    pending_counts = []
    for version in range(2, 5):
        await request_evaluation(federation, 1)
        await federation.apply_settings(last_version=version)
        await federation.wait_for_version(version)
        (counts,) = (await federation.admin.get_manifest(version)).evaluation.tasks["mortality"]
        pending_counts.append(counts.pending_site_count)
    check_setup(pending_counts[0] == 1, "the first read has ended within its round")
    assert pending_counts[-1] == 0
