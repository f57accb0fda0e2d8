"""The model and the client script of the FLARE job. A client adds noise in place of training."""

import nvflare.client
import torch

from benchmarks.peers.harness import TENSOR_COUNT, TENSOR_SIZE


class Weights(torch.nn.ParameterList):
    def __init__(self) -> None:
        super().__init__(torch.randn(TENSOR_SIZE) / 50 for _ in range(TENSOR_COUNT))


def answer_task() -> None:
    weights = nvflare.client.receive().params
    noise = torch.randn(TENSOR_SIZE) / 1000
    weights = {name: torch.as_tensor(tensor) + noise for name, tensor in weights.items()}
    nvflare.client.send(nvflare.client.FLModel(params=weights, meta={"NUM_STEPS_CURRENT_ROUND": 1}))


if __name__ == "__main__":
    nvflare.client.init()
    while nvflare.client.is_running():
        answer_task()
