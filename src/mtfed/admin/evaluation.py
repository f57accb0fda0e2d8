"""Requesting an alliance-wide evaluation, and reading a version's model card."""

import asyncio
import time
from pathlib import Path

from mtfed.admin.archive import Archive
from mtfed.admin.client import AdminClient
from mtfed.protocol import admin_api
from mtfed.protocol.base import format_json
from mtfed.protocol.errors import ConfigurationError, UnavailableError
from mtfed.protocol.evaluation import MAXIMUM_REFUSAL_COUNT
from mtfed.reporting.card_page import format_card_document
from mtfed.reporting.model_card import ModelCard, create_model_card, list_evaluation_manifests
from mtfed.storage.files import write_atomically

_POLL_SECONDS = 1.0
_OUTAGE_TIMEOUT_SECONDS = 120.0


async def read_model_card(archive: Archive, version: int | None) -> ModelCard:
    """Return the card of `version` (None: the latest), from verified manifests."""
    latest = await archive.get_manifest()
    manifest = latest if version is None else await archive.get_manifest(version)
    evaluations = await list_evaluation_manifests(latest, manifest, archive.get_manifest)
    commit_times = {
        item.version: (await archive.list_rounds(item.round_number, 1))[0].finished_at
        for item in (manifest, *evaluations[:1])
    }
    definition = await archive.read_definition(
        await archive.get_manifest(manifest.served_specification_version)
    )
    tags = await archive.get_tags()
    return await asyncio.to_thread(
        create_model_card, definition, manifest, evaluations, tags=tags, commit_times=commit_times
    )


def write_model_card(card: ModelCard, output_directory: Path) -> list[Path]:
    files = {"model_card.html": format_card_document(card).encode(), "metrics.json": format_json(card)}
    for name, content in files.items():
        write_atomically(output_directory / name, content, mode=0o644)
    return [output_directory / name for name in files]


async def evaluate_version(client: AdminClient, version: int) -> None:
    """Have the next round evaluate the tagged `version`, and wait for its commit, also through a failover."""
    if cause := _describe_missing_rounds(await client.get_status()):
        raise ConfigurationError(f"an evaluation needs a round, but {cause}")
    manifest = await client.get_manifest()
    first_version = manifest.version + 1
    result = await client.execute_command(admin_api.EVALUATE, admin_api.EvaluateRequest(version=version))
    deadline = time.monotonic() + _OUTAGE_TIMEOUT_SECONDS
    while manifest.evaluation_index.number < result.evaluation_number:
        await asyncio.sleep(_POLL_SECONDS)
        try:
            status = await client.get_status()
            deadline = time.monotonic() + _OUTAGE_TIMEOUT_SECONDS
            if status.failed_evaluation_number == result.evaluation_number:
                raise ConfigurationError(
                    f"the evaluation of version {version} has failed, because {MAXIMUM_REFUSAL_COUNT} rounds "
                    "that had it were refused. The rounds continue without it; see `mtfed status`"
                )
            if status.latest.version != manifest.version:
                manifest = await client.get_manifest(status.latest.version)
            elif current := status.current_round:
                client.report_progress(
                    "Updates of the open round", current.receipt_count, current.member_count
                )
            elif cause := _describe_missing_rounds(status):
                raise ConfigurationError(f"the request stays in force, and needs a round, but {cause}")
        except UnavailableError as error:
            if time.monotonic() > deadline:
                raise UnavailableError(
                    f"the request stays in force, but has no result yet: {error}"
                ) from error
    index = manifest.evaluation_index
    if index.number > result.evaluation_number and index.manifest_versions.get(version, 0) < first_version:
        raise ConfigurationError(f"a request for another version has replaced that for version {version}")
    evaluation = (await client.get_manifest(index.manifest_versions[version])).evaluation
    counts = [output for outputs in evaluation.tasks.values() for output in outputs] if evaluation else []
    if any(item.pending_site_count for item in counts) and not any(item.site_count for item in counts):
        raise ConfigurationError(
            f"no site has downloaded and scored version {version} within the round. They keep their "
            "progress, so repeat the command with --refresh, or raise round_seconds"
        )


def _describe_missing_rounds(status: admin_api.ClusterStatus) -> str | None:
    if status.is_paused:
        return "they are paused; run `mtfed admin resume`"
    if (last_version := status.settings.last_version) is not None and status.latest.version >= last_version:
        return f"last_version is {last_version}; raise it with `mtfed admin apply`"
    return None
