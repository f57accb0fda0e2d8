"""Scores each candidate's membership from the finishing sums, the comparison and the label votes.

It is an upper bound: the observer is given the probe's own part of each sum, with only the other sites' noise
added. A real one would also have to remove the other sites' terms.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import partial

import numpy as np
import torch

from benchmarks.exposure.observer import Scores
from benchmarks.exposure.probes import REGRESSION_TASK, VALIDATION_SUBJECT_COUNT, Design
from benchmarks.exposure.recording import RoundRecord
from mtfed.codec import Model, split_head
from mtfed.codec.linear_paths import BIAS_INDEX, WEIGHT_INDEXES
from mtfed.learning.linear_path import create_fold_models
from mtfed.model.encoders.batches import gather_features
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs, iterate_embeddings
from mtfed.model.linear_path import filter_features
from mtfed.model.losses import create_task_loss
from mtfed.model.training.finishing_terms import BOUNDS, ScoredRows, compute_finishing_terms
from mtfed.protocol.definition import Definition
from mtfed.tasks import comparison
from mtfed.tasks.statistics import CONSTANT_NOISE_VARIANCE, NOISE_RATIO
from mtfed.tasks.votes import VOTE_FIELD, VOTE_LENGTH


@dataclass(frozen=True, kw_only=True)
class _Field:
    """One sum of one round. The terms are `[row, value]`, in units of the sum's noise."""

    round_index: int
    name: str
    noise_scale: float
    constant_deviation: float
    """Of the noise that all rounds repeat."""
    training_terms: np.ndarray
    validation_terms: np.ndarray


class HeldOutObserver:
    """Its rows are `candidates`, with the label of a target, and then the subjects that are no targets."""

    def __init__(
        self,
        definition: Definition,
        design: Design,
        task: str,
        rounds: Sequence[RoundRecord],
        candidates: np.ndarray,
    ) -> None:
        self._encoder, self._task = load_encoder(definition, device="cpu"), task
        self._design, self._rounds, self._candidate_count = design, rounds, len(candidates)
        labels = design.population.labels[task][design.reference]
        is_other = (labels == 0) | (task == REGRESSION_TASK)
        self._features = design.population.features[np.r_[candidates, design.reference[is_other]]]
        labels = np.r_[np.full(len(candidates), design.target_labels[task]), labels[is_other]]
        self._loss = create_task_loss(rounds[0].directives[task].tasks[task])
        self._targets = self._loss.scale_labels(torch.from_numpy(labels))
        self._fields = [field for index in range(len(rounds)) for field in self._iterate_fields(index)]
        self._voted_outputs = {
            index: self._compute_outputs(record.served)[: len(candidates)].numpy()
            for index, record in enumerate(rounds)
            if VOTE_FIELD in record.directives[task].extra_fields.get(task, {})
            and task in record.served.heads
        }

    def score_site(self, site_id: str, round_indexes: Sequence[int], *, is_validation: bool) -> Scores:
        scores = {}
        for name, is_comparison in (("finishing sums", False), ("comparison", True))[: 1 + is_validation]:
            if fields := [
                field
                for field in self._fields
                if field.round_index in round_indexes
                and (field.name == comparison.FIELD_NAME) == is_comparison
            ]:
                scores[name, ""] = self._score_sums(site_id, fields, is_validation=is_validation)
        if (indexes := self._voted_outputs.keys() & round_indexes) and not is_validation:
            scores["label votes", ""] = sum(self._score_vote(site_id, index) for index in indexes)
        return scores

    def _score_sums(self, site_id: str, fields: Sequence[_Field], *, is_validation: bool) -> np.ndarray:
        """Return the log-likelihood ratio, if the sum of the probe's other subjects is normal."""
        probe, generator = self._design.probes[site_id], np.random.default_rng(list(site_id.encode()))
        parts, constants = [], {}
        for field in fields:
            record = self._rounds[field.round_index]
            values = record.probe_statistics[site_id][self._task][field.name] / field.noise_scale
            other_variance = 1 - 1 / record.site_counts[self._task]
            new, constant = generator.normal(0, np.sqrt(other_variance), (2, len(values)))
            parts.append(values + new + field.constant_deviation * constants.setdefault(field.name, constant))
        residual, sizes = np.concatenate(parts), list(map(len, parts))
        names = np.array(
            [
                f"{item.name} {index}"
                for item, size in zip(fields, sizes, strict=True)
                for index in range(size)
            ]
        )
        deviations = np.repeat([field.constant_deviation for field in fields], sizes)
        covariance = np.eye(len(names)) + np.outer(deviations, deviations) * (names[:, None] == names)
        groups = (
            ([field.training_terms for field in fields], probe.subject_count, len(probe.targets)),
            ([field.validation_terms for field in fields], VALIDATION_SUBJECT_COUNT, 1),
        )
        for index, (terms, subject_count, target_count) in enumerate(groups):
            targets, others = np.split(np.hstack(terms), [self._candidate_count])
            residual -= target_count * targets.mean(0) + (subject_count - target_count) * others.mean(0)
            covariance += (subject_count - target_count) * np.cov(others.T)
            covariance += (target_count - (index == is_validation)) * np.cov(targets.T)
            if index == is_validation:
                offsets = targets - targets.mean(0)
        weights = np.linalg.solve(covariance, offsets.T).T
        return weights @ residual - (weights * offsets).sum(1) / 2

    def _score_vote(self, site_id: str, index: int) -> np.ndarray:
        """A target with a high output raises the log odds ratio that its site votes for."""
        outputs, record = self._voted_outputs[index], self._rounds[index]
        site_votes, all_votes = (
            statistics[self._task][VOTE_FIELD][VOTE_LENGTH // 2 :]
            for statistics in (record.probe_statistics[site_id], record.sums.tasks)
        )
        excess = site_votes[1:].sum() - site_votes[0] * all_votes[1:].sum() / max(all_votes[0], 1)
        return excess * (outputs - outputs.mean()) / outputs.std()

    def _iterate_fields(self, index: int) -> Iterator[_Field]:
        record, task = self._rounds[index], self._task
        directive = record.directives[task]
        # Sites beyond the quorum add shares too, and `constant_noise_variance` is lower for that.
        noise_ratio = NOISE_RATIO * np.sqrt(record.site_counts[task] / directive.noise_site_counts[task])
        create_field = partial(_create_field, index, noise_ratio)
        if task in directive.finishing_states:
            training, validation = (self._compute_finishing_terms(record, value) for value in (False, True))
            variance = directive.finishing_states[task].constant_noise_variance
            for name, bound in BOUNDS.items():
                yield create_field(name, bound, variance, training[name], validation[name])
        if task in directive.comparison_bounds:
            incumbent, challenger = (
                (self._loss.compute_means(self._compute_outputs(model)) - self._targets).square().numpy()
                for model in (record.served, record.base)
            )
            differences = np.clip((incumbent - challenger) / directive.comparison_bounds[task], -1, 1)
            terms = np.power.outer(differences, [1, 2, 0]) * comparison.TERM_WEIGHTS
            yield create_field(
                comparison.FIELD_NAME, comparison.TERM_BOUND, CONSTANT_NOISE_VARIANCE, 0 * terms, terms
            )

    def _compute_outputs(self, model: Model) -> torch.Tensor:
        outputs = compute_outputs(self._encoder, model, [self._task], self._features)
        return torch.from_numpy(outputs[:, 0]).double()

    def _compute_finishing_terms(self, record: RoundRecord, is_held_out: bool) -> dict[str, np.ndarray]:
        """A subject's fold is secret, so the mean of the fold models stands for its own."""
        state, rows = (
            record.directives[self._task].finishing_states[self._task],
            np.arange(len(self._targets)),
        )
        embeddings = torch.cat(list(iterate_embeddings(self._encoder, record.base, self._features, rows)))
        head_outputs, lender_outputs = (
            split_head(torch.tensor(record.base.heads[task])).compute_output(embeddings).double()
            for task in (self._task, state.lender.task if state.lender else self._task)
        )
        path_outputs = torch.zeros_like(self._targets)
        if state.path_limit:
            path = torch.from_numpy(create_fold_models(record.base.linear_paths[self._task]).mean(0))
            inputs = filter_features(
                self._encoder, gather_features(self._features, rows, self._encoder.device)
            )
            path_outputs = inputs.to_dense().double() @ path[WEIGHT_INDEXES] + path[BIAS_INDEX]
        scored = ScoredRows(
            head_outputs=head_outputs,
            lender_outputs=lender_outputs,
            path_outputs=path_outputs,
            fold_outputs=path_outputs,
            targets=self._targets,
            weights=torch.ones_like(self._targets),
            subject_indexes=torch.from_numpy(rows),
            is_held_out=is_held_out,
        )
        return compute_finishing_terms(state, self._loss, scored)


def _create_field(
    index: int, noise_ratio: float, name: str, bound: float, constant_variance: float, *terms: np.ndarray
) -> _Field:
    training, validation = (
        part / np.maximum(np.linalg.norm(part, axis=1, keepdims=True), bound) / noise_ratio for part in terms
    )
    return _Field(
        round_index=index,
        name=name,
        noise_scale=noise_ratio * bound,
        constant_deviation=np.sqrt(constant_variance),
        training_terms=training,
        validation_terms=validation,
    )
