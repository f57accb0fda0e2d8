"""The exports under `serving/` in the state directory, from which `mtfed serve` scores.

Each tag has one that follows it, and one that `mtfed site approve` writes. An export replaces another
atomically and is complete, so a server needs neither the coordinator nor the running site.
"""

import getpass
from datetime import UTC, datetime
from pathlib import Path

import msgspec

from mtfed.model.inference.export import Export, write_export
from mtfed.protocol.errors import ConfigurationError
from mtfed.runtime.progress import ProgressCallback, ignore_progress
from mtfed.site.commands.export import adapt_served_model
from mtfed.site.commands.served_model import Deployment, get_export_directory, read_served_model
from mtfed.site.state import SiteState
from mtfed.storage.files import create_directory, synchronize_path


def deploy_announced_version(state_directory: Path, tag: str, deployment: Deployment) -> None:
    """Export the version that `tag` named at the site's last poll."""
    state = SiteState(state_directory)
    served = read_served_model(state, tag, is_offline=True)
    export = served.export if deployment == "shared" else adapt_served_model(state, served, ignore_progress)
    write_export(get_export_directory(state, tag, deployment), export)


def approve_version(
    state_directory: Path,
    tag: str,
    *,
    version: int | None = None,
    is_shared: bool = False,
    is_offline: bool = False,
    reason: str = "",
    report_progress: ProgressCallback = ignore_progress,
) -> Export:
    """Approve the version that has `tag`, which must be `version` if that is set."""
    state = SiteState(state_directory)
    served = read_served_model(state, tag, is_offline=is_offline)
    export = served.export
    if version not in (None, export.manifest.version):
        raise ConfigurationError(
            f"nothing was approved: tag {tag!r} names version {export.manifest.version}, not {version}"
        )
    export = export if is_shared else adapt_served_model(state, served, report_progress)
    directory = get_export_directory(state, tag, "approved")
    record = {
        "time": datetime.now(UTC),
        "user": getpass.getuser(),
        "tag": tag,
        "version": export.manifest.version,
        "model_hash": export.model_hash,
        "reason": reason,
    }
    # The record comes first, so that no version is served without one.
    create_directory(directory.parent)
    with (path := directory.parent / "approvals.jsonl").open("ab") as file:
        file.write(msgspec.json.encode(record) + b"\n")
    synchronize_path(path)
    write_export(directory, export)
    return export
