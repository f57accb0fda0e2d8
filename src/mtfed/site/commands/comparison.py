"""`mtfed site compare`: the federation's model against one trained on this site alone. No result is sent."""

from collections.abc import Collection
from pathlib import Path

import numpy as np

from mtfed.data.assembly import hash_subjects
from mtfed.data.dataset import Dataset, SiteDataset, load_dataset
from mtfed.data.meds.directory import HELD_OUT_SPLIT, TUNING_SPLIT
from mtfed.data.meds.reader import MedsReader
from mtfed.data.rules.records import SiteRules
from mtfed.model.comparison.baseline import LocalBaseline
from mtfed.model.comparison.confidence_intervals import TaskComparison, compare_outputs
from mtfed.model.inference.adaptation import adapt_export
from mtfed.model.inference.prediction import Predictor
from mtfed.protocol.base import Struct
from mtfed.protocol.errors import DataError
from mtfed.protocol.learning import TaskSettings
from mtfed.runtime.progress import ProgressCallback, ignore_progress
from mtfed.site.commands.served_model import read_served_model
from mtfed.site.configuration import Policy
from mtfed.site.privacy_ledger import LedgerFile
from mtfed.site.state import SiteState
from mtfed.tasks import create_task_type

_EARLY_STOPPING_FRACTION = 0.1


class Comparison(Struct, frozen=True, kw_only=True):
    version: int
    split: str
    """The split on which both models were scored."""
    tasks: dict[str, TaskComparison]
    omitted_tasks: dict[str, str]
    """The reason for each labelled or requested task that could not be compared."""


def compare_models(
    state_directory: Path,
    *,
    tag: str | None = None,
    task_names: Collection[str] = (),
    is_shared: bool = False,
    is_offline: bool = False,
    report_progress: ProgressCallback = ignore_progress,
) -> Comparison:
    """Compare the version that has `tag` (default: the site's) on `task_names` (default: all with labels).

    Unless `is_shared`, its heads are first adapted to the subjects that the local model is trained on.
    """
    state = SiteState(state_directory)
    served = read_served_model(state, tag, is_offline=is_offline)
    export, definition, configuration = served.export, served.export.definition, served.configuration
    configuration.policy.check_encoder(definition)
    directory, device = configuration.data_directory, configuration.resources.device
    predictor = Predictor(export, device=device, report_progress=report_progress)
    requested = predictor.select_tasks(task_names)
    omitted_tasks = {name: reason for name, reason in served.unusable_labels.items() if name in requested}
    requested = {name: task for name, task in requested.items() if name not in omitted_tasks}
    allowed = configuration.policy.select_tasks(requested)
    if omitted_tasks and not served.has_labels(allowed):
        raise _create_no_task_error(directory, omitted_tasks)

    policy = served.access.local_policy
    splits = MedsReader(served.access.directory, policy).read_splits()["split"]
    split = HELD_OUT_SPLIT if HELD_OUT_SPLIT in splits else TUNING_SPLIT
    if split not in splits and _has_used_budget(state, configuration.policy):
        raise DataError(
            f"{directory} has no {HELD_OUT_SPLIT} or {TUNING_SPLIT} split, so under its privacy budget the "
            f"site has trained on every subject; add new subjects in a {HELD_OUT_SPLIT} split to test on"
        )
    dataset = served.load_dataset(state, allowed, uses_cache=False)
    if split == HELD_OUT_SPLIT:
        test = load_dataset(
            served.access.directory,
            features=definition.features,
            tasks=allowed,
            split=split,
            policy=policy,
            rules=dataset.rules and SiteRules.from_rules(dataset.rules),
        )
    else:
        dataset, test = _split_training_subjects(dataset.training), dataset.validation
    tasks = {}
    parts = {"training": dataset.training, "validation": dataset.validation, "test": test}
    for name, task in requested.items():
        unlabelled = [title for title, part in parts.items() if not _has_labels(part, name, task)]
        if not unlabelled and name in predictor.untrained_tasks:
            omitted_tasks[name] = f"its head has never been trained in version {predictor.version}"
        elif not unlabelled:
            tasks[name] = task
        elif task_names or len(unlabelled) < len(parts):
            reason = f"no {unlabelled[0]} subject has its label"
            omitted_tasks[name] = reason if name in allowed else "it is not in allowed_tasks"
    if not tasks:
        raise _create_no_task_error(directory, omitted_tasks)

    if not is_shared:
        export = adapt_export(export, dataset, device=device, report_progress=report_progress)
        predictor = Predictor(export, device=device, report_progress=report_progress)
    federation_outputs = predictor.compute_outputs(test, tasks)
    baseline = LocalBaseline(definition, tasks, dataset, device=device)
    baseline.train_models(report_progress)
    results = {}
    for name, task in tasks.items():
        rows = np.flatnonzero(~np.isnan(test.labels[name]))
        results[name] = compare_outputs(
            create_task_type(task),
            federation_outputs=federation_outputs[name][rows],
            local_outputs=baseline.compute_outputs(name, test, rows),
            labels=test.labels[name][rows],
            subject_ids=test.subject_ids[rows],
            report_progress=report_progress,
        )
    return Comparison(version=predictor.version, split=split, tasks=results, omitted_tasks=omitted_tasks)


def _create_no_task_error(directory: Path, omitted_tasks: dict[str, str]) -> DataError:
    reasons = "; ".join(f"{name}: {reason}" for name, reason in omitted_tasks.items())
    return DataError(f"no task can be compared on {directory}: {reasons or 'none has labels'}")


def _has_labels(dataset: Dataset, name: str, task: TaskSettings) -> bool:
    """Return whether each of the task's outputs has a label."""
    labels = dataset.labels.get(name)
    return labels is not None and not any(
        np.isnan(part).all() for part in create_task_type(task).split_labels(labels)
    )


def _has_used_budget(state: SiteState, policy: Policy) -> bool:
    ledger = LedgerFile(state.ledger_path, is_preview=True)
    return policy.privacy_budget is not None or ledger.get_spending() is not None


def _split_training_subjects(training: Dataset) -> SiteDataset:
    """Reserve subjects for early stopping, where the validation subjects must serve as the test set."""
    is_validation = hash_subjects(training.subject_ids) >= 1 - _EARLY_STOPPING_FRACTION
    return SiteDataset(training.select_rows(~is_validation), training.select_rows(is_validation))
