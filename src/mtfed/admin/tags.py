"""Tagging a version. A tag selects the model for clinical use, so it must name one that can predict."""

from mtfed.admin.client import AdminClient
from mtfed.protocol.errors import ConfigurationError


async def tag_version(client: AdminClient, tag: str, version: int, *, allows_move: bool) -> list[str]:
    """Set `tag`, and return the tasks for which `version` has no prediction."""
    heads = (await client.get_manifest(version)).heads
    untrained_tasks = sorted(task for task, head in heads.items() if not head.changed_version)
    if len(untrained_tasks) == len(heads):
        raise ConfigurationError(
            f"version {version} has no trained head, so it predicts nothing and cannot be tagged; "
            "`mtfed versions` lists each version's scores"
        )
    await client.set_tag(tag, version, allows_move=allows_move)
    return untrained_tasks
