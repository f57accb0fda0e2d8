"""`mtfed site dry-run`: trains one round locally, and shows what would be sent without sending it."""

import asyncio
from pathlib import Path

from mtfed.aggregation.rates import select_nominal_bits
from mtfed.aggregation.updates import encode_update
from mtfed.codec import Model, create_initial_model, hash_model
from mtfed.protocol import site_api
from mtfed.protocol.base import Struct, decode
from mtfed.protocol.definition import BUILTIN_ENCODERS, Definition
from mtfed.protocol.endpoint import Empty
from mtfed.protocol.learning import TaskReport, TaskSettings, TrainingDirective, TrainingSettings
from mtfed.protocol.rounds import Assignment, Update
from mtfed.protocol.settings import Settings
from mtfed.site.client import connect_site
from mtfed.site.state import SiteState
from mtfed.site.training import SiteTrainer, load_permitted_data


class HeadPreview(Struct, frozen=True, kw_only=True):
    delta_size: int
    report: TaskReport


class DryRun(Struct, frozen=True, kw_only=True):
    """Every value that derives from the site's data and would leave it. Sizes are in bytes."""

    site_id: str
    label_counts: dict[str, int]
    update_size: int
    encoder_delta_size: int
    heads: dict[str, HeadPreview]


async def perform_dry_run(state_directory: Path) -> tuple[DryRun, bytes]:
    """Return the preview and the encoded update. The only request that it sends asks for the task list."""
    state = SiteState(state_directory)
    async with connect_site(state) as client:
        federation = await client.call_endpoint(site_api.GET_FEDERATION, Empty())
    return await asyncio.to_thread(
        _create_update, state, federation.get_latest_definition(), federation.tasks
    )


def _create_update(
    state: SiteState, definition: Definition, tasks: dict[str, TaskSettings]
) -> tuple[DryRun, bytes]:
    """Train a new model with the default settings, through the code of a real round.

    The update is that of the second round, because untrained heads have no correlations to report.
    """
    configuration = state.read_configuration()
    site_id = state.read_identity().site_id
    data = load_permitted_data(state, configuration, definition, tasks)
    trainer = SiteTrainer(configuration, definition, data)
    bits_per_parameter = select_nominal_bits(definition.layout, Settings(tasks=tasks))
    base = _create_model(definition)
    assignment = Assignment(
        epoch=1,
        round_number=1,
        base_version=0,
        base_model_hash=hash_model(base),
        seconds_remaining=0,
        uplink_bits=bits_per_parameter,
        minimum_uplink_bits=bits_per_parameter,
        directive=TrainingDirective(
            training=TrainingSettings(),
            tasks=tasks,
            loss_weights=dict.fromkeys(tasks, 1 / len(tasks)),
            total_label_counts=data.label_counts,
        ),
    )
    heads = {task: head.delta for task, head in trainer.run_round(base, assignment).heads.items()}
    if data.ledger is not None and not data.ledger.count_remaining_rounds():
        trainer = SiteTrainer(
            configuration, definition, load_permitted_data(state, configuration, definition, tasks)
        )
    result = trainer.run_round(Model(base.encoder, heads), assignment)
    payload = encode_update(definition, assignment, result, site_id=site_id)
    update = decode(payload, Update)
    preview = DryRun(
        site_id=site_id,
        label_counts=data.label_counts,
        update_size=len(payload),
        encoder_delta_size=len(update.encoder_delta),
        heads={
            task: HeadPreview(delta_size=len(head.delta + head.training_delta), report=head.report)
            for task, head in update.heads.items()
        },
    )
    return preview, payload


def _create_model(definition: Definition) -> Model:
    """Return initial parameters without a download. The policy must have admitted the encoder."""
    if definition.encoder in BUILTIN_ENCODERS:
        return create_initial_model(definition.layout, definition.seed)
    from mtfed.model.definition import create_initial_snapshot  # Imports PyTorch.
    from mtfed.model.encoder import Encoder

    return create_initial_snapshot(
        Encoder(definition.encoder, len(definition.features), seed=definition.seed)
    )
