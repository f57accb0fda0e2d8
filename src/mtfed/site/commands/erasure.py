"""Erasing patients from a site's state directory."""

from collections.abc import Collection

from mtfed.data.features.cache import clear_cache
from mtfed.model.training.revisions import anonymize_subjects
from mtfed.site.activity import read_activity
from mtfed.site.erasures import start_erasure, write_cleaned_file
from mtfed.site.rounds.baselines import StoredBaselines
from mtfed.site.state import SiteState, encode_file, read_recomputable_file


def erase_site_subjects(state: SiteState, subject_ids: Collection[int]) -> None:
    """Delete the cache, which the site rebuilds, and the entries of `subject_ids` in its other files."""
    clear_cache(state.cache_directory)
    with start_erasure(state):
        if stored := read_recomputable_file(state.baselines_path, StoredBaselines):
            tasks = {task: anonymize_subjects(item, subject_ids) for task, item in stored.tasks.items()}
            if tasks != stored.tasks:
                write_cleaned_file(state, state.baselines_path, encode_file(StoredBaselines(tasks=tasks)))
        activity = read_activity(state)
        if (redacted := activity.redact_subjects()) != activity:
            write_cleaned_file(state, state.activity_path, encode_file(redacted))
