"""Training and scoring on a GPU, compared with the CPU. These tests need CUDA."""

import numpy as np
import pytest
import torch

from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.protocol.settings import Settings
from mtfed.simulation.in_process import InProcessFederation
from mtfed.site.configuration import Policy
from mtfed.site.privacy_budget import PrivacyBudget
from tests.learning.cohort import TASKS, Cohort
from tests.model.training_setup import define_federation

pytestmark = [
    pytest.mark.skipif(not torch.cuda.is_available(), reason="PyTorch finds no CUDA device"),
]
ROUND_COUNT = 8


@pytest.mark.parametrize(
    ("encoder", "budget"),
    [("small", None), ("40m", None), ("small", PrivacyBudget(epsilon=20))],
    ids=["small", "40m", "budget"],
)
def test_a_gpu_trains_and_scores_like_a_cpu(tmp_path, encoder, budget):
    sites, holdout = Cohort(5000, seed=1).split_sites(6), Cohort(3000, seed=0)
    definition, initial_model = define_federation(tmp_path, encoder)
    scores = {}
    for device in ("cuda", "cpu"):
        federation = InProcessFederation(
            definition,
            initial_model,
            settings=Settings(tasks=TASKS),
            datasets=sites,
            policy=Policy(privacy_budget=budget),
            device=device,
        )
        for round_index in range(ROUND_COUNT):
            # Half of the sites leave the heads stale, so that the next round trains with anchors.
            federation.run_round(absent_sites=list(sites)[:3] if round_index == 4 else ())
        scores[device] = holdout.compute_scores(holdout.compute_outputs(federation))
    np.testing.assert_allclose(scores["cuda"], scores["cpu"], atol=0.03)
    assert scores["cuda"][0] > 0.7

    gpu_outputs, cpu_outputs = (
        compute_outputs(
            load_encoder(definition, device=device), federation.model, TASKS, holdout.dataset.features
        )
        for device in ("cuda", "cpu")
    )
    np.testing.assert_allclose(gpu_outputs, cpu_outputs, atol=1e-3)
