"""Changes to a loaded cohort: fewer subjects, tasks or labels, and shifted features."""

import dataclasses
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from benchmarks.quality.cohort import Cohort
from mtfed.data.dataset import Dataset, SiteDataset
from mtfed.protocol.base import Struct

SCARCE_LABEL_COUNT = 100
_SCARCE_SITE_COUNT = 5
_SHIFTED_CODE_STRIDE = 3


class DataVariation(Struct, frozen=True, kw_only=True):
    is_halved: bool = False
    """Each site has every second of its training and validation subjects."""
    is_shifted: bool = False
    """Every third code has the events of another code, at the sites and in the test set."""
    omitted_task: str | None = None
    scarce_task: str | None = None
    """This task keeps at most `SCARCE_LABEL_COUNT` training labels, in equal shares at up to five sites."""


def vary_cohort(cohort: Cohort, variation: DataVariation) -> Cohort:
    sites, test, tasks = dict(cohort.sites), cohort.test, dict(cohort.settings.tasks)
    if variation.omitted_task:
        del tasks[variation.omitted_task]
    if variation.is_halved:
        sites = _transform_sites(sites, _halve_subjects)
    if variation.is_shifted:
        sites, test = _transform_sites(sites, _rotate_codes), _rotate_codes(test)
    if variation.scarce_task:
        sites = _subsample_labels(sites, variation.scarce_task, cohort.definition.seed)
    return dataclasses.replace(cohort, sites=sites, test=test, settings=replace(cohort.settings, tasks=tasks))


def _transform_sites(
    sites: dict[str, SiteDataset], transform: Callable[[Dataset], Dataset]
) -> dict[str, SiteDataset]:
    return {
        site_id: SiteDataset(transform(site.training), transform(site.validation))
        for site_id, site in sites.items()
    }


def _halve_subjects(dataset: Dataset) -> Dataset:
    is_kept = np.isin(dataset.subject_ids, np.unique(dataset.subject_ids)[::2])
    return dataset.select_rows(np.flatnonzero(is_kept))


def _rotate_codes(dataset: Dataset) -> Dataset:
    features = dataset.features[np.arange(dataset.row_count)]
    features[:, ::_SHIFTED_CODE_STRIDE] = np.roll(features[:, ::_SHIFTED_CODE_STRIDE], 1, axis=1)
    return dataclasses.replace(dataset, features=features)


def _subsample_labels(sites: dict[str, SiteDataset], task: str, seed: int) -> dict[str, SiteDataset]:
    def remove_task(dataset: Dataset) -> Dataset:
        labels = {name: values for name, values in dataset.labels.items() if name != task}
        return dataclasses.replace(dataset, labels=labels)

    generator = np.random.default_rng(seed)
    candidates = [site_id for site_id, site in sites.items() if task in site.training.labels]
    kept_site_ids = generator.permutation(candidates)[:_SCARCE_SITE_COUNT].tolist()
    share = SCARCE_LABEL_COUNT // len(kept_site_ids)
    result = _transform_sites(sites, remove_task)
    for site_id in kept_site_ids:
        site = sites[site_id]
        values = np.array(site.training.labels[task])
        values[generator.permutation(np.flatnonzero(~np.isnan(values)))[share:]] = np.nan
        training = dataclasses.replace(site.training, labels={**site.training.labels, task: values})
        result[site_id] = SiteDataset(training, site.validation)
    return result
