"""What a release reads from one case of an import sample. As a script, it stores the expected result."""

import sys
import warnings
from pathlib import Path

import numpy as np

from mtfed.data.dataset import load_dataset, load_site_dataset
from mtfed.data.read_policy import ReadPolicy
from mtfed.data.schema import read_features
from mtfed.protocol.errors import DataWarning
from mtfed.protocol.learning import TaskSettings

TASKS = {
    "death": TaskSettings(type="binary"),
    "readmission": TaskSettings(type="binary"),
    "stay": TaskSettings(type="regression", mean=5.0, std=3.0),
}
PARTS = ("all", "training", "validation", "budget")
"""All rows, a site's two parts, and the training rows of a site with a privacy budget."""


def read_results(directory, part):
    """Return the arrays of `part` by name. `directory` has meds/ and features.csv."""
    arguments = {"features": read_features(directory / "features.csv"), "tasks": TASKS}
    with warnings.catch_warnings():
        warnings.simplefilter("ignore", DataWarning)
        if part == "all":
            dataset = load_dataset(directory / "meds", **arguments)
        else:
            policy = ReadPolicy(isolates_subjects=part == "budget")
            site = load_site_dataset(directory / "meds", policy=policy, **arguments)
            dataset = site.validation if part == "validation" else site.training
    return {
        "subject_ids": dataset.subject_ids,
        "prediction_times": dataset.prediction_times,
        "features": dataset.features[np.arange(dataset.row_count)],
    } | {f"label_{task}": labels for task, labels in dataset.labels.items()}


if __name__ == "__main__":
    for name in PARTS:
        np.savez(Path(sys.argv[1], f"expected_{name}.npz"), **read_results(Path(sys.argv[1]), name))
