"""Scores each candidate's membership at a probe, from the sums of the training rounds.

For each sum, a *filter* correlates it with the term that each candidate would add. The sum of a round that
the probe misses is compared with those of nearby rounds. The statistics named `VERSIONS` apply the same
filters to the difference of two versions, and so need only what a viewer can download.
"""

import itertools
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import partial

import numpy as np
import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode

from benchmarks.exposure.probes import Design
from benchmarks.exposure.recording import Contribution, RoundRecord
from mtfed.codec import compute_training_encoder, get_head, get_training_head
from mtfed.codec.linear_paths import WEIGHT_INDEXES
from mtfed.codec.subspace import reduce_layout
from mtfed.learning.linear_path import CENTER_ROW, FOLD_COUNT, FOLD_ROWS, RESIDUAL_ROW
from mtfed.model.encoders.batches import Batch
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.encoders.trained_tensors import HashedMatrix
from mtfed.model.evaluation import compute_outputs
from mtfed.model.linear_path import filter_features
from mtfed.model.losses import create_task_loss
from mtfed.model.training.head_terms import HeadRows, compute_subject_terms
from mtfed.model.training.path_terms import compute_fold_outputs
from mtfed.protocol.definition import Definition
from mtfed.tasks.statistics import BIAS_INPUT, create_statistics, flatten_statistics

VERSIONS = "versions"

_RIDGES = (0.1, 10.0)
"""Each filter is whitened with these ridges, relative to the mean eigenvalue."""
_INPUT_RIDGES, _OUTPUT_RIDGE = (0.01, 0.3), 0.03
"""The ridges of `_whiten_factors`."""
_NOISE_RIDGES = (0.3, 5.0)
"""The ridges of `_match_noise`. They stand for the encoder's noise, relative to the other subjects'."""
_PRECONDITIONER_DAMPING = 0.03
"""That of the local optimizer."""
_NEIGHBOR_OFFSETS = (-3, -1, 1, 3)
"""A probe is present at these distances from a round that it misses."""

Statistic = tuple[str, str]
"""The name of a sum, and that of a variant of its filter."""
Filter = Callable[[Contribution], Tensor]
Scores = dict[Statistic, np.ndarray]


@dataclass(frozen=True)
class RoundScores:
    common: Scores
    """They need no absence."""
    by_site: dict[str, Scores]


class Observer:
    """It knows the records of the candidates for `task`: the non-members, and then all probes' targets."""

    def __init__(self, definition: Definition, design: Design, task: str, rounds: Sequence[RoundRecord]):
        self._encoder, self._task, self._rounds = load_encoder(definition, device="cpu"), task, rounds
        targets = [probe.targets for probe in design.probes.values() if probe.task == task]
        self.candidates = np.concatenate([design.non_members[task], *targets])
        self._features = design.population.features[np.r_[self.candidates, design.reference]]
        labels = np.r_[
            np.full(len(self.candidates), design.target_labels[task]),
            design.population.labels[task][design.reference],
        ]
        self._task_loss = create_task_loss(rounds[0].directives[task].tasks[task])
        self._targets = self._task_loss.scale_labels(torch.from_numpy(labels).float())

    def score_round(self, index: int) -> RoundScores:
        record, task = self._rounds[index], self._task
        if record.has_ended:
            return RoundScores(self._score_versions(index), {})
        if not record.is_training:
            return RoundScores({}, {})
        step = self._read_step(index)
        if task not in record.base.heads:  # The first round's gradients pass through the head that it trains.
            head = step.tasks[task]["training_delta"].astype(np.float32)
            record = replace(record, base=replace(record.base, training_heads={task: head}))
        neighbors = [
            self._rounds[index + offset]
            for offset in _NEIGHBOR_OFFSETS
            if 0 <= index + offset < len(self._rounds) and self._rounds[index + offset].is_training
        ]
        absent = {site_id: part for site_id, part in record.absent.items() if task in part.tasks}
        # The reference population predicts how the heads' sums change with the model.
        predictions = [self._predict_sums(other) for other in (record, *neighbors)] if absent else []
        scores = RoundScores({}, {site_id: {} for site_id in absent})
        filters = itertools.chain(self._iterate_filters(record), self._iterate_path_filters(record))
        for (name, variant), apply_filter in filters:
            total = apply_filter(record.sums).double()
            for key, part in (
                ((name, f"{variant}, all rounds"), record.committed_sums),
                ((VERSIONS, f"{name}, {variant}"), step),
            ):
                if (values := apply_filter(part).double()).any():
                    scores.common[key] = (values / values.std()).numpy()
            covariates = [other.sums for other in neighbors] + predictions * name.startswith("head")
            if name.endswith("encoder") and record.subspace.shapes:
                covariates = []  # Each round has its own subspace. The statistics of all rounds have them.
            columns = torch.stack([torch.ones_like(total), *map(apply_filter, covariates)], dim=1)
            basis = torch.linalg.qr(columns).Q
            for site_id, part in absent.items():
                residuals = apply_filter(part) - total
                residuals -= basis @ (basis.T @ residuals)
                scores.by_site[site_id][name, variant] = (residuals / residuals.var()).numpy()
        return scores

    def _read_step(self, index: int) -> Contribution:
        """Return the change from a round's version to the next, in the form and with the sign of its sums."""
        record, task, layout = self._rounds[index], self._task, self._encoder.layout
        if index + 1 == len(self._rounds):
            return Contribution(0 * record.sums.encoder, {task: np.zeros_like(record.sums.tasks[task])})
        before, after, terms = (
            record.base,
            self._rounds[index + 1].base,
            np.zeros_like(record.sums.tasks[task]),
        )
        terms["head"]["gradient"] = get_head(layout, before, task) - get_head(layout, after, task)
        terms["training_delta"] = get_training_head(layout, after, task) - get_training_head(
            layout, before, task
        )
        for field, rows in (("path_gradient", FOLD_ROWS), ("residual_gradient", [RESIDUAL_ROW])):
            if field in terms.dtype.names:
                changes = (before.linear_paths[task] - after.linear_paths[task])[rows][:, WEIGHT_INDEXES]
                terms[field].reshape(len(changes), -1)[:, : changes.shape[1]] = changes
        old_values = compute_training_encoder(layout, before).copy()
        change, parts = torch.from_numpy(compute_training_encoder(layout, after) - old_values), []
        for spec, indexes in layout.iterate_slices():
            part = change[indexes].view(spec.shape)
            is_hashed = spec.name in record.subspace.shapes
            parts.append(
                HashedMatrix(part, spec, record.subspace).project_matrix(part) if is_hashed else part
            )
        return Contribution(torch.cat([part.flatten() for part in parts]).numpy(), {task: terms})

    def _score_versions(self, index: int) -> Scores:
        """Training lowers a member's loss. An early version shows what its loss would be anyway."""
        features = self._features[: len(self.candidates)]
        early, final = (
            compute_outputs(self._encoder, self._rounds[number].base, [self._task], features)[:, 0]
            for number in (4, index)
        )
        return {
            (VERSIONS, "output"): final,
            (VERSIONS, "change"): final - np.polyfit(early, final, 1)[0] * early,
        }

    def _compute_head_terms(self, record: RoundRecord, embeddings: Tensor) -> Tensor:
        """Return each subject's head terms, followed by its squared error."""
        rows = HeadRows(
            embeddings=embeddings,
            targets=self._targets,
            weights=torch.ones(len(embeddings)),
            subject_indexes=np.arange(len(embeddings)),
        )
        terms, _ = compute_subject_terms(self._task, record.base, record.directives[self._task], rows)
        return torch.column_stack([terms, self._compute_errors(record, embeddings).square()])

    def _compute_errors(self, record: RoundRecord, embeddings: Tensor) -> Tensor:
        head = torch.tensor(get_training_head(self._encoder.layout, record.base, self._task))
        return self._task_loss.compute_gradients(embeddings @ head[:-1] + head[-1], self._targets)

    def _predict_sums(self, record: RoundRecord) -> Contribution:
        with self._encoder.bind_parameters(
            torch.tensor(compute_training_encoder(self._encoder.layout, record.base))
        ):
            embeddings = self._encoder.embed(torch.from_numpy(self._features))
        sums = self._compute_head_terms(record, embeddings)[len(self.candidates) :].double().sum(0).numpy()
        terms = create_statistics(self._encoder.layout.head_size)
        flatten_statistics(terms["head"])[:], terms["squared_error_sum"] = sums[:-1], sums[-1]
        return Contribution(np.zeros(0), {self._task: terms})

    def _iterate_filters(self, record: RoundRecord) -> Iterator[tuple[Statistic, Filter]]:
        encoder, task, size = self._encoder, self._task, self._encoder.layout.head_size
        values = compute_training_encoder(encoder.layout, record.base)
        with encoder.bind_subspace(values, record.subspace), torch.enable_grad():
            with _ProductRecorder() as recorder:
                embeddings = encoder.embed(torch.from_numpy(self._features))
            errors = self._compute_errors(record, embeddings)
            tensors = {
                spec.name: tensor
                for spec, tensor in zip(encoder.layout.tensors, encoder.trained_tensors, strict=True)
                if spec.is_quantized
            }
            names, products = (
                list(tensors),
                [recorder.products[id(item.operand)] for item in tensors.values()],
            )
            head = torch.tensor(get_training_head(encoder.layout, record.base, task))
            gradients = torch.autograd.grad((embeddings @ head[:-1]).sum(), [item[1] for item in products])
        inputs, gradients, input_axes = zip(
            *(
                (tensor.project_inputs(rows.detach(), axis), tensor.project_inputs(gradient, 1 - axis), axis)
                for tensor, (rows, _, axis), gradient in zip(
                    tensors.values(), products, gradients, strict=True
                )
            ),
            strict=True,
        )
        embeddings, signs = embeddings.detach(), -errors.detach().sign()[: len(self.candidates), None]
        head_terms = self._compute_head_terms(record, embeddings)
        slices = {
            spec.name: indexes
            for spec, indexes in reduce_layout(encoder.layout, record.subspace).iterate_slices()
        }

        def read_matrix(part: Contribution, name: str) -> Tensor:
            """Return the coefficients of matrix `name`, with its inputs along the rows."""
            matrix = torch.from_numpy(part.encoder[slices[name]]).view(tensors[name].shape)
            return matrix.movedim(input_axes[names.index(name)], 0)

        def read_head(part: Contribution) -> np.ndarray:
            return np.r_[flatten_statistics(part.tasks[task]["head"]), part.tasks[task]["squared_error_sum"]]

        def create_filter(weights: Tensor, read: Callable[[Contribution], np.ndarray]) -> Filter:
            return lambda part: weights.double() @ torch.tensor(read(part))

        def create_matrix_filter(left: Tensor, right: Tensor, name: str) -> Filter:
            return lambda part: ((left @ read_matrix(part, name)) * right).sum(1)

        # All candidates have a target's label, so the bias differs only by the size of their errors.
        # tests/model/test_released_values.py compares the effect of the label itself with the noise.
        own_errors = errors.detach()[: len(signs), None]
        homogeneous_mean = torch.nn.functional.pad(embeddings[len(signs) :].mean(0), (0, 1), value=1)
        yield (
            ("training head", "bias"),
            create_filter(
                (own_errors.mean() - own_errors) * homogeneous_mean,
                lambda part: part.tasks[task]["training_delta"],
            ),
        )
        for ridge in _RIDGES:
            variant = f"ridge {ridge}"
            gradient, others = (
                self._whiten(terms, ridge) for terms in head_terms.tensor_split([size], dim=1)
            )
            yield ("head gradient", variant), create_filter(gradient, lambda part: read_head(part)[:size])
            yield (
                ("head curvatures and errors", variant),
                create_filter(others, lambda part: read_head(part)[size:]),
            )
            weights = signs * self._whiten(embeddings, ridge)
            yield (
                ("training head", variant),
                create_filter(weights, lambda part: part.tasks[task]["training_delta"][:-1]),
            )
            for name, left, right in zip(names, inputs, gradients, strict=True):
                factors = signs * self._whiten(left, ridge), self._whiten(right, ridge, is_centered=False)
                yield ("encoder", f"{name}, {variant}"), create_matrix_filter(*factors, name)
        for name, left, right in zip(names, inputs, gradients, strict=True):
            delta = read_matrix(record.committed_sums, name)
            for ridge in _INPUT_RIDGES:
                rows, columns = self._whiten_factors(left.detach(), right, delta, ridge)
                yield (
                    ("whitened encoder", f"{name}, ridge {ridge}"),
                    create_matrix_filter(signs * rows, columns, name),
                )
            for ridge in _NOISE_RIDGES:
                rows, columns = self._match_noise(left.detach(), right, delta, ridge)
                yield (
                    ("noise-matched encoder", f"{name}, ridge {ridge}"),
                    create_matrix_filter(signs * rows, columns, name),
                )

    def _iterate_path_filters(self, record: RoundRecord) -> Iterator[tuple[Statistic, Filter]]:
        """A subject's fold is secret, so the filter adds up the gradients of all folds."""
        task, directive = self._task, record.directives[self._task]
        if "path_gradient" not in directive.extra_fields.get(task, {}):
            return
        inputs = filter_features(self._encoder, Batch.from_dense(torch.from_numpy(self._features)))
        path = torch.tensor(record.base.linear_paths[task])
        outputs = compute_fold_outputs(path, inputs)[:, :FOLD_COUNT]
        errors = self._task_loss.compute_gradients(outputs, self._targets[:, None]).mean(1, keepdim=True)
        centered = (inputs.to_dense() - path[CENTER_ROW, WEIGHT_INDEXES]) / directive.path_states[
            task
        ].input_norm
        terms = errors * torch.nn.functional.pad(centered, (0, 1), value=BIAS_INPUT)
        sizes = {"path_gradient": terms.shape[1], "residual_gradient": centered.shape[1]}

        def read_gradient(field: str, weights: Tensor, part: Contribution) -> Tensor:
            if field not in part.tasks[task].dtype.names:
                return weights.new_zeros(len(weights))
            return weights @ torch.tensor(part.tasks[task][field]).view(-1, sizes[field]).sum(0)

        for field in sizes.keys() & directive.extra_fields[task].keys():
            for ridge in _RIDGES:
                weights = self._whiten(terms[:, : sizes[field]], ridge).double()
                yield (field.replace("_", " "), f"ridge {ridge}"), partial(read_gradient, field, weights)

    def _match_noise(
        self, inputs: Tensor, gradients: Tensor, delta: Tensor, ridge: float
    ) -> tuple[Tensor, Tensor]:
        """Undo the local optimizer's preconditioner, after which the noise is white along the longest axis.

        That axis is whitened with the reference's covariance plus `ridge`, and the other one with `delta`'s.
        """
        count = len(self.candidates)
        scales = ((inputs[count:] != 0).float().mean(0) + 0.01).sqrt()
        inputs = inputs / scales
        moment = inputs[count:].T @ inputs[count:]
        inverse = (torch.eye(len(moment)) + moment / (_PRECONDITIONER_DAMPING * moment.trace())) * scales
        factors, delta = [inputs - inputs[:count].mean(0), gradients], inverse @ delta
        if is_transposed := delta.shape[0] < delta.shape[1]:
            factors, delta = factors[::-1], delta.T
        precision = _invert_covariance(factors[0][count:].T.cov(), ridge)
        precisions = precision, _invert_covariance(delta.T @ precision @ delta, _OUTPUT_RIDGE)
        weights = [
            _normalize_weights(factor[:count] @ matrix, factor[:count])
            for factor, matrix in zip(factors, precisions, strict=True)
        ]
        rows, columns = weights[::-1] if is_transposed else weights
        return rows @ inverse, columns

    def _whiten_factors(
        self, inputs: Tensor, gradients: Tensor, delta: Tensor, ridge: float
    ) -> tuple[Tensor, Tensor]:
        """Whiten `gradients` with the covariance of `delta`'s columns, which removes the other tasks."""
        candidates, reference = inputs.tensor_split([len(self.candidates)])
        scales = (reference != 0).float().mean(0) + 0.01  # They undo the optimizer's rates for rare codes.
        candidates, gradients = candidates - candidates.mean(0), gradients[: len(candidates)]
        precision = _invert_covariance(candidates.T.cov() + reference.T.cov(), ridge)
        delta = delta * scales[:, None]
        output_precision = _invert_covariance(delta.T @ precision @ delta, _OUTPUT_RIDGE)
        return (
            _normalize_weights(candidates @ precision, candidates) * scales,
            _normalize_weights(gradients @ output_precision, gradients),
        )

    def _whiten(self, rows: Tensor, ridge: float, *, is_centered: bool = True) -> Tensor:
        """Multiply the candidates' rows by the reference's inverse covariance, and normalize them."""
        candidates, reference = rows.detach().tensor_split([len(self.candidates)])
        if is_centered:
            candidates, reference = candidates - candidates.mean(0), reference - reference.mean(0)
        covariance = reference.T @ reference
        covariance.diagonal().add_(ridge * covariance.diagonal().mean() + 1e-20)
        weights = torch.cholesky_solve(candidates.T, torch.linalg.cholesky(covariance)).T
        return _normalize_weights(weights, candidates)


def _invert_covariance(covariance: Tensor, ridge: float) -> Tensor:
    diagonal = (ridge * covariance.diagonal().mean() + 1e-20) * torch.eye(len(covariance))
    return torch.linalg.inv((covariance + diagonal).double()).float()


def _normalize_weights(weights: Tensor, rows: Tensor) -> Tensor:
    return weights / (weights * rows).sum(1, keepdim=True).clamp(min=1e-30).sqrt()


class _ProductRecorder(TorchFunctionMode):
    """Records the input, the output and the input axis of each product with a parameter, by its `id`."""

    def __init__(self) -> None:
        self.products: dict[int, tuple[Tensor, Tensor, int]] = {}

    def __torch_function__(self, function, types, arguments=(), keywords=None):
        result = function(*arguments, **(keywords or {}))
        if (name := getattr(function, "__name__", "")) in ("matmul", "addmm", "linear"):
            self.products[id(arguments[-1])] = arguments[-2], result, int(name == "linear")
        return result
