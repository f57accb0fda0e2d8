"""Decides when a site that `admin exclude-absent` has excluded may register its tasks again.

A registration raises the quorums at once, so a site that would decline every round must not send one.
"""

import time
from dataclasses import replace

from mtfed.protocol.settings import Settings, SiteSettings
from mtfed.protocol.site_api import DeclineReason, Phase
from mtfed.site.client import SiteClient
from mtfed.site.compute import run_computation
from mtfed.site.privacy_ledger import LedgerFile, PrivacyLedger
from mtfed.site.rounds.declines import DeclineError, translate_errors
from mtfed.site.rounds.permission import UnmaskedRoundError
from mtfed.site.rounds.progress import PhaseTracker
from mtfed.site.rounds.training import SiteTrainer
from mtfed.site.rounds.trial import train_local_round
from mtfed.site.state import SiteState
from mtfed.site.versions.store import VersionStore
from mtfed.storage.files import write_atomically

_TRIAL_SECONDS = 10.0
_RETRY_FACTOR = 4
"""A failed trial is repeated after this multiple of the time that it took."""


class ExclusionGuard:
    def __init__(
        self, state: SiteState, client: SiteClient, store: VersionStore, progress: PhaseTracker
    ) -> None:
        self._state = state
        self._client = client
        self._store = store
        self._progress = progress
        self._failure = (DeclineReason.TRAINING_ERROR, "")
        self._retry_time = 0.0

    async def check_return(self, trainer: SiteTrainer, last_decline: DeclineError | None) -> None:
        """Raise `DeclineError` if the site is excluded, unless it passes a local trial round."""
        if time.monotonic() < self._retry_time:
            raise DeclineError(*self._failure)
        federation = await self._client.get_federation()
        if federation.trial_training is None:
            return
        # No trial can repeat these two declines, and both need the site's operator.
        lacks_consent = (
            isinstance(last_decline, UnmaskedRoundError)
            and not trainer.configuration.policy.allows_unmasked_updates
        )
        if last_decline and (lacks_consent or last_decline.reason is DeclineReason.UPDATE_REFUSED):
            message = f"the site is excluded; restart it once this is resolved: {last_decline}"
            raise DeclineError(last_decline.reason, message)
        sites = {}
        if (tasks := federation.trial_tasks) is not None:
            if trainer.data.label_counts.keys().isdisjoint(tasks):
                return  # Its registration raises no quorum.
            sites[self._client.egress.identity.site_id] = SiteSettings(tasks=tasks)
        settings = Settings(tasks=federation.tasks, training=federation.trial_training, sites=sites)
        self._progress.enter_phase(Phase.LOADING, "a batch of the trial round that ends its exclusion")
        start_time = time.monotonic()
        try:
            await run_computation(lambda: self._run_trial(trainer, settings))
        except DeclineError as error:
            self._failure = (error.reason, f"the site is excluded until it can train a round: {error}")
            self._retry_time = time.monotonic() + _RETRY_FACTOR * (time.monotonic() - start_time)
        else:
            return
        raise DeclineError(*self._failure)

    def _run_trial(self, trainer: SiteTrainer, settings: Settings) -> None:
        """Train the installed model, if there is one, and store an update's size. No budget is spent."""
        data, loaded = trainer.data, self._store.loaded
        is_current = (
            loaded
            and self._store.definition.apply_specification(loaded.model.in_force.specification)
            == trainer.definition
        )
        with translate_errors(DeclineReason.TRAINING_ERROR):
            if data.ledger is not None:
                file = LedgerFile(self._state.ledger_path, is_preview=True)
                ledger = PrivacyLedger(data.ledger.budget, secret_seed=data.secret_seed, file=file)
                data = replace(data, ledger=ledger)
            _, payload = train_local_round(
                trainer.configuration,
                trainer.definition,
                data,
                settings,
                site_id=self._client.egress.identity.site_id,
                base=loaded.model if loaded and is_current else None,
                trains_encoder=True,
                time_limit_seconds=_TRIAL_SECONDS,
                report_progress=self._progress.report_progress,
            )
            path = self._state.pending_update_path.with_suffix(".trial")
            write_atomically(path, bytes(len(payload)))
            path.unlink()
