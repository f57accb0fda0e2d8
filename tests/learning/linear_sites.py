"""Sites whose labels are known functions of independent, standard normal codes."""

import numpy as np
from scipy.special import expit

from mtfed.aggregation.migration import migrate_version
from mtfed.data.dataset import Dataset, SiteDataset
from mtfed.data.features import BIN_MASKS, CHANNEL_COUNT, LOG_COUNT
from mtfed.data.schema import write_features
from mtfed.learning.state import read_state
from mtfed.model.definition import create_definition
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.model.migration.planning import plan_migration
from mtfed.protocol.base import encode, hash_bytes
from mtfed.protocol.configuration import FederationConfiguration, ModelConfiguration
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.learning import TaskSettings
from mtfed.simulation.in_process import InProcessFederation
from tests.learning.cohort import VALUE_CHANNELS

CODE_COUNT = 8
BINARY = TaskSettings(type="binary")
REGRESSION = TaskSettings(type="regression")


def define_value(index):
    """Return a label function with variance 1, whose highest R² is 0.8."""
    return lambda values, generator: (values[:, index] + 0.5 * generator.normal(size=len(values))) / 1.118


def define_outcome(intercept, index):
    return lambda values, generator: generator.random(len(values)) < expit(intercept + values[:, index])


def create_rows(subject_count, label_functions, *, seed, rows_per_subject=1):
    """All rows of a subject have its labels, and nearly its values."""
    generator = np.random.default_rng(seed)
    values = generator.normal(size=(subject_count, CODE_COUNT))
    subject_ids = np.repeat(np.arange(subject_count), rows_per_subject)
    features = np.zeros((len(subject_ids), CODE_COUNT, CHANNEL_COUNT), np.float32)
    noise = 0.05 * generator.normal(size=features.shape[:2])
    features[..., VALUE_CHANNELS] = (values[subject_ids] + noise)[..., None]
    features[..., BIN_MASKS], features[..., LOG_COUNT] = 1, 0.7
    return Dataset(
        features=features,
        labels={
            task: function(values, generator).astype(np.float32)[subject_ids]
            for task, function in label_functions.items()
        },
        subject_ids=subject_ids,
        prediction_times=(np.arange(len(subject_ids)) % rows_per_subject).astype("datetime64[h]"),
    )


def split_subjects(dataset, policy=None):
    """Keep the last tenth of the subjects for validation. A site with a privacy budget keeps none."""
    if policy and policy.privacy_budget:
        return SiteDataset.split_at(dataset, dataset.row_count)
    subjects = np.unique(dataset.subject_ids)
    is_training = dataset.subject_ids <= subjects[len(subjects) - 1 - len(subjects) // 10]
    return SiteDataset(dataset.select_rows(is_training), dataset.select_rows(~is_training))


def create_federation(directory, tasks, datasets, policy=None, *, seed=0, encoder="small"):
    """Return a federation with the default settings, and a site for each of `datasets`."""
    path = directory / "features.csv"
    write_features(path, [FeatureSpec(code=f"code-{index}", mean=0, std=1) for index in range(CODE_COUNT)])
    configuration = FederationConfiguration(
        name="test", features=path, tasks=tasks, seed=seed, model=ModelConfiguration(encoder=encoder)
    )
    definition, model = create_definition(configuration, federation_id="test", public_key=bytes(32))
    sites = {f"site-{index:02}": split_subjects(dataset, policy) for index, dataset in enumerate(datasets)}
    return InProcessFederation(
        definition, model, settings=configuration.get_settings(), datasets=sites, policy=policy
    )


def finish_cycle(federation, **options):
    """Run rounds until one only validates."""
    for _ in range(40):
        if read_state(federation.run_round(**options)).cycle.has_ended:
            return
    raise AssertionError("the cycle has not ended after 40 rounds")


def predict_means(federation, task, dataset):
    """Return the risks, or the standardized predictions."""
    encoder = load_encoder(federation.definition, device="cpu")
    outputs = compute_outputs(encoder, federation.model, [task], dataset.features)[:, 0]
    return expit(outputs) if federation.manifest.settings.tasks[task].type == "binary" else outputs


def compute_skill(federation, task, dataset):
    """Return the fraction of a constant's squared error that the head removes."""
    labels = dataset.labels[task]
    return 1 - np.mean(np.square(predict_means(federation, task, dataset) - labels)) / labels.var()


def create_migrated_version(federation, directory, features=None):
    """Return the manifest and the model of a migration to `features`, by default in reverse order."""
    parent, path = federation.manifest, directory / "features.csv"
    write_features(path, features or federation.definition.features[::-1])
    configuration = FederationConfiguration(name="test", features=path, tasks=parent.settings.tasks)
    return migrate_version(
        plan_migration(configuration, federation.definition, federation.model, specification_version=0).step,
        definition=federation.definition,
        epoch=parent.epoch,
        round_number=parent.round_number + 1,
        parent_manifest=parent,
        parent_hash=hash_bytes(encode(parent)),
        parent=federation.model,
    )
