"""Flower's FedAvg under both of its APIs. A client adds noise in place of training."""

import logging
import sys

import flwr
import numpy as np
from flwr.app import ArrayRecord, Context, Message, MetricRecord, RecordDict
from flwr.clientapp import ClientApp
from flwr.common import NDArrays, ndarrays_to_parameters
from flwr.serverapp import Grid, ServerApp, strategy

from benchmarks.peers.harness import CLIENT_COUNT, ROUND_COUNT, TENSOR_COUNT, TENSOR_SIZE

server_app = ServerApp()
client_app = ClientApp()


def create_weights() -> NDArrays:
    return list(np.random.default_rng(0).standard_normal((TENSOR_COUNT, TENSOR_SIZE), np.float32) / 50)


def perturb_weights(weights: NDArrays) -> NDArrays:
    noise = np.random.default_rng().standard_normal(TENSOR_SIZE, np.float32) / 1000
    return [tensor + noise for tensor in weights]


@server_app.main()
def run_server_app(grid: Grid, context: Context) -> None:
    # The SuperLink does not print the output of its ServerApp.
    logging.getLogger("flwr").addHandler(logging.FileHandler("server.log"))
    averaging = strategy.FedAvg(
        fraction_evaluate=0, min_train_nodes=CLIENT_COUNT, min_available_nodes=CLIENT_COUNT
    )
    averaging.start(grid, ArrayRecord(create_weights()), num_rounds=ROUND_COUNT)


@client_app.train()
def answer_message(message: Message, context: Context) -> Message:
    arrays = ArrayRecord(perturb_weights(message.content["arrays"].to_numpy_ndarrays()))
    content = RecordDict({"arrays": arrays, "metrics": MetricRecord({"num-examples": 1})})
    return Message(content, reply_to=message)


class PerturbingClient(flwr.client.NumPyClient):
    def fit(self, parameters: NDArrays, config: object) -> tuple[NDArrays, int, dict[str, float]]:
        return perturb_weights(parameters), 1, {}


if __name__ == "__main__":
    role, address = sys.argv[1:]
    if role == "client":
        flwr.client.start_client(server_address=address, client=PerturbingClient().to_client(), insecure=True)
    else:
        flwr.server.start_server(
            server_address=address,
            config=flwr.server.ServerConfig(num_rounds=ROUND_COUNT),
            strategy=flwr.server.strategy.FedAvg(
                fraction_evaluate=0,
                min_fit_clients=CLIENT_COUNT,
                min_available_clients=CLIENT_COUNT,
                initial_parameters=ndarrays_to_parameters(create_weights()),
            ),
        )
