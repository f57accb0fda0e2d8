"""A small federation with fabricated updates, for tests of the pure round logic."""

from dataclasses import dataclass, field, replace

import msgspec
import numpy as np

from mtfed.aggregation.aggregate import aggregate_round, create_genesis_manifest
from mtfed.aggregation.planning import plan_round
from mtfed.codec import Model, compute_training_encoder, create_initial_model
from mtfed.codec.residues import decode_fixed_point
from mtfed.codec.subspace import reduce_layout
from mtfed.learning.directive import get_directive
from mtfed.learning.stacking import MEAN_WEIGHTS
from mtfed.protocol.base import encode, hash_bytes
from mtfed.protocol.definition import Definition, FeatureSpec, Layout, TensorSpec
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.rounds import Receipt
from mtfed.protocol.settings import CodecSettings, Settings
from mtfed.tasks.statistics import (
    create_statistics,
    flatten_statistics,
    get_statistics_dtype,
)
from mtfed.updates.assignments import create_assignment
from mtfed.updates.encoding import TrainingResult, encode_update, validate_update
from mtfed.updates.segments import UpdateCodec

LAYOUT = Layout(
    tensors=(
        TensorSpec(name="weight", shape=(100, 90), is_quantized=True, initial_bound=0.1),
        TensorSpec(name="bias", shape=(90,), is_quantized=False, initial_bound=0.1),
    ),
    head_size=9,
)
DEFINITION = Definition(
    federation_id="test",
    name="test",
    seed=1,
    public_key=bytes(32),
    encoder="small",
    features=tuple(FeatureSpec(code=f"code-{index}") for index in range(5)),
    layout=LAYOUT,
)
LARGE_MATRIX = TensorSpec(name="large", shape=(4001, 150), is_quantized=True, initial_bound=0.1)
LARGE_DEFINITION = msgspec.structs.replace(
    DEFINITION, layout=Layout(tensors=(*LAYOUT.tensors, LARGE_MATRIX), head_size=LAYOUT.head_size)
)
"""Its last matrix is hashed, and its residues have 8 bits."""
TASKS = {"common": TaskSettings(type="binary"), "rare": TaskSettings(type="binary")}
SITE_IDS = [f"site-{index:02}" for index in range(12)]
RARE_SITE_IDS = SITE_IDS[:7]
UNCOMPRESSED = CodecSettings(uplink_bits=32, downlink_bits=32)
STEP_SCALE = 0.1


def create_label_counts():
    return {
        site_id: {"common": 5000 + 500 * index} | ({"rare": 40 + index} if site_id in RARE_SITE_IDS else {})
        for index, site_id in enumerate(SITE_IDS)
    }


def is_model_finite(model):
    vectors = (compute_training_encoder(LAYOUT, model), *model.heads.values(), *model.training_heads.values())
    return all(np.isfinite(vector).all() for vector in vectors)


def draw_terms(head_size, subject_count, generator, extra_fields=None):
    """Return random terms of a training round, with plausible magnitudes."""
    terms = create_statistics(head_size, extra_fields or {})
    flatten_statistics(terms["head"])[:] = generator.uniform(-1, 1, len(flatten_statistics(terms["head"])))
    terms["head"]["bias_curvatures"][-1] = 0.1 * subject_count
    terms["head"]["probe_curvatures"] += 0.02 * subject_count * np.eye(len(terms["head"]["probe_curvatures"]))
    terms["head"]["norm_sum"] = 0.05 * subject_count
    terms["subject_count"] = terms["row_count"] = subject_count
    terms["squared_error_sum"] = subject_count * generator.uniform(0.1, 0.2)
    terms["training_delta"] = subject_count * generator.uniform(-0.1, 0.1, head_size)
    for name in {"path_moment", "path_center", "path_gradient"}.intersection(extra_fields or ()):
        terms[name] = np.random.default_rng(subject_count).uniform(0, 3, terms[name].shape)
    return terms


def add_extra_fields(layout, plan, result):
    """Return `result` with zeros in those of the round's `extra_fields` that it lacks."""
    codec, tasks = UpdateCodec.from_plan(layout, plan), dict(result.tasks)
    for task, statistics in result.tasks.items():
        if missing := [
            name for name in codec.extra_fields.get(task, ()) if name not in statistics.dtype.names
        ]:
            fields = [(name, "<f8", (codec.extra_fields[task][name],)) for name in missing]
            tasks[task] = np.zeros((), statistics.dtype.descr + fields)
            tasks[task][list(statistics.dtype.names)] = statistics
    return replace(result, tasks=tasks)


def create_frozen_terms(subject_count, extra_fields):
    """Return the terms of a round without steps. In a finishing round, they favor a larger scale."""
    terms = create_statistics(None, extra_fields)
    if "validation_gradient" in extra_fields:
        terms["validation_gradient"][2] = terms["fold_gradient"][1] = -0.1 * subject_count
        terms["finishing_curvature"] = subject_count * np.array([0.25, 0, 0, 1, 0, 1, 0.25, 0, 1])
        terms["finishing_mean"] = subject_count * MEAN_WEIGHTS * [0, 1, 0.2, 1, 1, 0.5]
    return terms


@dataclass
class Federation:
    settings: Settings = field(default_factory=lambda: Settings(tasks=TASKS))
    label_counts: dict = field(default_factory=create_label_counts)
    definition: Definition = DEFINITION
    model: Model | None = None

    def __post_init__(self):
        self.layout = self.definition.layout
        self.model = self.model or create_initial_model(self.layout, self.definition.seed)
        self.manifest = create_genesis_manifest(self.definition, settings=self.settings, model=self.model)
        self.optimizer_state = None
        self.initial_encoder = self.model.encoder
        self.retraining_count = self.forgetting_count = 0

    def plan_round(self, *, previous_quorums=None):
        return plan_round(
            definition=self.definition,
            epoch=1,
            round_number=self.manifest.round_number + 1,
            base=self.manifest,
            settings=self.settings,
            label_counts=self.label_counts,
            previous_quorums=previous_quorums,
            retraining_count=self.retraining_count,
            forgetting_count=self.forgetting_count,
        )

    def create_result(self, plan, site_id):
        counts, fields = plan.members[site_id].label_counts, get_directive(plan).extra_fields
        if plan.code is None:
            tasks = {task: create_frozen_terms(counts[task], fields.get(task, {})) for task in counts}
            return TrainingResult(tasks=tasks, coefficients=np.zeros(0, np.float32), step_scales=())
        generator = np.random.default_rng([plan.round_number, *site_id.encode()])
        value_count = reduce_layout(self.layout, plan.code.subspace).parameter_count
        return TrainingResult(
            coefficients=generator.uniform(-0.02, 0.02, value_count).astype(np.float32),
            tasks={
                task: draw_terms(self.layout.head_size, counts[task], generator, fields.get(task, {}))
                for task in counts
            },
            step_scales=(STEP_SCALE,) * len(self.layout.tensors),
        )

    def encode_result(self, plan, site_id, result):
        assignment = create_assignment(plan, site_id, seconds_remaining=1)
        generator = np.random.default_rng([*site_id.encode(), plan.round_number])
        result = add_extra_fields(self.layout, plan, result)
        return encode_update(self.layout, assignment, result, site_id=site_id, generator=generator)

    def create_payload(self, plan, site_id, **overrides):
        return self.encode_result(plan, site_id, replace(self.create_result(plan, site_id), **overrides))

    def create_payloads(self, plan, site_ids=None):
        return {site_id: self.create_payload(plan, site_id) for site_id in site_ids or plan.members}

    def create_receipts(self, plan, payloads):
        return [
            Receipt(
                site_id=site_id,
                round_number=plan.round_number,
                digest=hash_bytes(payload),
                size=len(payload),
                public_key=bytes(32),
                signature=bytes(64),
                summary=validate_update(self.layout, plan, site_id=site_id, payload=payload),
            )
            for site_id, payload in payloads.items()
        ]

    def aggregate_payloads(self, plan, payloads, **options):
        read_once = dict(payloads).pop
        return aggregate_round(
            definition=self.definition,
            plan=plan,
            parent_manifest=self.manifest,
            parent_hash=hash_bytes(encode(self.manifest)),
            parent=self.model,
            optimizer_state=self.optimizer_state,
            initial_encoder=self.initial_encoder,
            receipts=self.create_receipts(plan, payloads),
            read_payload=lambda receipt: read_once(receipt.site_id),
            **options,
        )

    def commit_round(self, site_ids=None):
        plan = self.plan_round()
        return self.commit_payloads(plan, self.create_payloads(plan, site_ids))

    def commit_results(self, plan, results, **options):
        payloads = {site_id: self.encode_result(plan, site_id, results[site_id]) for site_id in results}
        return self.commit_payloads(plan, payloads, **options)

    def commit_payloads(self, plan, payloads, **options):
        aggregate = self.aggregate_payloads(plan, payloads, **options)
        self.manifest, self.model = aggregate.manifest, aggregate.model
        self.optimizer_state = aggregate.optimizer_state
        return aggregate


def decode_statistics(residues, head_size):
    """Return the statistics in a task's unmasked segment."""
    value_count = get_statistics_dtype(head_size).itemsize // residues.itemsize
    return decode_fixed_point(residues[:value_count]).view(get_statistics_dtype(head_size)).reshape(())
