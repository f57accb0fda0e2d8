"""The tables that have a row for each site. The replica filters and sorts them, and sends one page."""

import re
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from typing import Any, Generic, Literal, TypeVar

from msgspec.structs import replace

from mtfed.protocol.admin_api import ClusterStatus, SiteStatus
from mtfed.protocol.base import Count, Struct
from mtfed.protocol.errors import ErrorCode, RequestError
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.rounds import Receipt

PAGE_SIZE = 100
_MAXIMUM_MAPPED_COUNT = 500
_NAMED_SITE_COUNT = 8
_CONDITION_ORDER = (
    *("suspended", "absent", "outdated", "stalled", "declined", "loading", "behind", "late"),
    *("active", "unknown", "invited", "revoked"),
)
_NUMBER = re.compile("([0-9]+)")

RowT = TypeVar("RowT")


class TableQuery(Struct, frozen=True, kw_only=True):
    """The query string of a table's request."""

    sort: str = "site"
    order: Literal["ascending", "descending"] = "ascending"
    limit: Count = PAGE_SIZE
    filter: str = ""
    """A part of the text of a site's row, or the task of an update."""


class Page(Struct, Generic[RowT], frozen=True, kw_only=True):
    rows: list[RowT]
    row_count: int
    """That of all rows that match the filter."""


class StatusView(Struct, frozen=True, kw_only=True):
    status: ClusterStatus
    """Its `sites` and `awaited_sites` are only the first few that the round waits for."""
    awaited_count: int
    member_count: int
    condition_counts: dict[str, int]
    conditions: list[tuple[str, str]]
    """The ID and the condition of each site, unless there are too many to draw."""
    page: Page[SiteStatus]


class UpdateRow(Struct, frozen=True, kw_only=True):
    receipt: Receipt
    weight: float | None
    """In the selected head, or else in the encoder. None if it was withheld."""


def _get_name_key(name: str) -> list[str | int]:
    """Sort site-9 before site-10."""
    return [int(part) if index % 2 else part for index, part in enumerate(_NUMBER.split(name.casefold()))]


_SITE_KEYS: dict[str, Callable[[SiteStatus], Any]] = {
    "site": lambda site: _get_name_key(site.site_id),
    # Problems come first. The outcome of a contributing site changes in every round, and must not move it.
    "outcome": lambda site: _CONDITION_ORDER.index("active" if site.is_contributing else site.condition),
    "seen": lambda site: site.seconds_since_seen,
    "release": lambda site: site.release and _get_name_key(site.release),
    "round": lambda site: site.last_update_round,
    "uplink": lambda site: site.uplink_kilobits_per_second,
    "labels": lambda site: sum(site.label_counts.values()),
}
_UPDATE_KEYS: dict[str, Callable[[UpdateRow], Any]] = {
    "site": lambda row: _get_name_key(row.receipt.site_id),
    "weight": lambda row: row.weight,
    "size": lambda row: row.receipt.size,
}


def create_status_view(status: ClusterStatus, query: TableQuery) -> StatusView:
    sites, current_round = status.sites, status.current_round
    awaited_ids = current_round.awaited_sites if current_round else ()
    named_ids, text = awaited_ids[:_NAMED_SITE_COUNT], _normalize_text(query.filter.strip())
    return StatusView(
        status=replace(
            status,
            sites=tuple(site for site in sites if site.site_id in named_ids),
            current_round=current_round and replace(current_round, awaited_sites=named_ids),
        ),
        awaited_count=len(awaited_ids),
        member_count=sum(bool(site.label_counts) for site in sites),
        condition_counts=Counter(site.condition for site in sites),
        conditions=[(site.site_id, site.condition) for site in sites if len(sites) <= _MAXIMUM_MAPPED_COUNT],
        page=_select_page(
            (site for site in sites if not text or text in _normalize_text(_describe_site(site))),
            _SITE_KEYS,
            query,
        ),
    )


def select_update_page(manifest: Manifest, query: TableQuery) -> Page[UpdateRow]:
    """A filter that is no task of `manifest` selects all updates."""
    head = manifest.heads.get(query.filter)
    rows = (
        UpdateRow(
            receipt=update.receipt,
            weight=head.site_weights.get(update.receipt.site_id) if head else update.weight,
        )
        for update in manifest.updates
        if head is None or query.filter in update.receipt.summary.tasks
    )
    return _select_page(rows, _UPDATE_KEYS, query)


def _describe_site(site: SiteStatus) -> str:
    decline = site.decline_reason and f"declined: {site.decline_reason}"
    exclusions = (f"not {task} ({reason})" for task, reason in site.excluded_tasks.items())
    parts = (site.site_id, site.condition, site.phase, decline, site.release, *site.label_counts, *exclusions)
    return "\n".join(filter(None, parts))


def _normalize_text(text: str) -> str:
    return text.casefold().replace("_", " ")


def _select_page(
    rows: Iterable[RowT], sort_keys: Mapping[str, Callable[[RowT], Any]], query: TableQuery
) -> Page[RowT]:
    """Rows whose key is None come last in either order."""
    if (get_key := sort_keys.get(query.sort)) is None:
        raise RequestError(ErrorCode.BAD_REQUEST, f"sort must be one of {', '.join(sort_keys)}")
    keyed_rows = [(get_key(row), row) for row in rows]
    ordered = sorted(
        (item for item in keyed_rows if item[0] is not None),
        key=lambda item: item[0],
        reverse=query.order == "descending",
    )
    ordered += (item for item in keyed_rows if item[0] is None)
    return Page(rows=[row for _, row in ordered[: query.limit]], row_count=len(ordered))
