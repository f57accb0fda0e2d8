"""A new federation learns what gradient boosting does of a skewed test: its low range and its extremes."""

import dataclasses

import numpy as np

from mtfed.data.dataset import SiteDataset
from mtfed.data.features import EXCESS, VALUE_LIMIT
from mtfed.data.features.sparse_rows import SparseRows
from mtfed.data.schema import write_features
from mtfed.protocol.configuration import FederationConfiguration
from mtfed.protocol.definition import FeatureSpec
from mtfed.simulation.in_process import InProcessFederation, define_federation
from tests.learning.cohort import VALUE_CHANNELS
from tests.learning.linear_sites import CODE_COUNT, REGRESSION, compute_skill, create_rows

MEAN, STD = 1.65, 1.4
"""Those of a standard log-normal variable without its outliers."""


class ExtendedRows(SparseRows):
    """Features that have the channels beyond the dense ones."""

    @property
    def shape(self):
        return len(self), self.code_count


def create_skewed_rows(subject_count, seed):
    dataset = create_rows(subject_count, {}, seed=seed)
    scores = dataset.features[..., VALUE_CHANNELS[0]].copy()
    values = ((np.exp(scores) - MEAN) / STD).clip(max=15)
    dataset.features[..., VALUE_CHANNELS] = values.clip(max=VALUE_LIMIT)[..., None]
    features = ExtendedRows.from_dense(dataset.features)
    features.channels[:, EXCESS] = (values - VALUE_LIMIT).clip(min=0).ravel()
    labels = {
        "is_low_normal": np.float32(np.abs(scores[:, 0] + 0.7) < 0.5) * 2 - 0.6,
        "peak": values[:, 1] / 1.3,
    }
    return dataclasses.replace(dataset, features=features, labels=labels)


def test_a_band_among_the_low_values_and_a_value_beyond_the_clip_are_learned(tmp_path):
    features = [FeatureSpec(code=f"code-{index}", mean=MEAN, std=STD) for index in range(CODE_COUNT)]
    write_features(tmp_path / "features.csv", features)
    holdout = create_skewed_rows(4000, 1000)
    configuration = FederationConfiguration(
        name="test", features=tmp_path / "features.csv", tasks=dict.fromkeys(holdout.labels, REGRESSION)
    )
    sites = {
        f"site-{seed}": SiteDataset(create_skewed_rows(2000, seed), create_skewed_rows(100, 100 + seed))
        for seed in range(2)
    }
    federation = InProcessFederation(
        *define_federation(configuration), settings=configuration.get_settings(), datasets=sites
    )
    for _ in range(10):
        federation.run_round()
    skills = [compute_skill(federation, task, holdout) for task in holdout.labels]
    np.testing.assert_array_less([0.65, 0.97], skills)  # Definition version 3 has 0.39 and 0.86.
