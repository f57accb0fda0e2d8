"""A schema of many codes, most of which few subjects have."""

import dataclasses

import numpy as np
import pytest
import torch

from mtfed import codec
from mtfed.codec.linear_paths import LIMIT_INDEX, create_path
from mtfed.codec.subspace import TAIL_BUCKET_COUNT, TAIL_TENSOR, reduce_layout
from mtfed.data.dataset import Dataset, SiteDataset
from mtfed.data.derivation import combine_summaries
from mtfed.data.features import ENTRY_CHANNEL_COUNT, LAST, LOG_COUNT, MEAN, RECENCY
from mtfed.data.features.sparse_rows import SparseRows
from mtfed.data.schema import write_features
from mtfed.data.summary import CodeSummary, SiteSummary
from mtfed.model.definition import create_definition
from mtfed.model.encoders.batches import gather_features
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.model.losses import create_task_loss
from mtfed.model.migration.planning import plan_migration
from mtfed.model.training.clipped_gradients import Block, PublicHeads, sum_gradients
from mtfed.protocol.code_selection import count_path_codes, list_path_features
from mtfed.protocol.configuration import FederationConfiguration
from mtfed.protocol.definition import DEFINITION_VERSION, FeatureSpec
from mtfed.simulation.in_process import InProcessFederation
from mtfed.site.configuration import Policy, PrivacyBudget
from mtfed.updates import encoding
from mtfed.updates.assignments import create_assignment
from tests.learning.linear_sites import REGRESSION

pytestmark = pytest.mark.usefixtures("single_threaded_torch")

VALUED_COUNT, CODE_COUNT = 100, 12_000
SIGNAL_CODES = np.arange(CODE_COUNT - 40, CODE_COUNT)
"""Each subject has one of these. They share their buckets with other codes."""


class Features(SparseRows):
    @property
    def shape(self):
        return len(self), self.code_count

    def __getitem__(self, rows):
        return Features(**vars(self.gather_rows(np.arange(len(self))[rows])))


def create_schema(code_count):
    return [
        FeatureSpec(code=f"C{index}", mean=0, std=1)
        if index < VALUED_COUNT
        else FeatureSpec(code=f"C{index}")
        for index in range(code_count)
    ]


def create_rows(row_count, seed, code_count=CODE_COUNT):
    """The label is the sum of a late code's value, an effect of each of `SIGNAL_CODES`, and noise."""
    generator = np.random.default_rng(seed)
    codes = np.c_[
        np.zeros(row_count, int),
        np.full(row_count, VALUED_COUNT - 1),
        generator.integers([VALUED_COUNT, 400, 4000], [400, 4000, SIGNAL_CODES[0]], (row_count, 3)),
        generator.choice(SIGNAL_CODES, row_count),
    ]
    channels = np.zeros((*codes.shape, ENTRY_CHANNEL_COUNT), np.float32)
    channels[..., LOG_COUNT], channels[..., RECENCY] = 0.35, 0.7
    channels[:, :2, LAST] = channels[:, :2, MEAN] = generator.normal(size=(row_count, 2))
    labels = (
        0.5 * channels[:, 1, LAST] + 0.7 * (codes[:, -1] % 2 * 2 - 1) + generator.normal(0, 0.5, row_count)
    )
    offsets = codes.shape[1] * np.arange(row_count + 1)
    features = Features(code_count, offsets, codes.ravel().astype(np.int32), channels.reshape(codes.size, -1))
    times = np.zeros(row_count, "datetime64[us]")
    return Dataset(features, {"days": labels.astype(np.float32)}, np.arange(row_count), times)


def configure_federation(directory, features):
    write_features(directory / "features.csv", features)
    return FederationConfiguration(
        name="test", features=directory / "features.csv", tasks={"days": REGRESSION}
    )


def create_federation(directory, *, code_count=CODE_COUNT, row_count=2000, site_count=3, **options):
    configuration = configure_federation(directory, create_schema(code_count))
    definition, model = create_definition(configuration, federation_id="test", public_key=bytes(32))
    datasets = {
        f"site-{seed}": SiteDataset.split_at(create_rows(row_count, seed, code_count), row_count * 9 // 10)
        for seed in range(site_count)
    }
    return InProcessFederation(
        definition, model, settings=configuration.get_settings(), datasets=datasets, **options
    )


def predict_days(definition, model, features):
    return compute_outputs(load_encoder(definition, device="cpu"), model, ["days"], features)[:, 0]


def test_masked_rounds_learn_the_last_codes_of_the_schema(tmp_path):
    federation = create_federation(tmp_path, site_count=5, row_count=1500)
    for _ in range(10):
        federation.run_round()
    holdout = create_rows(2000, seed=100)
    errors = predict_days(federation.definition, federation.model, holdout.features) - holdout.labels["days"]
    assert np.square(errors).mean() < 0.4  # It is 0.25 at best, 0.5 without the value, and 1 for a constant.


def test_an_update_and_a_step_have_the_same_size_with_twice_the_codes(tmp_path):
    def measure_sizes(code_count):
        federation = create_federation(tmp_path, code_count=code_count, row_count=100)
        for _ in range(3):
            manifest = federation.run_round()
        assert federation.model.linear_paths
        model = federation.model
        step_size = len(model.pending_change) + model.linear_paths["days"].nbytes
        return manifest.updates[0].receipt.size, step_size, len(federation._optimizer_state)

    assert measure_sizes(2 * CODE_COUNT) == pytest.approx(measure_sizes(CODE_COUNT), rel=0.01)


def test_every_bucket_of_an_unmasked_update_has_noise(tmp_path):
    federation = create_federation(tmp_path, row_count=100)
    federation.run_round()
    plan = federation.open_round()
    assignment = create_assignment(plan, "site-0", seconds_remaining=100)
    coefficients = federation._trainers["site-0"].run_round(federation.model, assignment).coefficients
    layout = reduce_layout(federation.definition.layout, plan.code.subspace)
    (indexes,) = (indexes for spec, indexes in layout.iterate_slices() if spec.name == TAIL_TENSOR)
    assert coefficients[indexes].reshape(TAIL_BUCKET_COUNT, -1).all()


def test_privacy_budgets_train_the_tail_codes_that_show_under_the_noise(tmp_path):
    policy = Policy(privacy_budget=PrivacyBudget(epsilon=8))
    federation = create_federation(tmp_path, row_count=1500, site_count=5, policy=policy)
    for _ in range(8):
        federation.run_round()
    assert federation.manifest.answers
    holdout = create_rows(2000, seed=100)
    outputs = predict_days(federation.definition, federation.model, holdout.features)
    assert np.corrcoef(outputs, holdout.labels["days"])[0, 1] > 0.2  # Without the tail, it is 0 +/- 0.02.


def test_a_lone_site_without_a_budget_sends_no_tail(tmp_path):
    federation = create_federation(
        tmp_path, row_count=300, site_count=4, policy=Policy(privacy_budget=PrivacyBudget(epsilon=8))
    )
    federation.set_dataset("exact", SiteDataset.split_at(create_rows(300, seed=9), 270), Policy())
    plan, tails = federation.open_round(), []
    assert plan.trains_only_inputs
    layout = reduce_layout(federation.definition.layout, plan.code.subspace)
    (indexes,) = (indexes for spec, indexes in layout.iterate_slices() if spec.name == TAIL_TENSOR)
    federation.create_payload(
        plan, "exact", transform_result=lambda _, result: tails.append(result.coefficients[indexes]) or result
    )
    assert not tails[0].any()


def test_a_budgets_tail_does_not_count_as_covering_other_sites_tensors(tmp_path):
    federation = create_federation(tmp_path, row_count=100, site_count=2)
    layout, code = federation.definition.layout, federation.open_round().code
    coefficients = np.zeros(reduce_layout(layout, code.subspace).parameter_count, np.float32)
    slices = {spec.name: part for spec, part in reduce_layout(layout, code.subspace).iterate_slices()}
    coefficients[slices["input_weight"]] = coefficients[slices[TAIL_TENSOR]] = 1
    assert encoding._find_encoder_part(layout, code, coefficients) == "inputs"
    coefficients[slices["tail_projection"]] = 1
    assert encoding._find_encoder_part(layout, code, coefficients) == "all"


def test_a_subject_adds_a_norm_of_at_most_1_to_the_input_layer_and_the_tail_together(tmp_path):
    federation = create_federation(tmp_path, row_count=100, site_count=1)
    encoder, features = load_encoder(federation.definition, device="cpu"), create_rows(3, seed=0).features
    public = PublicHeads(
        task_losses=[create_task_loss(REGRESSION)],
        heads=torch.ones(1, encoder.layout.head_size),
        loss_weights=torch.ones(1),
        label_units=[1.0],
    )
    block = Block(
        features=gather_features(features, np.array([1]), encoder.device),
        targets=torch.tensor([[1000.0]]),
        weights=torch.ones(1, 1),
        subject_indexes=torch.zeros(1, dtype=torch.long),
    )
    with encoder.bind_parameters(torch.tensor(federation.model.encoder)), torch.enable_grad():
        sums = sum_gradients(encoder, public, block)
    assert float(sums.norm()) == pytest.approx(1)
    assert 0.1 < sums[encoder.module.input_weight.numel() :].norm() < 0.9


@pytest.mark.parametrize(
    ("format_version", "code_count"), [(3, 300), (DEFINITION_VERSION, 324), (DEFINITION_VERSION, 1000)]
)
def test_appended_and_reordered_late_codes_preserve_the_predictions(tmp_path, format_version, code_count):
    features, generator = create_schema(5000), np.random.default_rng(0)
    source, model = create_definition(
        configure_federation(tmp_path, features[:code_count]),
        federation_id="test",
        public_key=bytes(32),
        format_version=format_version,
    )
    path = generator.normal(0, 0.1, create_path(1, count_path_codes(source.features)).shape).astype(
        np.float32
    )
    path[0, LIMIT_INDEX] = 100
    model = dataclasses.replace(
        model,
        encoder=model.encoder + generator.normal(0, 0.05, len(model.encoder)).astype(np.float32),
        heads={"days": generator.normal(size=source.layout.head_size).astype(np.float32)},
        linear_paths={"days": path},
    )
    order = np.r_[:400, 400 + generator.permutation(4600)]
    configuration = configure_federation(tmp_path, [features[index] for index in order])
    planned = plan_migration(configuration, source, model, specification_version=0)
    migrated = codec.apply_step(source.layout, model, planned.step)
    assert planned.output_error == 0 and len(planned.step) < 60 * len(features)
    rows = generator.random((5, len(features), 14), np.float32) * (
        generator.random((5, len(features), 1)) < 0.1
    )
    np.testing.assert_allclose(
        predict_days(source.apply_specification(migrated.specification), migrated, rows[:, order]),
        predict_days(source, model, rows[:, :code_count]),
        atol=1e-3,
    )
    assert TAIL_TENSOR in [spec.name for spec in migrated.specification.layout.tensors]


def test_a_linear_path_reads_the_age_and_the_first_codes_of_each_kind():
    features = [*create_schema(1000), FeatureSpec(code="LAB", mean=0, std=1), FeatureSpec(code="MEDS_BIRTH")]
    assert list_path_features(features) == features[: VALUED_COUNT + 224] + features[-2:]


def test_a_derived_schema_starts_with_the_most_common_codes_if_it_has_a_tail():
    def derive_codes(code_count):
        codes = {
            f"C{index:03}": CodeSummary(subject_count=100 + index, values=None) for index in range(code_count)
        }
        features = combine_summaries(
            {"site": SiteSummary(subject_count=1000, codes=codes)}, code_count=1000, report_warning=print
        )
        return [feature.code for feature in features]

    assert derive_codes(200) == sorted(derive_codes(200))
    assert derive_codes(300) == sorted(derive_codes(300), reverse=True)


def test_a_code_that_becomes_primary_is_reported_as_a_change_and_keeps_the_heads(tmp_path):
    features = create_schema(400)
    source, model = create_definition(
        configure_federation(tmp_path, features), federation_id="test", public_key=bytes(32)
    )
    model = dataclasses.replace(model, encoder=model.encoder + np.float32(0.02))
    configuration = configure_federation(tmp_path, features[1:])
    planned = plan_migration(configuration, source, model, specification_version=0)
    assert planned.migration.head_runs and not planned.migration.fills
    assert 0 < planned.output_error < 0.5
