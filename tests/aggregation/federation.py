"""A small federation with random updates, for tests of the pure round logic."""

from dataclasses import dataclass, field

import numpy as np

from mtfed.aggregation.aggregate import aggregate_round, create_genesis_manifest
from mtfed.aggregation.planning import create_assignment, plan_round
from mtfed.aggregation.updates import HeadResult, TrainingResult, encode_update, validate_update
from mtfed.codec import compute_training_encoder, create_initial_model
from mtfed.protocol.base import encode, hash_bytes
from mtfed.protocol.definition import Definition, FeatureSpec, Layout, TensorSpec
from mtfed.protocol.learning import TaskReport, TaskSettings
from mtfed.protocol.rounds import Receipt
from mtfed.protocol.settings import CodecSettings, Settings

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
    features=(FeatureSpec(code="code"),),
    layout=LAYOUT,
)
TASKS = {"common": TaskSettings(type="binary"), "rare": TaskSettings(type="binary")}
SITE_IDS = [f"site-{index:02}" for index in range(12)]
RARE_SITE_IDS = SITE_IDS[:7]
UNCOMPRESSED = CodecSettings(uplink_bits=32, downlink_bits=32)


def create_label_counts():
    return {
        site_id: {"common": 1000 + 100 * index} | ({"rare": 40 + index} if site_id in RARE_SITE_IDS else {})
        for index, site_id in enumerate(SITE_IDS)
    }


def is_model_finite(model):
    vectors = (compute_training_encoder(LAYOUT, model), *model.heads.values(), *model.training_heads.values())
    return all(np.isfinite(vector).all() for vector in vectors)


@dataclass
class Federation:
    settings: Settings = field(default_factory=lambda: Settings(tasks=TASKS))
    label_counts: dict = field(default_factory=create_label_counts)

    def __post_init__(self):
        self.model = create_initial_model(LAYOUT, DEFINITION.seed)
        self.manifest = create_genesis_manifest(DEFINITION, settings=self.settings, model=self.model)
        self.optimizer_state = None

    def plan_round(self, *, previous_quorums=None):
        return plan_round(
            definition=DEFINITION,
            epoch=1,
            round_number=self.manifest.round_number + 1,
            base=self.manifest,
            settings=self.settings,
            label_counts=self.label_counts,
            link_kilobits_per_second={},
            previous_quorums=previous_quorums,
        )

    def create_result(self, plan, site_id):
        """Return the parts of a random `TrainingResult`, by the names that `create_payload` overrides."""
        generator = np.random.default_rng([plan.round_number, *site_id.encode()])
        tasks = plan.members[site_id].label_counts

        def draw_head_deltas():
            return {task: generator.normal(0, 0.1, LAYOUT.head_size).astype(np.float32) for task in tasks}

        return {
            "encoder_delta": generator.normal(0, 0.01, LAYOUT.parameter_count).astype(np.float32),
            "head_deltas": draw_head_deltas(),
            "training_deltas": draw_head_deltas(),
            "reports": {task: TaskReport(squared_error=generator.uniform(0.1, 0.2)) for task in tasks},
        }

    def create_payload(self, plan, site_id, **overrides):
        assignment = create_assignment(DEFINITION, plan, site_id, seconds_remaining=1)
        parts = self.create_result(plan, site_id) | overrides
        heads = {
            task: HeadResult(
                delta=delta, training_delta=parts["training_deltas"][task], report=parts["reports"][task]
            )
            for task, delta in parts["head_deltas"].items()
        }
        return encode_update(
            DEFINITION, assignment, TrainingResult(parts["encoder_delta"], heads), site_id=site_id
        )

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
                summary=validate_update(DEFINITION, plan, site_id=site_id, payload=payload),
            )
            for site_id, payload in payloads.items()
        ]

    def aggregate_payloads(self, plan, payloads, **options):
        unread_payloads = dict(payloads)
        return aggregate_round(
            definition=DEFINITION,
            plan=plan,
            parent_manifest=self.manifest,
            parent_hash=hash_bytes(encode(self.manifest)),
            parent=self.model,
            optimizer_state=self.optimizer_state,
            receipts=self.create_receipts(plan, payloads),
            read_payload=lambda receipt: unread_payloads.pop(receipt.site_id),
            **options,
        )

    def commit_round(self, site_ids=None):
        plan = self.plan_round()
        return self.commit_payloads(plan, self.create_payloads(plan, site_ids))

    def commit_payloads(self, plan, payloads, **options):
        aggregate = self.aggregate_payloads(plan, payloads, **options)
        self.manifest, self.model = aggregate.manifest, aggregate.model
        self.optimizer_state = aggregate.optimizer_state
        return aggregate
