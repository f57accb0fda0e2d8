"""Users' encoders and starting weights, with buffers, bfloat16 and layout mismatches."""

from pathlib import Path

import numpy as np
import pytest
import safetensors.torch
import torch
from msgspec.structs import replace

from mtfed.codec import Model
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import evaluate_model
from mtfed.protocol.errors import ConfigurationError
from tests.model import encoders
from tests.model.training_setup import (
    CODE_COUNT,
    TASKS,
    create_dataset,
    create_site_dataset,
    create_trainer,
    define_federation,
    train_round,
    train_rounds,
)

SHAPE = {"code_count": CODE_COUNT, "channel_count": create_dataset(1).features.shape[2]}


@pytest.mark.parametrize(
    "encoder",
    [
        "custom_encoder:Encoder",
        "Plain",
        "WithConstants",
        "Irregular",
        "Bfloat16",
        "Attention",
        "ParameterInputs",
    ],
)
def test_a_custom_encoder_trains(tmp_path, monkeypatch, encoder):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "examples")
    definition, model = define_federation(tmp_path, encoder)
    assert definition.has_initial_snapshot
    model = train_rounds(definition, create_trainer(definition), model, 20)
    assert evaluate_model(definition, model, TASKS, create_dataset(1000, seed=2))["level"].auroc > 0.9


def test_the_result_of_a_progress_callback_does_not_replace_the_embeddings(tmp_path):
    definition, model = define_federation(tmp_path, "Plain")
    encoder, features = load_encoder(definition, device="cpu"), torch.from_numpy(create_dataset(3).features)
    with encoder.bind_parameters(torch.tensor(model.encoder)):
        expected = encoder.embed(features)
        with encoder.report_batches(lambda: True):
            assert torch.equal(encoder.embed(features), expected)


def test_version_zero_depends_on_the_seed_only(tmp_path):
    first, second, other = (define_federation(tmp_path, "Plain", seed=seed)[1] for seed in (1, 1, 2))
    assert np.array_equal(first.encoder, second.encoder)
    assert not np.array_equal(first.encoder, other.encoder)


def test_a_tied_parameter_is_in_the_layout_once_and_only_matrices_are_quantized(tmp_path):
    definition, _ = define_federation(tmp_path, "Irregular")
    quantized_names = {spec.name for spec in definition.layout.tensors if spec.is_quantized}
    assert quantized_names == {"input.weight", "middle.0.weight", "table.weight", "unused"}


def test_constants_keep_value_and_dtype_and_are_in_no_delta(tmp_path):
    weights = encoders.WithConstants(**SHAPE).state_dict()
    safetensors.torch.save_file(weights, tmp_path / "start.safetensors")
    definition, model = define_federation(
        tmp_path, "WithConstants", initial_weights=tmp_path / "start.safetensors"
    )
    assert [spec.name for spec in definition.layout.tensors] == ["input.weight", "input.bias"]
    assert model.encoder.tolist() == [
        *weights["input.weight"].flatten().tolist(),
        *weights["input.bias"].tolist(),
    ]

    constants = load_encoder(definition, device="cpu").get_constants()
    assert constants.pop("mask").dtype == torch.bool
    assert constants.keys() == {"order", "large", "middle.weight", "middle.bias"}
    for name, value in constants.items():
        torch.testing.assert_close(value, weights[name], rtol=0, atol=0)


def test_large_constants_are_verified_by_hash_and_must_come_from_the_factory(tmp_path):
    definition, _ = define_federation(tmp_path, "WithLargeConstant")
    assert not definition.constants
    load_encoder(definition)
    with pytest.raises(ConfigurationError, match=f"table.* {definition.constants_hash} here.* {'0' * 64}"):
        load_encoder(replace(definition, constants_hash="0" * 64))

    weights = encoders.WithLargeConstant(**SHAPE).state_dict() | {"table": torch.ones(2**21)}
    safetensors.torch.save_file(weights, tmp_path / "start.safetensors")
    with pytest.raises(ConfigurationError, match="load them in the factory"):
        define_federation(tmp_path, "WithLargeConstant", initial_weights=tmp_path / "start.safetensors")


@pytest.mark.parametrize(
    ("encoder", "message"),
    [
        ("WithBatchNorm", "middle.running_mean, middle.running_var, middle.num_batches_tracked"),
        ("WithRunningMaximum", "derives maximum from patient data"),
        ("WithFirstBatchMean", "derives mean from patient data"),
        ("Lazy", "middle.weight .* is lazy"),
        ("WrongOutput", r"returns \(\d+, 4, 14\)"),
        ("WrongInput", "fails on a float32 input"),
        ("Absent", "cannot import"),
        ("absent.package:factory", "PYTHONPATH"),
        ("medium", "small, 40m"),
        ("builtins:dict", "returned dict"),
        ("torch.nn:Identity", "no trainable parameter"),
        ("torch.nn:Linear", "code_count=4, channel_count=14"),
    ],
)
def test_an_invalid_encoder_is_refused_at_set_up(tmp_path, encoder, message):
    with pytest.raises(ConfigurationError, match=message):
        define_federation(tmp_path, encoder)


@pytest.mark.parametrize("encoder", ["Bfloat16", "Irregular", "small"])
def test_zero_steps_give_exactly_zero_training_deltas(tmp_path, encoder):
    definition, model = define_federation(tmp_path, encoder)
    generator = np.random.default_rng(0)
    model = Model(  # Values that bfloat16 cannot represent.
        encoder=generator.normal(0, 0.1, len(model.encoder)).astype(np.float32),
        heads={"level": generator.normal(size=definition.layout.head_size).astype(np.float32)},
    )
    trainer = create_trainer(definition)
    result = train_round(trainer, model, training={"step_count": 0})
    assert result.tasks.keys() == TASKS.keys()
    assert not result.coefficients.any()
    assert not result.tasks["level"]["training_delta"].any()


def test_a_site_with_another_layout_is_refused_with_both_values(tmp_path):
    definition, _ = define_federation(tmp_path, "Plain")
    dataset = create_site_dataset(20)
    with pytest.raises(ConfigurationError, match=r"input.weight \[9, 56\] here.*input.weight \[8, 56\]"):
        create_trainer(replace(definition, encoder="tests.model.encoders:Wider"), dataset)
    reordered = replace(definition.layout, tensors=definition.layout.tensors[::-1])
    with pytest.raises(ConfigurationError, match=r"input.weight .* here.*input.bias"):
        create_trainer(replace(definition, layout=reordered), dataset)
    with pytest.raises(ConfigurationError, match=r"embedding size 8 here.*embedding size 99"):
        create_trainer(replace(definition, layout=replace(definition.layout, head_size=100)), dataset)


def test_an_unavailable_device_is_named(tmp_path):
    with pytest.raises(ConfigurationError, match="cuda:99"):
        load_encoder(define_federation(tmp_path)[0], device="cuda:99")


def test_starting_weights_may_hold_a_tied_tensor_once_and_in_half_precision(tmp_path):
    module = encoders.Irregular(**SHAPE).half()
    module.unused.data = module.unused.data.contiguous()
    safetensors.torch.save_model(module, tmp_path / "start.safetensors")
    _, model = define_federation(tmp_path, "Irregular", initial_weights=tmp_path / "start.safetensors")
    assert model.encoder.tolist() == torch.nn.utils.parameters_to_vector(module.parameters()).tolist()


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"input.bias": None}, r"missing tensors \['input.bias'\]"),
        ({"extra": torch.zeros(1)}, r"unexpected tensors \['extra'\]"),
        ({"input.bias": torch.zeros(3)}, r"input.bias has shape \[3\].*\[8\]"),
        ({"input.bias": torch.full((8,), torch.nan)}, "input.bias contains NaN"),
    ],
)
def test_starting_weights_that_do_not_fit_are_refused(tmp_path, changes, message):
    weights = encoders.Plain(**SHAPE).state_dict() | changes
    path = tmp_path / "start.safetensors"
    safetensors.torch.save_file({name: value for name, value in weights.items() if value is not None}, path)
    with pytest.raises(ConfigurationError, match=message):
        define_federation(tmp_path, "Plain", initial_weights=path)


def test_a_pickle_is_refused_as_starting_weights(tmp_path):
    torch.save(encoders.Plain(**SHAPE).state_dict(), tmp_path / "start.pt")
    with pytest.raises(ConfigurationError, match="as safetensors"):
        define_federation(tmp_path, "Plain", initial_weights=tmp_path / "start.pt")
