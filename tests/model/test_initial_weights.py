import numpy as np
import pytest

from mtfed.aggregation.aggregate import create_genesis_manifest
from mtfed.model.definition import create_definition
from mtfed.model.inference.export import export_model
from mtfed.protocol.configuration import FederationConfiguration, ModelConfiguration
from mtfed.protocol.learning import TaskSettings


@pytest.mark.parametrize(("format_version", "expected_version"), [(1, 1), (2, 3), (3, 3), (4, 5), (5, 5)])
def test_an_export_of_a_builtin_encoder_initializes_the_same_architecture(
    tmp_path, format_version, expected_version
):
    """The "small" encoders of versions 2 and 3 differ only in their initialization."""
    (tmp_path / "features.csv").write_text("code,mean,std\nLACTATE,2,1\n")

    def define_federation(initial_weights, **options):
        configuration = FederationConfiguration(
            name="test",
            features=tmp_path / "features.csv",
            tasks={"mortality": TaskSettings(type="binary")},
            model=ModelConfiguration(initial_weights=initial_weights),
        )
        definition, model = create_definition(
            configuration, federation_id="test", public_key=bytes(32), **options
        )
        return definition, model, configuration.get_settings()

    definition, model, settings = define_federation(None, format_version=format_version)
    manifest = create_genesis_manifest(definition, settings=settings, model=model)
    export_model(tmp_path / "model", definition=definition, manifest=manifest, model=model)

    new_definition, new_model, _ = define_federation(tmp_path / "model" / "model.safetensors")
    assert (new_definition.format_version, new_definition.layout) == (expected_version, definition.layout)
    np.testing.assert_array_equal(new_model.encoder, model.encoder)
