"""Seeded random federations, whose labels are known functions of independent, standard normal codes."""

import tempfile
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from scipy.special import expit

from benchmarks.quality.cohort import Cohort
from mtfed.data.dataset import Dataset, SiteDataset
from mtfed.data.features import BIN_MASKS, BIN_VALUES, CHANNEL_COUNT, LAST, LOG_COUNT, MAXIMUM, MEAN, MINIMUM
from mtfed.data.schema import write_features
from mtfed.protocol.configuration import FederationConfiguration
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.learning import TaskSettings
from mtfed.simulation.in_process import define_federation

TEST_SUBJECT_COUNT = 5000
_TRAINING_FRACTION = 0.9
_SPARSE_CODE_DENSITY = 0.05
_VALUE_CHANNELS = [LAST, MEAN, MINIMUM, MAXIMUM, *range(CHANNEL_COUNT)[BIN_VALUES]]


@dataclass(frozen=True)
class RandomTask:
    settings: TaskSettings
    draw_labels: Callable[[np.ndarray, np.random.Generator], np.ndarray]


@dataclass(frozen=True)
class Configuration:
    seed: int
    code_count: int
    dense_code_count: int
    """Every subject has these first codes, and only they have a signal."""
    site_sizes: tuple[int, ...]
    tasks: Mapping[str, RandomTask]


def draw_configuration(seed: int) -> Configuration:
    """Return 2 to 120 sites, 5 to 500 codes and 500 to 20,000 subjects, log-uniform, with 1 to 4 tasks."""
    generator = np.random.default_rng([seed, 38])
    site_count, code_count, subject_count = (
        round(np.exp(generator.uniform(*np.log(limits)))) for limits in ((2, 120), (5, 500), (500, 20_000))
    )
    shares = generator.lognormal(0, 0.7, min(site_count, subject_count // 30))
    sizes = np.maximum(subject_count * shares / shares.sum(), 17).astype(int)
    dense_code_count = min(code_count, int(generator.choice([25, 500])))
    tasks = dict(_draw_task(index, dense_code_count, generator) for index in range(generator.integers(1, 5)))
    return Configuration(seed, code_count, dense_code_count, tuple(sizes.tolist()), tasks)


def _draw_task(index: int, code_count: int, generator: np.random.Generator) -> tuple[str, RandomTask]:
    """The signal has variance 1. Unless it is linear, half of that is a product or a square."""
    strength = generator.choice([0, 0.2, 0.5, 1, 2])
    shape = generator.choice(["linear", "linear", "product", "square"])
    weights = generator.normal(size=min(code_count, generator.choice([2, 8, 32, 500])))
    first, second = generator.choice(min(code_count, 8), 2, replace=False)
    is_binary, intercept = generator.random() < 0.6, generator.uniform(-3.5, 0)

    def draw_labels(values: np.ndarray, generator: np.random.Generator) -> np.ndarray:
        signal = values[:, : len(weights)] @ weights / np.linalg.norm(weights)
        if shape == "product":
            signal = (signal + values[:, first] * values[:, second]) / np.sqrt(2)
        elif shape == "square":
            signal = (signal + (values[:, first] ** 2 - 1) / np.sqrt(2)) / np.sqrt(2)
        if is_binary:
            return generator.random(len(values)) < expit(intercept + strength * signal)
        return (strength * signal + generator.normal(size=len(values))) / np.hypot(strength, 1)

    settings = TaskSettings(type="binary" if is_binary else "regression")
    return f"t{index}-{settings.type}-{shape}-{round(10 * strength)}", RandomTask(settings, draw_labels)


def _draw_rows(configuration: Configuration, subject_count: int, index: int) -> Dataset:
    generator = np.random.default_rng([configuration.seed, 39, index])
    values = generator.normal(size=(subject_count, configuration.code_count))
    features = np.zeros((*values.shape, CHANNEL_COUNT), np.float32)
    features[..., _VALUE_CHANNELS] = (values + 0.05 * generator.normal(size=values.shape))[..., None]
    features[..., BIN_MASKS], features[..., LOG_COUNT] = 1, 0.7
    sparse_features = features[:, configuration.dense_code_count :]
    sparse_features *= generator.random((*sparse_features.shape[:2], 1)) < _SPARSE_CODE_DENSITY
    return Dataset(
        features=features,
        labels={
            name: task.draw_labels(values, generator).astype(np.float32)
            for name, task in configuration.tasks.items()
        },
        subject_ids=np.arange(subject_count),
        prediction_times=np.zeros(subject_count, "datetime64[h]"),
    )


def create_cohort(configuration: Configuration) -> Cohort:
    sites = {
        f"site-{index:03}": SiteDataset.split_at(
            _draw_rows(configuration, size, index + 1), round(_TRAINING_FRACTION * size)
        )
        for index, size in enumerate(configuration.site_sizes)
    }
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "features.csv"
        codes = (f"code-{index}" for index in range(configuration.code_count))
        write_features(path, [FeatureSpec(code=code, mean=0, std=1) for code in codes])
        federation = FederationConfiguration(
            name="acceptance",
            features=path,
            tasks={name: task.settings for name, task in configuration.tasks.items()},
            seed=configuration.seed,
        )
        definition, model = define_federation(federation)
    test = _draw_rows(configuration, TEST_SUBJECT_COUNT, 0)
    return Cohort(definition, model, federation.get_settings(), sites, test)
