"""Claiming the cost of noisy counts, so that two running copies of a site are each charged for theirs."""

import asyncio

from mtfed.protocol import site_api
from mtfed.site.client import SiteClient
from mtfed.site.privacy_ledger import LedgerFile


async def claim_counts(client: SiteClient, ledger_file: LedgerFile) -> bool:
    """Return False if the ledger has discarded its counts, so that no value derived from them is sent."""
    while claim := ledger_file.record.count_claim:
        stored = await client.call_endpoint(site_api.CLAIM_SPENDING, claim)
        if not await asyncio.to_thread(ledger_file.resolve_count_claim, claim, stored):
            return False
    return True
