"""Erasing patients from a site's state directory."""

from collections.abc import Collection

from mtfed.data.features.cache import clear_cache
from mtfed.model.training.revisions import anonymize_subjects
from mtfed.site.rounds.baselines import StoredBaselines
from mtfed.site.state import SiteState, read_recomputable_file


def erase_site_subjects(state: SiteState, subject_ids: Collection[int]) -> None:
    """Delete the cache, which the site rebuilds, and the entries of `subject_ids` in its baselines."""
    clear_cache(state.cache_directory)
    if stored := read_recomputable_file(state.baselines_path, StoredBaselines):
        tasks = {task: anonymize_subjects(baseline, subject_ids) for task, baseline in stored.tasks.items()}
        if tasks != stored.tasks:
            state.write_file(state.baselines_path, StoredBaselines(tasks=tasks))
