"""A generated cohort with known risks: per-stay tasks, a rare outcome, and an hourly task."""

import numpy as np

from mtfed.data.dataset import Dataset, SiteDataset
from mtfed.data.features import BIN_MASKS, BIN_VALUES, CHANNEL_COUNT, LAST, LOG_COUNT, MAXIMUM, MEAN, MINIMUM
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs, score_outputs
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.settings import Settings
from mtfed.simulation.in_process import InProcessFederation
from mtfed.site.configuration import Policy
from tests.model.training_setup import BINARY, CODE_COUNT, define_federation

TASKS = {"common": BINARY, "rare": BINARY, "hourly": BINARY, "days": TaskSettings(type="regression")}
VALUE_CHANNELS = np.r_[LAST, MEAN, MINIMUM, MAXIMUM, BIN_VALUES]
UNPROTECTED_POLICY = Policy(minimum_subject_count=0)


class Cohort:
    """Each subject has one row with the per-stay labels, and 1 to 6 rows with the hourly label."""

    def __init__(self, subject_count, *, seed):
        generator = np.random.default_rng(seed)
        subject_ids = np.repeat(np.arange(subject_count), generator.integers(2, 8, subject_count))
        row_count, is_stay_row = len(subject_ids), np.diff(subject_ids, prepend=-1) > 0
        levels = 0.8 * generator.normal(size=(subject_count, CODE_COUNT))[subject_ids]
        levels += 0.6 * generator.normal(size=levels.shape)
        features = generator.normal(0, 0.3, (row_count, CODE_COUNT, CHANNEL_COUNT)).astype(np.float32)
        features[..., VALUE_CHANNELS] += levels[..., None]
        features[..., BIN_MASKS] = 1
        features[..., LOG_COUNT] = generator.uniform(0.5, 1.5, levels.shape)
        self.true_outputs = {
            "common": levels @ [1, 0.7, 0, 0] - 1.5,
            "rare": levels @ [0.5, 0, -1, 0] - 4.5,
            "hourly": levels @ [0, 0.5, 0, 1] - 3.8,
            "days": levels @ [0.4, -0.5, 0, 0.3],
        }
        labels = {}
        for task, outputs in self.true_outputs.items():
            noise = generator.logistic(size=row_count)
            values = outputs + 0.4 * noise if task == "days" else noise < outputs
            labels[task] = np.where(is_stay_row != (task == "hourly"), values, np.nan).astype(np.float32)
        self.dataset = Dataset(
            features=features,
            labels=labels,
            subject_ids=subject_ids,
            prediction_times=np.zeros(row_count, "datetime64[us]"),
        )

    def split_sites(self, site_count):
        """Return sites of unequal size. A fifth of each site's subjects are for validation."""
        subject_ids = self.dataset.subject_ids
        site_indexes = (site_count * (subject_ids / (subject_ids[-1] + 1)) ** 1.5).astype(int)
        is_validation = subject_ids % 5 == 0
        return {
            f"site-{index}": SiteDataset(
                training=self._select_rows((site_indexes == index) & ~is_validation),
                validation=self._select_rows((site_indexes == index) & is_validation),
            )
            for index in range(site_count)
        }

    def compute_outputs(self, federation):
        encoder = load_encoder(federation.definition, device="cpu")
        return dict(
            zip(
                TASKS, compute_outputs(encoder, federation.model, TASKS, self.dataset.features).T, strict=True
            )
        )

    def compute_scores(self, outputs):
        """Return the AUROC or R² of each of `TASKS`."""
        metrics = score_outputs(outputs, TASKS, self.dataset)
        return np.array([metrics[task].r2 if task == "days" else metrics[task].auroc for task in TASKS])

    def _select_rows(self, mask):
        return Dataset(
            features=self.dataset.features[mask],
            labels={task: labels[mask] for task, labels in self.dataset.labels.items()},
            subject_ids=self.dataset.subject_ids[mask],
            prediction_times=self.dataset.prediction_times[mask],
        )


def create_federation(directory, sites, *, tasks=TASKS, policy=None, seed=0):
    definition, model = define_federation(directory, seed=seed)
    return InProcessFederation(
        definition, model, settings=Settings(tasks=tasks), datasets=sites, policy=policy
    )
