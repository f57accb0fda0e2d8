"""A cohort directory, loaded for experiments."""

from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from benchmarks.quality.pooling import PooledRows, pool_datasets
from benchmarks.quality.scoring import Outputs, TaskResult, measure_outputs
from mtfed.codec import Model
from mtfed.data.dataset import Dataset, SiteDataset, compute_fingerprint, load_dataset
from mtfed.data.features import FEATURE_FORMAT_VERSION
from mtfed.data.features.cache import read_cache, write_cache
from mtfed.data.output import SITES_DIRECTORY, TEST_DIRECTORY
from mtfed.model.definition import create_definition
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.protocol.base import encode, hash_bytes
from mtfed.protocol.configuration import FederationConfiguration, ModelConfiguration, read_toml
from mtfed.protocol.definition import DEFINITION_VERSION, Definition, DefinitionVersion
from mtfed.protocol.settings import Settings
from mtfed.simulation.in_process import load_sites

Scores = dict[str, float]
"""AUROC or R² by task."""


@dataclass(frozen=True)
class Cohort:
    definition: Definition
    initial_model: Model
    settings: Settings
    sites: Mapping[str, SiteDataset]
    test: Dataset

    def pool_sites(self) -> tuple[PooledRows, PooledRows]:
        """Return the training rows and the validation rows of all sites."""
        return (
            pool_datasets([site.training for site in self.sites.values()], self.settings.tasks),
            pool_datasets([site.validation for site in self.sites.values()], self.settings.tasks),
        )

    def compute_outputs(self, model: Model, *, device: str = "cpu") -> Outputs:
        """Return the test outputs of each task that `model` has a head for."""
        names = [name for name in self.settings.tasks if name in model.heads]
        encoder = load_encoder(self.definition, device=device)
        return dict(zip(names, compute_outputs(encoder, model, names, self.test.features).T, strict=True))

    def measure_outputs(self, outputs: Outputs) -> dict[str, TaskResult]:
        return measure_outputs(outputs, self.test.labels, self.settings.tasks)

    def measure_model(self, model: Model, *, device: str = "cpu") -> dict[str, TaskResult]:
        return self.measure_outputs(self.compute_outputs(model, device=device))

    def score_model(self, model: Model, *, device: str = "cpu") -> Scores:
        return {name: result.score for name, result in self.measure_model(model, device=device).items()}


def load_cohort(
    directory: Path,
    *,
    encoder: str | None = None,
    seed: int | None = None,
    format_version: DefinitionVersion = DEFINITION_VERSION,
) -> Cohort:
    """Load federation.toml, sites/ and test/. Features are cached in `directory`/cache."""
    configuration = read_toml(directory / "federation.toml", FederationConfiguration)
    if encoder is not None:
        configuration = replace(configuration, model=ModelConfiguration(encoder=encoder))
    if seed is not None:
        configuration = replace(configuration, seed=seed)
    definition, initial_model = create_definition(
        configuration, federation_id="benchmark", public_key=bytes(32), format_version=format_version
    )
    settings, cache_directory = configuration.get_settings(), directory / "cache"
    sites = load_sites(
        directory / SITES_DIRECTORY, definition, settings, cache_directory=cache_directory / SITES_DIRECTORY
    )
    fingerprint = compute_fingerprint(directory / TEST_DIRECTORY)
    task_types = {name: task.type for name, task in settings.tasks.items()}
    key = hash_bytes(encode([FEATURE_FORMAT_VERSION, fingerprint, definition.features, task_types]))
    test = read_cache(cache_directory / TEST_DIRECTORY, key)
    if test is None:
        dataset = load_dataset(directory / TEST_DIRECTORY, features=definition.features, tasks=settings.tasks)
        test = SiteDataset.split_at(dataset, 0)
        (cache_directory / TEST_DIRECTORY).mkdir(parents=True, exist_ok=True)
        write_cache(cache_directory / TEST_DIRECTORY, key, test)
    return Cohort(definition, initial_model, settings, sites, test.validation)
