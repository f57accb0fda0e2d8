"""The large matrices of "40m" are used: a small version of the benchmarks `40m-reset` and `40m-frozen`."""

import itertools
from tests.model.training_setup import CODE_COUNT, create_dataset
import dataclasses
import functools

import numpy as np
import pytest

from mtfed.codec import Model
from mtfed.data.dataset import SiteDataset
from mtfed.data.features import MEAN
from mtfed.model.architectures import BUILTIN_FACTORIES, WideEncoder
from mtfed.model.evaluation import evaluate_model
from mtfed.protocol.definition import DEFINITION_VERSION
from mtfed.protocol.settings import Settings
from mtfed.simulation.in_process import InProcessFederation
from tests.learning.cohort import VALUE_CHANNELS
from tests.model.training_setup import BINARY, define_federation

pytestmark = pytest.mark.usefixtures("single_threaded_torch")

GATE_COUNT = 3 * 1024
ROUND_COUNT = 8
CODE_PAIRS = {f"product-{first}-{second}": [first, second] for first, second in itertools.combinations(range(CODE_COUNT), 2)}
TASKS = dict.fromkeys(CODE_PAIRS, BINARY)


class FrozenWideEncoder(WideEncoder):
    def __init__(self, code_count, **options):
        super().__init__(code_count, **options)
        for name in self.adapted_names:
            self.step_scales[name] *= 1e-12


def create_products(subject_count, *, seed):
    """Each task's risk is the product of two codes' levels."""
    dataset, generator = create_dataset(subject_count, seed), np.random.default_rng([seed, 1])
    dataset.features[..., VALUE_CHANNELS] = levels = dataset.features[..., [MEAN]]
    labels = {
        task: np.float32(generator.logistic(size=subject_count) < 2 * levels[:, codes, 0].prod(axis=1))
        for task, codes in CODE_PAIRS.items()
    }
    return dataclasses.replace(dataset, labels=labels)


def compute_mean_auroc(definition, model):
    metrics = evaluate_model(definition, model, TASKS, create_products(1000, seed=0))
    return np.mean([metrics[task].auroc for task in TASKS])


def test_the_wide_encoder_is_worse_with_its_large_matrices_reset_or_frozen(tmp_path, monkeypatch):
    datasets = {f"site-{seed}": create_products(1500, seed=seed) for seed in (1, 2)}
    datasets = {
        site_id: SiteDataset.split_at(dataset, dataset.row_count) for site_id, dataset in datasets.items()
    }
    scores = {}
    for name, factory in (("frozen", FrozenWideEncoder), ("trained", WideEncoder)):
        factory = functools.partial(factory, gate_count=GATE_COUNT)
        monkeypatch.setitem(BUILTIN_FACTORIES, ("40m", DEFINITION_VERSION), factory)
        definition, initial_model = define_federation(tmp_path, "40m")
        federation = InProcessFederation(
            definition, initial_model, settings=Settings(tasks=TASKS), datasets=datasets
        )
        assert federation.open_round().code.subspace.shapes.keys() == set(WideEncoder.adapted_names)
        for _ in range(ROUND_COUNT):
            federation.run_round()
        scores[name] = compute_mean_auroc(definition, federation.model)
    reset = Model(federation.model.encoder.copy(), federation.model.heads)
    for tensor, indexes in definition.layout.iterate_slices():
        if tensor.name in WideEncoder.adapted_names:
            reset.encoder[indexes] = initial_model.encoder[indexes]
    scores["reset"] = compute_mean_auroc(definition, reset)
    print(scores)
    assert scores["trained"] - max(scores["frozen"], scores["reset"]) > 0.02, scores
