"""A round that a site trains alone and does not send: for `site dry-run`, and before it ends an exclusion."""

import math
from collections.abc import Callable
from dataclasses import replace

import msgspec

from mtfed.aggregation.aggregate import create_genesis_manifest
from mtfed.aggregation.planning import plan_round
from mtfed.codec import Model, create_initial_model
from mtfed.protocol.definition import BUILTIN_ENCODERS, Definition
from mtfed.protocol.settings import Settings
from mtfed.site.configuration import SiteConfiguration
from mtfed.site.rounds.permitted_data import PermittedData
from mtfed.site.rounds.training import SiteTrainer
from mtfed.updates.assignments import create_assignment
from mtfed.updates.encoding import TrainingResult


def train_local_round(
    configuration: SiteConfiguration,
    definition: Definition,
    data: PermittedData,
    settings: Settings,
    *,
    site_id: str,
    base: Model | None = None,
    trains_encoder: bool = False,
    time_limit_seconds: float = math.inf,
    report_progress: Callable[[], None] = lambda: None,
) -> tuple[TrainingResult, bytes]:
    """Train `base` or a new model through the code of a real round. Return the result and the update."""
    # The update has no masks, so that it can be read, but it has the tasks of a masked round.
    admission = replace(data.admission, masked_only_tasks={})
    trainer = SiteTrainer(configuration, definition, replace(data, admission=admission))
    data.check_has_task()
    base = base or _create_model(definition)
    plan = plan_round(
        definition=definition,
        epoch=1,
        round_number=1,
        base=create_genesis_manifest(definition, settings=settings, model=base),
        settings=settings,
        label_counts={site_id: data.label_counts},
        previous_quorums=None,
    )
    if trains_encoder:  # A first round trains only the heads.
        plan = msgspec.structs.replace(plan, untrained_tasks=())
    assignment = create_assignment(plan, site_id, seconds_remaining=0)
    result = trainer.run_round(
        base, assignment, time_limit_seconds=time_limit_seconds, report_progress=report_progress
    )
    return result, trainer.encode_result(assignment, result, site_id=site_id)


def _create_model(definition: Definition) -> Model:
    """Return initial parameters without a download. The policy must have admitted the encoder."""
    if definition.encoder in BUILTIN_ENCODERS:
        return create_initial_model(definition.layout, definition.seed)
    from mtfed.model.definition import create_initial_snapshot  # Imports PyTorch.
    from mtfed.model.encoders.encoder import Encoder

    return create_initial_snapshot(Encoder(definition.encoder, definition.features, seed=definition.seed))
