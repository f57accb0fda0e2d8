"""A custom encoder of about 8 MB, which is two of the largest requests between replicas."""

from torch import nn

WIDE_ENCODER = f"{__name__}:create_encoder"


def create_encoder(*, code_count, channel_count):
    sizes = (code_count * channel_count, 16, 1400, 1400, 8)
    return nn.Sequential(nn.Flatten(), *map(nn.Linear, sizes, sizes[1:]))
