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
