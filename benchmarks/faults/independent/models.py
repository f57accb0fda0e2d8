"""Rebuilds each version from the steps that a replica serves, with the product's codec."""

from blake3 import blake3
from msgspec import msgpack

from benchmarks.faults.independent.records import Event
from mtfed import codec
from mtfed.protocol.definition import Definition


class ModelRebuilder:
    def __init__(self, encoded_definition: bytes) -> None:
        definition = msgpack.decode(encoded_definition, type=Definition)
        self._layout = definition.layout
        self._model = codec.create_initial_model(definition.layout, definition.seed)

    def apply_step(self, step: bytes | None) -> Event:
        """Return the hashes of the next version's parts. Version 0 has no `step`."""
        if step is not None:
            self._model = codec.apply_step(self._layout, self._model, step)
        model, challenger = self._model, self._model.challenger
        return self._hash_parts(model) | {
            "model_hash": codec.hash_model(model),
            "challenger": challenger and self._hash_parts(challenger),
        }

    def _hash_parts(self, model: codec.Model) -> Event:
        paths = {task: path.tobytes() for task, path in model.linear_paths.items()}
        return {
            "encoder": blake3(model.encoder.tobytes()).hexdigest(),
            "training_encoder": blake3(
                codec.compute_training_encoder(self._layout, model).tobytes()
            ).hexdigest(),
            "heads": {
                task: blake3(head.tobytes() + paths.get(task, b"")).hexdigest()
                for task, head in model.heads.items()
            },
            "constant_tasks": [
                task for task, head in model.heads.items() if not head[..., :-1].any() and task not in paths
            ],
        }
