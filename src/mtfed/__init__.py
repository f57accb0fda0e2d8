"""Multi-task federated learning for hospitals. docs/models.md describes this API."""

from pathlib import Path
from typing import TYPE_CHECKING

from mtfed.protocol.errors import DataWarning, MtfedError, StaleHeadWarning

if TYPE_CHECKING:
    from mtfed.model.inference.prediction import Predictor

__all__ = [
    "DataWarning",
    "MtfedError",
    "StaleHeadWarning",
    "export_site_version",
    "export_version",
    "load_model",
]

# The functions import their implementations, because a coordinator process must not import PyTorch.


def export_version(
    admin_directory: str | Path,
    output_directory: str | Path,
    *,
    version: int | None = None,
    tag: str | None = None,
) -> int:
    """Fetch, verify and export `version`, the one that has `tag` or the latest, and return its number.

    mtfed.export_version("cluster/admin", "model")
    """
    from mtfed.admin import export
    from mtfed.admin.client import AdminClient
    from mtfed.runtime.event_loops import run_in_new_loop

    async def run_export() -> int:
        async with AdminClient(Path(admin_directory)) as client:
            record = await export.export_version(
                client, version, tag=tag, output_directory=Path(output_directory)
            )
        return record.version

    return run_in_new_loop(run_export())


def export_site_version(
    state_directory: str | Path,
    output_directory: str | Path,
    *,
    tag: str | None = None,
    shared: bool = False,
    offline: bool = False,
) -> int:
    """Export a site's version, or the one that has `tag`, and return its number.

        mtfed.export_site_version("site-state", "model")

    The heads are adapted to the site's data. With `shared`, the export is the federation's version.
    The coordinator confirms which version `tag` names. With `offline`, the site's last record is used.
    """
    from mtfed.site.commands import export

    result = export.export_site_version(
        Path(state_directory), Path(output_directory), tag=tag, is_shared=shared, is_offline=offline
    )
    return result.manifest.version


def load_model(
    directory: str | Path,
    *,
    device: str = "auto",
    permitted_encoder: str | None = None,
    data_directory: str | Path | None = None,
) -> "Predictor":
    """Load and verify an exported version.

        predictions = mtfed.load_model("model").predict("meds", split="held_out")

    A custom encoder is imported only if `permitted_encoder` is its "package.module:factory".
    `score` reads a patient's events by the rules and the code mapping of the MEDS `data_directory`. A site's
    adapted export needs none, because it has its own.
    """
    from mtfed.model.inference.export import check_encoder_is_permitted, load_export
    from mtfed.model.inference.prediction import Predictor

    export = load_export(Path(directory))
    check_encoder_is_permitted(export, permitted_encoder)
    return Predictor(
        export, device=device, data_directory=None if data_directory is None else Path(data_directory)
    )
