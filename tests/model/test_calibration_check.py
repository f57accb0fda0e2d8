"""The comparison of a head's mean prediction with a site's mean label."""

import numpy as np
import pytest

from mtfed.codec import Model
from mtfed.data.dataset import Dataset, SiteDataset
from mtfed.data.features import CHANNEL_COUNT
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.inference.calibration_check import compare_means
from mtfed.model.losses import create_task_loss
from mtfed.protocol.configuration import FederationConfiguration
from mtfed.protocol.learning import TaskSettings
from mtfed.simulation.in_process import define_federation


@pytest.mark.parametrize(
    ("task_type", "prediction", "mean_label", "subject_count", "rows_per_subject", "expected"),
    [
        ("binary", 0.14, 0.05, 400, 1, True),
        ("binary", 0.05, 0.14, 400, 1, True),
        ("binary", 0.1, 0.0, 400, 1, True),
        ("binary", 0.14, 0.05, 40, 1, False),  # Within sampling error.
        ("binary", 0.14, 0.05, 40, 100, False),
        ("binary", 0.001, 0.01, 100, 1, False),
        ("binary", 0.33, 0.3, 20_000, 1, False),  # Significant, but small.
        ("regression", 0.0, 0.5, 400, 1, True),
        ("regression", 0.0, 0.5, 4, 100, False),
        ("regression", 0.0, 0.2, 20_000, 1, False),
    ],
)
def test_only_a_large_and_significant_error_is_reported(
    tmp_path, task_type, prediction, mean_label, subject_count, rows_per_subject, expected
):
    (tmp_path / "features.csv").write_text("code,mean,std\nlactate,0,1\n")
    task = TaskSettings(type=task_type)
    definition, model = define_federation(
        FederationConfiguration(name="test", features=tmp_path / "features.csv", tasks={"task": task})
    )
    head = np.zeros(definition.layout.head_size, np.float32)
    head[-1] = np.log(prediction / (1 - prediction)) if task_type == "binary" else prediction
    subject_ids = np.arange(subject_count).repeat(rows_per_subject)
    rows = Dataset(
        features=np.zeros((len(subject_ids), 1, CHANNEL_COUNT), np.float32),
        labels={"task": (subject_ids < round(mean_label * subject_count)).astype(np.float32)},
        subject_ids=subject_ids,
        prediction_times=np.zeros(len(subject_ids), "datetime64[us]"),
    )
    comparison = compare_means(
        load_encoder(definition, device="cpu"),
        Model(model.encoder, {"task": head}),
        "task",
        create_task_loss(task),
        SiteDataset.split_at(rows, rows.row_count // 2),
    )
    assert (comparison.mean_prediction, comparison.mean_label) == pytest.approx((prediction, mean_label))
    assert [comparison.is_miscalibrated(margin=margin) for margin in (0, 1)] == [expected, expected]
