"""A small dataset with known signals, and one site that trains on it."""

import math

import numpy as np

from mtfed import codec
from mtfed.data.dataset import Dataset, SiteDataset
from mtfed.data.features import BIN_MASKS, BIN_VALUES, CHANNEL_COUNT, MEAN
from mtfed.data.schema import write_features
from mtfed.model.definition import create_definition
from mtfed.model.training import LocalRound, LocalTrainer
from mtfed.protocol.configuration import FederationConfiguration, ModelConfiguration
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.learning import TaskSettings, TrainingDirective, TrainingSettings

CODE_COUNT = 4
BINARY = TaskSettings(type="binary")
TASKS = {
    "level": BINARY,
    "trend": BINARY,
    "missing": BINARY,
    "days": TaskSettings(type="regression", mean=40, std=10),
}


def define_federation(directory, encoder="small", *, initial_weights=None, seed=0):
    """Return the definition and version 0. A capitalized `encoder` names a class of `encoders`."""
    path = directory / "features.csv"
    write_features(path, [FeatureSpec(code=f"code-{index}", mean=0, std=1) for index in range(CODE_COUNT)])
    configuration = FederationConfiguration(
        name="test",
        features=path,
        seed=seed,
        tasks=TASKS,
        model=ModelConfiguration(
            encoder=f"tests.model.encoders:{encoder}" if encoder[0].isupper() else encoder,
            initial_weights=initial_weights,
        ),
    )
    return create_definition(configuration, federation_id="test", public_key=bytes(32))


def create_dataset(row_count, seed=0):
    generator = np.random.default_rng(seed)
    features = generator.normal(size=(row_count, CODE_COUNT, CHANNEL_COUNT)).astype(np.float32)
    features[..., BIN_MASKS] = features[..., BIN_MASKS] > 0
    bins = features[:, 1, BIN_VALUES]
    labels = {
        "level": features[:, 0, MEAN] > 0.5,
        "trend": bins[:, -1] > bins[:, 1],
        "missing": features[:, 2, BIN_MASKS][:, -1] == 0,
        "days": 40 + 10 * features[:, 3, MEAN],
    }
    return Dataset(
        features=features,
        labels={name: values.astype(np.float32) for name, values in labels.items()},
        subject_ids=np.arange(row_count),
        prediction_times=np.zeros(row_count, "datetime64[us]"),
    )


def create_site_dataset(row_count=1000):
    return SiteDataset(training=create_dataset(row_count), validation=create_dataset(300, seed=1))


def create_directive(names=tuple(TASKS), *, training=None, **fields):
    defaults = {
        "tasks": TASKS,
        "loss_weights": dict.fromkeys(names, 1 / len(names)),
        "total_label_counts": dict.fromkeys(TASKS, 1000),
    }
    return TrainingDirective(training=TrainingSettings(**training or {}), **defaults | fields)


def create_trainer(definition, dataset=None, **options):
    return LocalTrainer(definition, dataset or create_site_dataset(), **{"secret_seed": bytes(32)} | options)


def train_round(trainer, model, *, round_number=1, anchors=None, deadline=math.inf, **directive_fields):
    directive = create_directive(**directive_fields)
    return trainer.train_round(
        LocalRound(
            round_number=round_number,
            base=model,
            directive=directive,
            anchors=anchors or {},
            deadline=deadline,
        )
    )


def apply_result(layout, model, result):
    """Apply a site's own deltas, as a federation of one site without a server optimizer would."""
    step = codec.encode_step(
        layout,
        encoder_delta=result.encoder_delta,
        parent_factors=[1] * len(layout.tensors),
        heads={name: codec.get_head(layout, model, name) + head.delta for name, head in result.heads.items()},
        training_heads={
            name: codec.get_training_head(layout, model, name) + head.training_delta
            for name, head in result.heads.items()
        },
        sign_seed=b"",
        bits=32,
    )
    return codec.apply_step(layout, model, step)


def train_rounds(definition, trainer, model, round_count, **options):
    for index in range(round_count):
        result = train_round(trainer, model, round_number=index + 1, **options)
        model = apply_result(definition.layout, model, result)
    return model
