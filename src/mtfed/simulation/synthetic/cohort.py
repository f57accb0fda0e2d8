"""The synthetic cohort of every variant but the large one."""

import json
import math
from pathlib import Path

import numpy as np
import polars as pl
from numpy.typing import NDArray

from mtfed.data.meds.directory import HELD_OUT_SPLIT, MAPPING_FILE, TRAIN_SPLIT, TUNING_SPLIT
from mtfed.data.meds_writer import write_events, write_labels, write_metadata
from mtfed.data.output import (
    format_site_name,
    write_federation_files,
)
from mtfed.data.rules.records import RULES_FILE, DataRules, StatedRules, write_rules
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.learning import TaskSettings
from mtfed.simulation.site_sizes import draw_site_sizes
from mtfed.simulation.synthetic.allocation import allocate_labels
from mtfed.simulation.synthetic.catalog import COHORT_FORMAT_VERSION, MINIMUM_SITE_SIZE, VARIANTS
from mtfed.simulation.synthetic.hourly import expand_hourly_labels
from mtfed.simulation.synthetic.outcomes import OutcomeModel
from mtfed.simulation.synthetic.population import Population, Subjects

_REFERENCE_SUBJECT_COUNT = 20_000
_MAXIMUM_TEST_SUBJECT_COUNT = 30_000
_ENLARGED_TEST_SUBJECT_COUNT = 48_000
_HOURLY_TEST_SUBJECT_COUNT = 4000
_TUNING_PERIOD = 7


def compute_default_subject_count(site_count: int) -> int:
    return round(120_000 * math.sqrt(site_count / 240))


class SyntheticCohort:
    """Each part has its own random stream, so it can be written without the others."""

    def __init__(self, variant_name: str, seed: int, site_count: int, subject_count: int) -> None:
        self._variant_name, self._seed = variant_name, seed
        self._variant = variant = VARIANTS[variant_name]
        generator = self._create_generator(0)
        self._site_sizes = draw_site_sizes(
            generator,
            site_count=site_count,
            subject_count=subject_count,
            minimum_size=MINIMUM_SITE_SIZE,
            distribution=variant.size_distribution,
        )
        self._label_counts = allocate_labels(generator, self._site_sizes, variant)
        self._population = Population(variant, site_count, generator)
        self._reference = self._draw_pooled_subjects(generator, _REFERENCE_SUBJECT_COUNT)
        self._outcomes = OutcomeModel(variant, site_count, generator, self._reference)
        generator = self._create_generator(2)
        events = self._population.draw_events(generator, self._draw_pooled_subjects(generator, 2000))
        self._features = _derive_features(events, variant.list_codes())
        self._reference_labels = self._outcomes.draw_labels(generator, self._reference, is_noisy=False)

    def write_site(self, sites_directory: Path, site_index: int) -> None:
        generator = self._create_generator(3 + site_index)
        size = self._site_sizes[site_index]
        first_subject_id = 1 + int(self._site_sizes[:site_index].sum())
        subjects = self._population.draw_subjects(generator, np.full(size, site_index), first_subject_id)
        labels = self._outcomes.draw_labels(generator, subjects, is_noisy=True)
        for task_index, label_count in enumerate(self._label_counts[site_index]):
            labels[generator.permutation(size)[label_count:], task_index] = np.nan
        splits = np.where(np.arange(size) % _TUNING_PERIOD == 0, TUNING_SPLIT, TRAIN_SPLIT)
        self._write_subjects(
            sites_directory / format_site_name(site_index), generator, subjects, labels, splits
        )

    def write_test_set(self, directory: Path) -> None:
        generator = self._create_generator(1)
        size = min(int(self._site_sizes.sum()) // 4, _MAXIMUM_TEST_SUBJECT_COUNT)
        if self._variant.has_low_prevalences:
            size = min(int(self._site_sizes.sum()), _ENLARGED_TEST_SUBJECT_COUNT)
        subjects = self._draw_pooled_subjects(generator, size)
        labels = self._outcomes.draw_labels(generator, subjects, is_noisy=False)
        labels[_HOURLY_TEST_SUBJECT_COUNT:, [task.group == "hourly" for task in self._variant.tasks]] = np.nan
        self._write_subjects(directory, generator, subjects, labels, np.full(size, HELD_OUT_SPLIT))

    def write_description(self, directory: Path) -> None:
        """Write the configuration, scaled on subjects that belong to no site, and cohort.json."""
        tasks = {
            task.name: TaskSettings(
                type=task.type, mean=float(f"{values.mean():.3g}"), std=float(f"{values.std():.3g}")
            )
            for task, values in zip(self._variant.tasks, self._reference_labels.T, strict=True)
        }
        name = f"synthetic-{self._variant_name}"
        write_federation_files(
            directory,
            name=name,
            seed=self._seed,
            features=self._features,
            tasks=tasks,
        )
        description = json.dumps(self._describe_cohort(), indent=2)
        (directory / "cohort.json").write_text(description + "\n", encoding="utf-8")

    def _describe_cohort(self) -> dict[str, object]:
        groups: dict[str, list[str]] = {}
        for task in self._variant.tasks:
            groups.setdefault(task.group, []).append(task.name)
        names = [task.name for task in self._variant.tasks]
        correlations = self._outcomes.get_correlations().round(4).tolist()
        return {
            "format_version": COHORT_FORMAT_VERSION,
            "variant": self._variant_name,
            "seed": self._seed,
            "rare_task": groups["rare"][0],
            "scarce_task": groups["scarce"][0],
            "task_groups": groups,
            "correlations": {
                name: dict(zip(names, row, strict=True))
                for name, row in zip(names, correlations, strict=True)
            },
            "label_counts": {
                format_site_name(index): {
                    name: count for name, count in zip(names, row, strict=True) if count
                }
                for index, row in enumerate(self._label_counts.tolist())
            },
        }

    def _create_generator(self, stream_index: int) -> np.random.Generator:
        return np.random.default_rng([self._seed, list(VARIANTS).index(self._variant_name), stream_index])

    def _draw_pooled_subjects(self, generator: np.random.Generator, count: int) -> Subjects:
        total = int(self._site_sizes.sum())
        site_indexes = generator.choice(len(self._site_sizes), count, p=self._site_sizes / total)
        return self._population.draw_subjects(generator, site_indexes, total + 1)

    def _write_subjects(
        self,
        directory: Path,
        generator: np.random.Generator,
        subjects: Subjects,
        labels: NDArray[np.float64],
        splits: NDArray[np.str_],
    ) -> None:
        events = self._population.draw_events(generator, subjects)
        write_events(directory, events)
        rows = pl.DataFrame(
            {"subject_id": subjects.subject_ids, "prediction_time": subjects.prediction_times}
        )
        for task, values in zip(self._variant.tasks, labels.T, strict=True):
            table = rows.with_columns(label=values).filter(~np.isnan(values))
            if task.group == "hourly":
                table = expand_hourly_labels(generator, table, self._variant)
            write_labels(directory, task.name, table, is_binary=task.type == "binary")
        write_metadata(
            directory,
            name=directory.name,
            codes=pl.Series(self._variant.list_codes()),
            splits=pl.DataFrame({"subject_id": subjects.subject_ids, "split": splits}),
        )
        write_rules(directory / RULES_FILE, DataRules(stated=StatedRules(midnight="time")))
        self._verify_shifted_codes(directory, events)

    def _verify_shifted_codes(self, directory: Path, events: pl.DataFrame) -> None:
        """Mark the codes as verified that the site's case mix shifts as far as another unit would."""
        means = dict(events.group_by("code").agg(pl.col("numeric_value").mean()).iter_rows())
        codes = [
            spec.code
            for spec in self._features
            if spec.mean and (mean := means.get(spec.code)) and not 0.5 < mean / spec.mean < 2
        ]
        if codes:
            mapping = pl.DataFrame({"local_code": codes, "code": codes, "verified": "yes"})
            (directory / MAPPING_FILE).write_text(mapping.write_csv(), encoding="utf-8")


def _derive_features(events: pl.DataFrame, codes: list[str]) -> list[FeatureSpec]:
    features = []
    for code in codes:
        values = events.filter(code=code)["numeric_value"].drop_nulls().to_numpy()
        if len(values):
            values = np.clip(values, *np.quantile(values, [0.01, 0.99]))
            mean, std = float(f"{values.mean():.4g}"), float(f"{values.std():.4g}")
            features.append(FeatureSpec(code=code, mean=mean, std=std))
        else:
            features.append(FeatureSpec(code=code))
    return features
