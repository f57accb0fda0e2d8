"""Histories of an in-process federation, with a check of each unmarked head in every version.

Two of the seven sites have higher labels that no code explains, so a head that lacks one is miscalibrated.
"""

import contextlib
import dataclasses

import numpy as np
from msgspec.structs import replace
from scipy.special import expit

from mtfed.admin import invariants
from mtfed.learning.stacking import ROUND_COUNT
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs, split_columns
from mtfed.protocol.errors import RoundRefusedError
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.settings import Settings
from mtfed.tasks import create_task_type
from mtfed.tasks.time_to_event import encode_labels
from tests.learning.linear_sites import (
    BINARY,
    REGRESSION,
    create_federation,
    create_migrated_version,
    create_rows,
    split_subjects,
)

TASKS = {
    "death": BINARY,
    "stay": REGRESSION,
    "cause": TaskSettings(type="multiclass", classes=("heart", "lung", "other")),
    "stage": TaskSettings(type="ordinal", classes=("none", "mild", "severe")),
    "survival": TaskSettings(type="time_to_event", horizons_days=(10, 30)),
}
SITE_IDS = [f"site-{index:02}" for index in range(7)]
HIGH_RISK_SITES = SITE_IDS[:2]
EVENTS = ("outage", "return", "exclusion", "drop", "redefinition", "migration", "forget", "retrain")
MEAN_TOLERANCE = 0.1
"""In standard deviations of the labels. A head that lacks one of `HIGH_RISK_SITES` has about twice that."""
SKILL_TOLERANCE = 0.08


def define_labels(task, offset):
    def draw_labels(values, generator):
        scores = 1.3 * values[:, list(TASKS).index(task)] + offset
        noisy_scores = scores + generator.logistic(size=len(values))
        if task == "stay":
            return (scores + 0.5 * generator.normal(size=len(values))) / 2
        if task == "survival":
            times = generator.exponential(20 / expit(scores - 2))
            return encode_labels(np.minimum(times, 40), times <= 40)
        return np.digitize(noisy_scores, [2] if task == "death" else [0.5, 2])

    return draw_labels


def list_targets(task, labels):
    """Return a column for each prediction of the task."""
    if task == "survival":
        return np.stack(create_task_type(TASKS[task]).list_outcomes(labels), 1)
    return np.eye(3)[labels.astype(int)] if TASKS[task].classes else labels[:, None]


class History:
    """An in-process federation with the operator's commands."""

    def __init__(self, directory, tasks=tuple(TASKS), *, seed=0, subject_count=600, policies=None):
        self.tasks = {task: TASKS[task] for task in tasks}
        self.absent_sites, self.dropped_tasks, self.reasons = set(), set(), []
        self._directory, self._seed, self._subject_count = directory, seed, subject_count
        self._policies, self._is_reversed, self._checked_keys = policies or {}, False, set()
        self._datasets = {site_id: self._create_rows(site_id) for site_id in SITE_IDS}
        self.federation = create_federation(directory, self.tasks, self._datasets.values(), seed=seed)
        self._revoked_sites, self._exclusion_versions, self.minimum_skills = set(), {}, {}
        self._load_sites(SITE_IDS)

    def get_states(self):
        return {task: head.state for task, head in self.federation.manifest.heads.items()}

    def run_rounds(self, round_count):
        for _ in range(round_count):
            federation = self.federation
            parent, former = federation.model, federation.state.cycle
            with contextlib.suppress(RoundRefusedError):
                manifest = federation.run_round(absent_sites=self.absent_sites)
                constraints, layout = invariants.extract_constraints(manifest), federation.definition.layout
                assert not list(invariants.check_round_heads(manifest))
                assert not list(
                    invariants.check_unchanged_heads(layout, constraints, parent, federation.model)
                )
                if (cycle := federation.state.cycle).base_version != (former and former.base_version):
                    self.reasons.append(cycle.reason)
                self._check_unmarked_heads()

    def run_until_phase(self, phase):
        for _ in range(60):
            self.run_rounds(1)
            if self.federation.state.cycle.phase == phase:
                return
        raise AssertionError(f"no round of the phase {phase} in 60 rounds")

    def run_until_idle(self):
        """Run until three consecutive rounds have only validated."""
        idle_count = 0
        for _ in range(200):
            self.run_rounds(1)
            idle_count = idle_count + 1 if self.federation.state.cycle.has_ended else 0
            if idle_count == 3:
                return
        raise AssertionError(f"cycles still start after 200 rounds: {self.reasons}")

    def exclude_site(self, site_id):
        self.federation.label_counts[site_id] = {}
        self._exclusion_versions[site_id] = self.federation.manifest.version
        self.federation.apply_settings(self._get_settings())

    def return_sites(self):
        self.absent_sites = set()
        self._load_sites(set(SITE_IDS) - self._revoked_sites)

    def forget_site(self, site_id):
        self._revoked_sites.add(site_id)
        self.exclude_site(site_id)
        self.federation.forgetting_count += 1

    def toggle_task(self, task):
        """Remove `task` from the settings, or add it again."""
        self.dropped_tasks ^= {task}
        self._apply_changes()

    def set_quorum(self, task, quorum):
        self.tasks[task] = replace(self.tasks[task], quorum=quorum)
        self.federation.apply_settings(self._get_settings())

    def redefine_task(self, task):
        """Switch between two definitions, whose labels have different means."""
        definition = TASKS[task].definition if self.tasks[task].definition else "0" * 64
        self.tasks[task] = replace(TASKS[task], definition=definition)
        self._apply_changes()

    def reverse_features(self):
        federation = self.federation
        federation.manifest, federation.model = create_migrated_version(federation, self._directory)
        federation.definition = federation.definition.apply_specification(federation.model.specification)
        federation.anchors = dict.fromkeys(federation.anchors, federation.model)
        self._is_reversed = True
        self._apply_changes()

    def apply_random_event(self, generator):
        event, task = generator.choice(EVENTS), str(generator.choice(list(self.tasks)))
        site_id = str(generator.choice(SITE_IDS, p=[0.25, 0.25, *[0.1] * 5]))
        member_count = sum(map(bool, self.federation.label_counts.values()))
        if event == "outage":
            self.absent_sites = {site_id, *SITE_IDS[: generator.integers(4)]}
        elif event == "return":
            self.return_sites()
        elif event == "exclusion" and member_count > 5:
            self.exclude_site(site_id)
        elif event == "drop" and len(self.dropped_tasks | {task}) < len(self.tasks):
            self.toggle_task(task)
        elif event == "redefinition":
            self.redefine_task(task)
        elif event == "migration" and not self._is_reversed:
            self.reverse_features()
        elif event == "forget" and member_count > 5 and not self._revoked_sites:
            self.forget_site(site_id)
        elif event == "retrain":
            self.federation.retraining_count += 1
        return f"{event} {task} {site_id}"

    def score_head(self, task):
        """Return the largest mean error on the members' subjects, and the skill within the sites."""
        federation, errors, targets = self.federation, [], []
        encoder = load_encoder(federation.definition, device="cpu")
        for site_id in filter(federation.label_counts.get, SITE_IDS):
            rows = self._datasets[site_id]
            outputs = compute_outputs(encoder, federation.model, [task], rows.features)
            outputs = split_columns(outputs, federation.model, [task])[task]
            targets.append(list_targets(task, rows.labels[task]))
            predictions = create_task_type(TASKS[task]).convert_outputs(outputs)
            errors.append(predictions.reshape(targets[-1].shape) - targets[-1])
        mean_errors = np.concatenate(errors).mean(0) / np.concatenate(targets).std(0)
        skill = 1 - np.var(errors, axis=1).sum() / np.var(targets, axis=1).sum()
        return np.abs(mean_errors).max(), skill

    def _check_unmarked_heads(self):
        """A head that its cycle is still training is `fresh`, and promises no calibration."""
        manifest, state = self.federation.manifest, self.federation.state
        members = tuple(filter(self.federation.label_counts.get, SITE_IDS))
        for task, head in manifest.heads.items() if state.incumbent or not state.is_training else ():
            key = (
                task,
                self.tasks[task].definition,
                head.changed_version,
                state.served.encoder_version,
                members,
            )
            if head.state not in ("stale", "untrained") and key not in self._checked_keys:
                self._checked_keys.add(key)
                mean_error, skill = self.score_head(task)
                has_former_site = any(  # Its mean rightly includes a site that has left since.
                    site_id not in members and version >= head.changed_version - ROUND_COUNT - 1
                    for site_id, version in self._exclusion_versions.items()
                )
                is_accurate = (
                    has_former_site or mean_error < MEAN_TOLERANCE
                ) and skill > self.minimum_skills.get(task, 0)
                assert is_accurate, (
                    f"{task} is {head.state} in version {manifest.version}: {mean_error=}, {skill=}"
                )

    def _get_settings(self):
        return Settings(
            tasks={task: item for task, item in self.tasks.items() if task not in self.dropped_tasks}
        )

    def _apply_changes(self):
        excluded_sites = [site_id for site_id, counts in self.federation.label_counts.items() if not counts]
        self._datasets = {site_id: self._create_rows(site_id) for site_id in SITE_IDS}
        self.federation.apply_settings(self._get_settings())
        self._load_sites(SITE_IDS)
        self.federation.label_counts |= {site_id: {} for site_id in excluded_sites}

    def _load_sites(self, site_ids):
        for site_id in sorted(site_ids):
            policy = self._policies.get(site_id)
            self.federation.set_dataset(site_id, split_subjects(self._datasets[site_id], policy), policy)

    def _create_rows(self, site_id):
        offset = 2.0 * (site_id in HIGH_RISK_SITES)
        labels = {
            task: define_labels(task, offset + bool(item.definition)) for task, item in self.tasks.items()
        }
        rows = create_rows(self._subject_count, labels, seed=[self._seed, SITE_IDS.index(site_id)])
        return (
            dataclasses.replace(rows, features=rows.features[:, ::-1].copy()) if self._is_reversed else rows
        )


def run_random_history(directory, seed, *, event_count):
    """Raise `AssertionError` if an unmarked head is wrong, or a mark outlasts all absences."""
    generator = np.random.default_rng(seed)
    tasks = [list(TASKS)[(seed + index) % len(TASKS)] for index in range(2)]
    reference = History(directory, tasks, seed=seed)
    reference.run_until_idle()
    history = History(directory, tasks, seed=seed)
    history.minimum_skills = {task: reference.score_head(task)[1] - SKILL_TOLERANCE for task in tasks}
    for _ in range(event_count):
        history.run_rounds(generator.integers(1, 20))
        print(f"version {history.federation.manifest.version}: {history.apply_random_event(generator)}")
    history.run_rounds(generator.integers(1, 25))
    for task in sorted(history.dropped_tasks):
        history.toggle_task(task)
    history.return_sites()
    history.run_until_idle()
    assert set(history.get_states().values()) == {"converged"}, history.federation.manifest.heads
