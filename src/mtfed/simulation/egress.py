"""Sending a site's requests from a simulator, which has no patient data to account for."""

from pathlib import Path
from typing import Any

from mtfed.site.configuration import NetworkSettings
from mtfed.site.egress import Egress
from mtfed.site.egress_log import EgressLog
from mtfed.site.records import Record
from mtfed.site.state import Identity


class _DiscardingLog(EgressLog):
    def append_record(self, record_type: type[Record], *, is_durable: bool = False, **fields: Any) -> None:
        pass


class UnloggedEgress(Egress):
    def __init__(self, identity: Identity, network: NetworkSettings) -> None:
        super().__init__(identity, network, log=_DiscardingLog(Path(), site_id=identity.site_id))
