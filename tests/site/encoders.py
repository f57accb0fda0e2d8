"""Custom encoders of given sizes, and one that fails on demand."""

import os

from torch import nn

MEDIUM_ENCODER = f"{__name__}:create_medium"
FAILURE_VARIABLE = "MTFED_TEST_FAILURE"
WIDTH_VARIABLE = "MTFED_TEST_WIDTH"


def _create_network(input_size, width):
    return nn.Sequential(
        nn.Flatten(), nn.Linear(input_size, width), nn.Linear(width, width), nn.Linear(width, 8)
    )


def create_medium(*, code_count, channel_count):
    """0.55M parameters: 2.2 MB as float32, and 1.1 MB as 16-bit residues."""
    return _create_network(code_count * channel_count, 700)


def create_large(*, code_count, channel_count):
    """40M parameters."""
    return _create_network(code_count * channel_count, 6300)


def create_configurable(*, code_count, channel_count):
    network = _create_network(code_count * channel_count, int(os.environ.get(WIDTH_VARIABLE, "16")))

    def raise_on_demand(*_):
        if FAILURE_VARIABLE in os.environ:
            raise ValueError(os.environ[FAILURE_VARIABLE])

    network.register_forward_pre_hook(raise_on_demand)
    return network
