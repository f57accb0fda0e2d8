"""What compression costs: test scores by round at each pace, beside an uncompressed run of the same seed.

python -m benchmarks.compression COHORT_DIRECTORY --encoder benchmarks.compression:create_mlp
"""

import argparse
import itertools
import json
from collections.abc import Iterator
from pathlib import Path

import torch
from msgspec.structs import replace
from torch import Tensor, nn

from benchmarks.quality.cohort import Cohort, Scores, load_cohort
from benchmarks.quality.runs import create_federation
from mtfed.protocol.settings import CodecSettings

ARMS = {
    "uncompressed": {"codec": CodecSettings(uplink_bits=32, downlink_bits=32)},
    "fixed": {"pace": "fixed", "round_seconds": 600},
    "continuous": {"pace": "continuous"},
    # The rates that a 40M-parameter encoder gets at continuous pace, with 240 sites.
    "lowest": {"codec": CodecSettings(uplink_bits=0.08, maximum_uplink_bits=0.25, downlink_bits=0.08)},
}


def create_mlp(code_count: int, channel_count: int) -> nn.Module:
    """Return an MLP without skip connections, so that no matrix can be bypassed."""
    widths, layers = [code_count * channel_count, 1024, 1024, 1024], nn.Sequential(nn.Flatten())
    for input_width, output_width in itertools.pairwise(widths):
        layers.extend([nn.Linear(input_width, output_width), nn.SiLU()])
    return layers.append(nn.Linear(widths[-1], 64))


class Transformer(nn.Module):
    """Two pre-norm layers over four tokens, each a linear function of all features."""

    def __init__(self, code_count: int, channel_count: int) -> None:
        super().__init__()
        self.tokenizer = nn.Sequential(
            nn.Flatten(), nn.Linear(code_count * channel_count, 4 * 192), nn.Unflatten(1, (4, 192))
        )
        self.layers = nn.Sequential(
            *(nn.TransformerEncoderLayer(192, 4, 768, 0, batch_first=True, norm_first=True) for _ in range(2))
        )
        self.output = nn.Linear(192, 64)

    def forward(self, features: Tensor) -> Tensor:
        embeddings: Tensor = self.output(self.layers(self.tokenizer(features)).mean(1))
        return embeddings


def score_rounds(cohort: Cohort, arm: str, round_count: int) -> Iterator[Scores]:
    federation = create_federation(cohort, replace(cohort.settings, **ARMS[arm]))
    for _ in range(round_count):
        federation.run_round()
        yield cohort.score_model(federation.model)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cohort_directory", type=Path)
    parser.add_argument("--encoder", default="40m")
    parser.add_argument("--rounds", type=int, default=12)
    parser.add_argument("--arms", nargs="+", choices=ARMS, default=["uncompressed", "fixed", "continuous"])
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    loaded_cohort = load_cohort(arguments.cohort_directory, encoder=arguments.encoder)
    for arm_name in arguments.arms:
        for number, scores in enumerate(score_rounds(loaded_cohort, arm_name, arguments.rounds), 1):
            print(json.dumps({"arm": arm_name, "round": number, "scores": scores}), flush=True)
