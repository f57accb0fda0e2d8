"""The check that `model.initial_weights` still names the weights from which the encoder in force started."""

import numpy as np

from mtfed.admin.archive import Archive
from mtfed.codec.migration import iterate_tensors
from mtfed.protocol.configuration import FederationConfiguration
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.manifest import Manifest


async def check_initial_weights(
    archive: Archive, federation: FederationConfiguration, definition: Definition, manifest: Manifest
) -> None:
    """Raise `ConfigurationError` if the file differs, because only another encoder would start from it.

    `definition` is that of `manifest`. A file that was deleted after its use is no change.
    """
    path = federation.model.initial_weights
    if path is None or not path.exists() or federation.model.encoder != definition.encoder:
        return
    from mtfed.model.definition import read_weights  # Imports PyTorch.

    while version := manifest.specification_version:
        manifest = await archive.get_manifest(version - 1)
        if (earlier_definition := await archive.read_definition(manifest)).encoder != definition.encoder:
            break
        definition = earlier_definition
    weights, model = read_weights(path), (await archive.fetch_model(version)).in_force
    matches = [
        np.array_equal(tensor.float().numpy(), values)
        for key, values in iterate_tensors(definition.layout, model.encoder)
        if (tensor := weights.get(key, weights.get(f"encoder.{key}"))) is not None
    ]
    if not (matches and all(matches)):
        raise ConfigurationError(
            f"nothing was applied, because {path} has other weights than the encoder started from at version "
            f"{version}. Restore or remove model.initial_weights. To start from these weights, change to "
            "another encoder first"
        )
