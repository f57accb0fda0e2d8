"""`mtfed site dry-run`: trains one round locally, and shows what would be sent without sending it."""

import asyncio
from pathlib import Path

from mtfed.protocol.base import Struct, decode
from mtfed.protocol.definition import Definition
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.masking import ENCODER_SEGMENT
from mtfed.protocol.rounds import Update
from mtfed.protocol.settings import Settings
from mtfed.protocol.site_api import ExclusionReason
from mtfed.site.client import connect_site
from mtfed.site.rounds.permitted_data import load_permitted_data
from mtfed.site.rounds.trial import train_local_round
from mtfed.site.state import SiteState
from mtfed.tasks.statistics import describe_scalars


class HeadPreview(Struct, frozen=True, kw_only=True):
    delta_size: int
    """The size of all of the task's terms."""
    report: dict[str, object]
    """The scalars among them."""


class DryRun(Struct, frozen=True, kw_only=True):
    """Every value that derives from the site's data and would leave it. Sizes are in bytes."""

    site_id: str
    label_counts: dict[str, int]
    excluded_tasks: dict[str, ExclusionReason]
    masked_only_tasks: tuple[str, ...]
    update_size: int
    encoder_delta_size: int
    heads: dict[str, HeadPreview]


async def perform_dry_run(state_directory: Path) -> tuple[DryRun, bytes]:
    """Return the preview and the encoded update. The only request that it sends asks for the task list."""
    state = SiteState(state_directory)
    async with connect_site(state) as client:
        federation = await client.get_federation()
    return await asyncio.to_thread(
        _create_update, state, federation.get_latest_definition(), federation.tasks
    )


def _create_update(
    state: SiteState, definition: Definition, tasks: dict[str, TaskSettings]
) -> tuple[DryRun, bytes]:
    """Train a new model with the default settings, through the code of a real round."""
    configuration = state.read_configuration()
    site_id = state.read_identity().site_id
    data = load_permitted_data(state, configuration, definition, tasks)
    result, payload = train_local_round(
        configuration, definition, data, Settings(tasks=tasks), site_id=site_id
    )
    segments = decode(payload, Update).segments
    preview = DryRun(
        site_id=site_id,
        label_counts=data.label_counts,
        excluded_tasks=data.admission.reasons,
        masked_only_tasks=data.admission.registration.masked_only_tasks,
        update_size=len(payload),
        encoder_delta_size=len(segments[ENCODER_SEGMENT]),
        heads={
            task: HeadPreview(delta_size=len(segments[task]), report=describe_scalars(terms))
            for task, terms in result.tasks.items()
        },
    )
    return preview, payload
