"""Planning and applying migrations, without a cluster."""

import dataclasses

import numpy as np
import pytest
import safetensors.torch
import torch
from msgspec.structs import replace

from mtfed import codec
from mtfed.admin.changes import has_model_change
from mtfed.codec.migration import IndexRun, encode_migration
from mtfed.model.definition import create_definition
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.encoders.random_rows import create_random_rows
from mtfed.model.migration.planning import plan_migration
from mtfed.protocol.configuration import FederationConfiguration, ModelConfiguration
from mtfed.protocol.definition import Subspace
from mtfed.protocol.errors import ConfigurationError, DataError, FormatError
from mtfed.protocol.learning import TaskSettings
from tests.model import migrating_encoders
from tests.model.encoders import Plain

PLAIN, WIDER, CONSTANTS, LARGE_CONSTANT = (
    f"tests.model.encoders:{name}" for name in ("Plain", "Wider", "WithConstants", "WithLargeConstant")
)
MODULE = migrating_encoders.__name__
CHANNEL_MAJOR, EMBEDDINGS, SCALED, RECTIFIED, SEQUENCE = (
    f"{MODULE}:{name}"
    for name in ("ChannelMajor", "CodeEmbeddings", "ScaledCodes", "RectifiedCodes", "CodeSequence")
)
ATTENTION, IRREGULAR = f"{MODULE}:DeclaredAttention", f"{MODULE}:DeclaredIrregular"
ALL_CODES = "abcdexy"


class Federation:
    """A model with a head and a pending change. Each letter of a string of codes is one code."""

    scalings = {}

    def __init__(self, directory, encoder, *, format_version=2):
        self._path = directory / "features.csv"
        self.initial_definition, model = create_definition(
            self._write_configuration("abcde", encoder),
            federation_id="test",
            public_key=bytes(32),
            format_version=format_version,
        )
        layout, generator = self.initial_definition.layout, np.random.default_rng(0)
        heads = {"sepsis": generator.normal(size=layout.head_size).astype(np.float32)}
        step = codec.encode_step(
            layout,
            subspace=Subspace(),
            coefficients=generator.normal(scale=0.01, size=layout.parameter_count).astype(np.float32),
            parent_factors=[0.9] * len(layout.tensors),
            heads=heads,
            training_heads=heads,
            sign_seed=codec.derive_sign_seed(0, 1, "downlink"),
            bits=2,
        )
        self.model = codec.apply_step(layout, model, step)
        torch.manual_seed(1)
        self._rows = create_random_rows(len(ALL_CODES))

    def get_definition(self):
        return self.initial_definition.apply_specification(self.model.specification)

    def migrate_model(self, codes, encoder=None, **options):
        definition, layout = self.get_definition(), self.initial_definition.layout
        configuration = self._write_configuration(codes, encoder or definition.encoder, **options)
        planned = plan_migration(configuration, definition, self.model, specification_version=0)
        model = codec.apply_step(layout, self.model, planned.step)
        self.model = codec.parse_model(layout, codec.serialize_model(model))
        assert codec.hash_model(self.model) == codec.hash_model(model)
        return planned

    def get_rows(self, present_codes=ALL_CODES):
        codes = [feature.code.lower() for feature in self.get_definition().features]
        return torch.stack(
            [self._rows[:, ALL_CODES.index(code)] * (code in present_codes) for code in codes], 1
        )

    def compute_outputs(self, present_codes=ALL_CODES):
        """Return the head's outputs on the version's encoder and on its training encoder."""
        definition, head = self.get_definition(), self.model.heads["sepsis"]
        encoder, outputs = load_encoder(definition, device="cpu"), []
        for values in (self.model.encoder, codec.compute_training_encoder(definition.layout, self.model)):
            with encoder.bind_parameters(torch.tensor(values)):
                outputs.append(encoder.embed(self.get_rows(present_codes)).numpy() @ head[:-1] + head[-1])
        return np.stack(outputs)

    def take_gradient_step(self):
        encoder, values = load_encoder(self.get_definition(), device="cpu"), torch.tensor(self.model.encoder)
        gradients = torch.zeros_like(values)
        with encoder.bind_parameters(values, gradients):
            encoder.embed(self.get_rows()).sum().backward()
        self.model = dataclasses.replace(self.model, encoder=(values + 0.01 * gradients.sign()).numpy())

    def _write_configuration(self, codes, encoder, **options):
        self._path.write_text(
            "code,mean,std\n" + "".join(f"{code},{self.scalings.get(code, '0,1')}\n" for code in codes)
        )
        return FederationConfiguration(
            name="test",
            features=self._path,
            tasks={"sepsis": TaskSettings(type="binary")},
            model=ModelConfiguration(encoder=encoder, **options),
        )


@pytest.mark.parametrize(
    "encoder",
    ["small", PLAIN, CONSTANTS, LARGE_CONSTANT, CHANNEL_MAJOR, SCALED, RECTIFIED]
    + [f"{MODULE}:{name}" for name in ("OutputPerCode", "OutputByChannel", "FrozenCodeWeights")],
)
def test_added_reordered_and_removed_codes_preserve_outputs_and_the_pending_change(tmp_path, encoder):
    federation = Federation(tmp_path, encoder)
    expected, expected_without_b = federation.compute_outputs(), federation.compute_outputs("acde")
    assert not np.allclose(*expected, atol=1e-2)
    for codes in ("abcdex", "yedAxcb"):
        assert federation.migrate_model(codes).output_error == 0
        np.testing.assert_allclose(federation.compute_outputs(), expected, atol=1e-3)
    assert [feature.code for feature in federation.get_definition().features if feature.is_optional] == [
        "y",
        "x",
    ]
    federation.migrate_model("acdex")
    np.testing.assert_allclose(np.diff(federation.compute_outputs()), np.diff(expected_without_b), atol=1e-3)


@pytest.mark.parametrize("name", ["OutputPerCode", "OutputByChannel"])
@pytest.mark.parametrize("codes", ["ace", "acexy"], ids=["removed", "renamed"])
def test_the_bias_takes_over_the_outputs_of_a_removed_code(tmp_path, name, codes):
    federation = Federation(tmp_path, f"{MODULE}:{name}")
    expected = federation.compute_outputs("ace")
    assert federation.migrate_model(codes).output_error == 0
    np.testing.assert_allclose(federation.compute_outputs()[0], expected[0], atol=1e-4)


@pytest.mark.parametrize("encoder", ["small", PLAIN, SCALED, RECTIFIED])
def test_an_added_code_receives_a_gradient(tmp_path, encoder):
    federation = Federation(tmp_path, encoder)
    federation.migrate_model("abcdex")
    federation.take_gradient_step()
    assert not np.allclose(federation.compute_outputs(), federation.compute_outputs("abcde"), atol=1e-2)


def test_an_embedding_table_follows_its_codes_and_the_effect_of_a_new_code_is_reported(tmp_path):
    federation = Federation(tmp_path, EMBEDDINGS)
    expected = federation.compute_outputs()
    assert federation.migrate_model("edcba").output_error == 0
    assert federation.migrate_model("xcabed").output_error > 0.1
    np.testing.assert_allclose(federation.compute_outputs("abcde"), expected, atol=1e-4)


@pytest.mark.parametrize(
    ("encoder", "codes"), [(SEQUENCE, "edcba"), (IRREGULAR, "xabcde"), (ATTENTION, "abcdex")]
)
def test_outputs_that_cannot_be_preserved_are_reported_and_the_heads_remain(tmp_path, encoder, codes):
    federation = Federation(tmp_path, encoder)
    assert federation.migrate_model(codes).output_error > 0.01
    assert federation.model.heads.keys() == {"sepsis"}


@pytest.mark.parametrize(
    ("name", "tensor"),
    [("ChannelMajor", "input.weight"), ("CodeEmbeddings", "table.weight"), ("OutputByChannel", "<output>")],
)
@pytest.mark.parametrize("codes", ["abcdex", "edcba", "acde"])
def test_an_undeclared_order_is_refused_instead_of_mixing_up_the_codes(
    tmp_path, monkeypatch, name, tensor, codes
):
    monkeypatch.delattr(getattr(migrating_encoders, name), "code_axes")
    with pytest.raises(ConfigurationError, match=f"entries of {tensor} are ordered by code.*`code_axes`"):
        Federation(tmp_path, f"{MODULE}:{name}").migrate_model(codes)


def test_a_module_per_code_takes_new_codes_only_at_the_end(tmp_path):
    federation = Federation(tmp_path, f"{MODULE}:ModulePerCode")
    expected = federation.compute_outputs()
    for codes in ("edcba", "xabcde", "acde"):
        with pytest.raises(ConfigurationError, match="separate tensors for each code"):
            federation.migrate_model(codes)
    assert federation.migrate_model("abcdex").output_error == 0
    np.testing.assert_allclose(federation.compute_outputs(), expected, atol=1e-3)


def test_a_second_spelling_of_a_code_is_refused(tmp_path):
    with pytest.raises(DataError, match="'a' and 'A' match the same events"):
        Federation(tmp_path, "small").migrate_model("abcdeA")


@pytest.mark.parametrize("name", ["TableWithTrailingPadding", "FrozenInput"])
def test_an_added_code_that_changes_outputs_needs_a_declaration(tmp_path, monkeypatch, name):
    federation = Federation(tmp_path, f"{MODULE}:{name}")
    with pytest.raises(ConfigurationError, match=r"alter the outputs .* `code_axes`"):
        federation.migrate_model("xcabed")
    monkeypatch.setattr(getattr(migrating_encoders, name), "code_axes", {}, raising=False)
    expected = federation.compute_outputs()
    assert federation.migrate_model("xcabed").output_error > 0.1
    np.testing.assert_allclose(federation.compute_outputs("abcde"), expected, atol=1e-4)


def test_another_encoder_with_the_same_codes_needs_no_declaration(tmp_path):
    assert Federation(tmp_path, CONSTANTS).migrate_model("abcde", PLAIN).output_error > 0.1


@pytest.mark.parametrize(
    ("code_axes", "message"),
    [
        ({"input.weight": {"order": "by_time"}}, "by_time"),
        ({"input.weight": 1}, "Expected `object`"),
        ({"input.weight": {"offset": 1}}, "no axis with the codes' entries at offset 1"),
        ({"input.bias": {}}, "grow with code_count: input.weight$"),
        ({"unknown": {}}, "names 'unknown'"),
    ],
)
def test_an_invalid_declaration_is_refused(tmp_path, monkeypatch, code_axes, message):
    monkeypatch.setattr(migrating_encoders.ChannelMajor, "code_axes", code_axes)
    with pytest.raises(ConfigurationError, match=f"code_axes of encoder.*{message}"):
        Federation(tmp_path, CHANNEL_MAJOR).migrate_model("abcdex")


def test_a_new_residual_branch_preserves_outputs_and_receives_a_gradient(tmp_path):
    federation = Federation(tmp_path, PLAIN)
    assert federation.migrate_model("abcdex", f"{MODULE}:ResidualBranch").output_error == 0
    before = federation.model.encoder
    federation.take_gradient_step()
    assert (federation.model.encoder != before)[-16 * 8 - 8 : -8].any()


def test_the_example_encoder_declares_its_code_axes(tmp_path):
    federation = Federation(tmp_path, "examples.custom_encoder:Encoder")
    expected = federation.compute_outputs()
    assert federation.migrate_model("xedcba").output_error == 0
    np.testing.assert_allclose(federation.compute_outputs(), expected, atol=1e-4)


def test_an_added_code_keeps_the_architecture_of_format_version_1(tmp_path):
    federation = Federation(tmp_path, "small", format_version=1)
    expected = federation.compute_outputs()
    federation.migrate_model("xabcde")
    assert federation.get_definition().format_version == 1
    np.testing.assert_allclose(federation.compute_outputs(), expected, atol=1e-4)


def test_a_larger_encoder_starts_with_the_outputs_of_the_smaller_one(tmp_path):
    federation = Federation(tmp_path, PLAIN)
    expected = federation.compute_outputs()
    planned = federation.migrate_model("abxcde", WIDER)
    assert (planned.output_error, len(planned.step) < 10_000) == (0, True)
    np.testing.assert_allclose(federation.compute_outputs(), expected, atol=1e-4)


def test_an_unrelated_encoder_starts_from_its_initial_weights_without_heads(tmp_path):
    federation = Federation(tmp_path, PLAIN)
    federation.migrate_model("abcde", "small")
    expected = codec.create_initial_model(federation.get_definition().layout, 0)
    np.testing.assert_array_equal(federation.model.encoder, expected.encoder)
    assert (federation.model.heads, federation.model.pending_change) == ({}, b"")

    weights, path = Plain(5, 14).state_dict(), tmp_path / "weights.safetensors"
    safetensors.torch.save_file(weights, path)
    federation.migrate_model("abcde", PLAIN, initial_weights=path)
    np.testing.assert_array_equal(
        federation.model.encoder, torch.cat([item.flatten() for item in weights.values()])
    )


def test_a_renamed_encoder_keeps_everything_although_the_old_one_is_not_installed(tmp_path):
    federation = Federation(tmp_path, PLAIN)
    expected = federation.compute_outputs()
    federation.initial_definition = replace(federation.initial_definition, encoder="uninstalled:Plain")
    assert federation.migrate_model("abcde", PLAIN).output_error is None
    np.testing.assert_array_equal(federation.compute_outputs(), expected)


def test_an_inconsistent_migration_is_refused(tmp_path):
    federation = Federation(tmp_path, PLAIN)
    layout, parent = federation.initial_definition.layout, federation.model
    migration = federation.migrate_model("abcdex").migration
    valid_run = IndexRun(0, 0, 1)
    invalid_runs = [
        {"unknown": ((valid_run,),)},
        {"input.bias": ()},
        {"input.bias": ((IndexRun(1, 0, 8),),)},
        {"input.bias": ((valid_run, valid_run),)},
    ]
    for invalid in (
        *(replace(migration, mapping=replace(migration.mapping, runs=runs)) for runs in invalid_runs),
        replace(migration, head_runs=(IndexRun(0, 0, 10**12),)),
        replace(migration, fills={"input.weight": "values"}),
    ):
        with pytest.raises(FormatError, match="the migration"):
            codec.apply_step(layout, parent, encode_migration(invalid))
    with pytest.raises(FormatError, match="another layout"):
        codec.apply_step(layout, federation.model, encode_migration(migration))


def test_a_small_encoder_is_migrated_on_one_thread(tmp_path):
    """A thread per core makes each small operation wait for all of them, on a busy machine for seconds."""
    federation, thread_counts = Federation(tmp_path, "small"), set()
    torch.set_num_threads(8)
    with torch.nn.modules.module.register_module_forward_hook(
        lambda *_: thread_counts.add(torch.get_num_threads())
    ):
        federation.migrate_model("abcdex")
    assert (thread_counts, torch.get_num_threads()) == ({1}, 8)


class MixedFederation(Federation):
    """Its codes differ in their skew, and in their rows of a built-in encoder's input layer."""

    scalings = {"b": ",", "c": "1.4,1.3", "e": "-40,80", "y": ","}


def test_an_earlier_built_in_encoder_migrates_to_the_latest_with_its_predictions(tmp_path):
    federation = MixedFederation(tmp_path, "small", format_version=3)
    expected = federation.compute_outputs()
    assert federation.migrate_model("edcba").migration.specification.format_version == 3
    assert federation.migrate_model("xabcdey", version=4).output_error == 0
    np.testing.assert_allclose(federation.compute_outputs(), expected, atol=1e-4)
    assert federation.get_definition().format_version == 4


@pytest.mark.parametrize(("version", "expected"), [(None, False), (3, False), (4, True)])
def test_only_another_stated_version_changes_a_built_in_encoder(tmp_path, version, expected):
    federation = Federation(tmp_path, "small", format_version=3)
    configuration = federation._write_configuration("abcde", "small", version=version)
    assert has_model_change(configuration, federation.get_definition()) == expected


def test_codes_with_and_without_a_quantity_keep_their_weights_in_another_order(tmp_path):
    federation = MixedFederation(tmp_path, "small", format_version=4)
    expected = federation.compute_outputs("bcde")
    assert federation.migrate_model("yecxbd").output_error == 0
    np.testing.assert_allclose(federation.compute_outputs(), expected, atol=1e-4)
