"""A small dataset with known signals, and one site that trains on it."""

import numpy as np
from msgspec.structs import replace

from mtfed import codec
from mtfed.data.dataset import Dataset, SiteDataset
from mtfed.data.features import BIN_MASKS, BIN_VALUES, CHANNEL_COUNT, MEAN
from mtfed.data.schema import write_features
from mtfed.model.definition import create_definition
from mtfed.model.training.local_round import LocalRound
from mtfed.model.training.optimizer import compute_largest_step_sum
from mtfed.model.training.trainer import LocalTrainer
from mtfed.protocol.configuration import FederationConfiguration, ModelConfiguration
from mtfed.protocol.definition import FeatureSpec, Subspace
from mtfed.protocol.learning import TaskSettings, TrainingDirective, TrainingSettings
from mtfed.protocol.settings import Settings
from mtfed.site.rounds.bounds import clip_deltas
from mtfed.updates.assignments import create_assignment
from mtfed.updates.limits import compute_delta_limit
from tests.aggregation.federation import Federation

CODE_COUNT = 4
REGISTERED_LABEL_COUNT = 100_000
BINARY = TaskSettings(type="binary")
TASKS = {
    "level": BINARY,
    "trend": BINARY,
    "missing": BINARY,
    "days": TaskSettings(type="regression", mean=40, std=10),
}


def create_schema(code_count=CODE_COUNT):
    return [FeatureSpec(code=f"code-{index}", mean=0, std=1) for index in range(code_count)]


def define_federation(directory, encoder="small", *, initial_weights=None, seed=0):
    """Return the definition and version 0. A capitalized `encoder` names a class of `encoders`."""
    path = directory / "features.csv"
    write_features(path, create_schema())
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
        "noise_site_counts": dict.fromkeys(names, 1),
    }
    return TrainingDirective(training=TrainingSettings(**training or {}), **defaults | fields)


def create_trainer(definition, dataset=None, **options):
    defaults = {"secret_seed": bytes(32), "minimum_subject_count": 0}
    return LocalTrainer(definition, dataset or create_site_dataset(), **defaults | options)


def create_round(model, directive, **fields):
    defaults = {"round_number": 1, "base_model_hash": codec.hash_model(model), "subspace": Subspace()}
    return LocalRound(base=model, directive=directive, **defaults | fields)


def train_round(trainer, model, *, round_number=1, **directive_fields):
    directive = create_directive(**directive_fields)
    return trainer.train_round(create_round(model, directive, round_number=round_number))


def train_rounds(definition, trainer, model, round_count, *, names=tuple(TASKS), anchors=None):
    """Train a federation of one site, on the schedule of one with `REGISTERED_LABEL_COUNT` labels."""
    tasks = {name: replace(task, quorum=1) for name, task in TASKS.items()}
    label_counts = {"site": dict.fromkeys(names, REGISTERED_LABEL_COUNT)}
    federation = Federation(Settings(tasks=tasks), label_counts, definition, model)
    while federation.manifest.version < round_count:
        plan = federation.plan_round()
        assignment = create_assignment(plan, "site", seconds_remaining=1)
        inputs = create_round(
            federation.model,
            assignment.directive,
            round_number=plan.round_number,
            subspace=plan.code.subspace,
            anchors=[anchors or {}],
        )
        largest_rms = compute_delta_limit(assignment) + compute_largest_step_sum(
            assignment.directive.training
        )
        result = clip_deltas(
            definition.layout,
            assignment,
            trainer.train_round(inputs),
            label_counts["site"],
            largest_rms=largest_rms,
        )
        federation.commit_results(plan, {"site": result})
    return federation.model
