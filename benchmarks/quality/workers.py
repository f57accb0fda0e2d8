"""Training a round's sites in forked processes, which share the cohort and the model without a copy."""

import multiprocessing
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor

from benchmarks.quality.federation import BenchmarkFederation
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.rounds import RoundPlan
from mtfed.protocol.validation import Baseline

_worker_round: tuple[BenchmarkFederation, RoundPlan]


def create_payloads(
    federation: BenchmarkFederation, plan: RoundPlan, site_ids: Sequence[str]
) -> dict[str, bytes]:
    """Like `federation.create_payloads`, with the run's `process_count`. The smallest site comes first."""
    run = federation.run
    if run.process_count == 1:
        return federation.create_payloads(plan, site_ids)
    if run.device != "cpu" or run.policy.privacy_budget:
        raise ConfigurationError('process_count above 1 needs device = "cpu" and no privacy_budget')
    # The first site loads the kernels and computes the training encoder, which the workers then inherit.
    payloads, remaining_sites = federation.create_payloads(plan, site_ids[:1]), site_ids[:0:-1]
    context = multiprocessing.get_context("fork")
    with ProcessPoolExecutor(run.process_count, context, _set_round, (federation, plan)) as executor:
        for site_id, result in zip(remaining_sites, executor.map(_train_site, remaining_sites), strict=True):
            payloads[site_id], federation.baselines[site_id] = result
    return payloads


def _set_round(federation: BenchmarkFederation, plan: RoundPlan) -> None:
    global _worker_round
    _worker_round = federation, plan


def _train_site(site_id: str) -> tuple[bytes, dict[str, Baseline]]:
    federation, plan = _worker_round
    return federation.create_payloads(plan, [site_id])[site_id], federation.baselines[site_id]
