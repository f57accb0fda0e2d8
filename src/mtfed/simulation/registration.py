"""Registering a site's tasks before it runs, so that the members of the first round are deterministic."""

import asyncio
from pathlib import Path

from msgspec.structs import replace

from mtfed.protocol import site_api
from mtfed.site.client import connect_site
from mtfed.site.privacy_ledger import LedgerFile
from mtfed.site.rounds.claims import claim_counts
from mtfed.site.rounds.permitted_data import PermittedData, load_permitted_data
from mtfed.site.state import SiteState


async def register_tasks(state_directory: Path) -> PermittedData:
    """Send the label counts that the enrolled site in `state_directory` would send when it first runs."""
    state = SiteState(state_directory)
    ledger_file = LedgerFile(state.ledger_path)
    async with connect_site(state) as client:
        federation = await client.get_federation()
        data = await asyncio.to_thread(
            load_permitted_data,
            state,
            state.read_configuration(),
            federation.get_latest_definition(),
            federation.tasks,
            ledger_file=ledger_file,
        )
        is_claimed = await claim_counts(client, ledger_file)
        if is_claimed and data.admission.registration != site_api.get_registration(federation):
            request = replace(data.admission.registration, budget_spending=ledger_file.get_spending())
            await client.call_endpoint(site_api.REGISTER_TASKS, request)
    return data
