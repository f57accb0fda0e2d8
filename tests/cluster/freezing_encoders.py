"""Two encoders that differ only in whether their input layer trains."""

from torch import nn

from tests.model.encoders import Plain


class Trainable(Plain):
    def __init__(self, code_count, channel_count):
        super().__init__(code_count, channel_count)
        self.middle = nn.Linear(8, 8)


class FrozenInput(Trainable):
    def __init__(self, code_count, channel_count):
        super().__init__(code_count, channel_count)
        self.input.requires_grad_(False)


class WiderFrozenInput(Plain):
    def __init__(self, code_count, channel_count):
        super().__init__(code_count, channel_count, width=12)
        self.middle = nn.Linear(12, 8)
        self.input.requires_grad_(False)


class HalfFrozenInput(FrozenInput):
    def __init__(self, code_count, channel_count):
        super().__init__(code_count, channel_count)
        self.input.bfloat16()

    def forward(self, features):
        return self.middle(self.input(features.flatten(1).bfloat16()).float())
