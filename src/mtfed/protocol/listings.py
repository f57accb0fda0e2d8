"""The administration API's tags and listings. A replica extracts the listings from its manifests."""

import msgspec

from mtfed.protocol.base import Buffer, Count, Digest, Name, Struct, decode
from mtfed.protocol.commands import CommandEndpoint
from mtfed.protocol.endpoint import Empty
from mtfed.protocol.legacy import MetricSummary, convert_site_means
from mtfed.protocol.roles import AdminEndpoint, Role
from mtfed.protocol.site_api import VersionsRequest
from mtfed.protocol.validation import ValidationSummary, VersionValidation

MAXIMUM_TAG_COUNT = 32
"""Every site stores each tagged version."""


class Tags(Struct, frozen=True, kw_only=True):
    versions: dict[Name, Count] = {}
    """The version of each tag."""


class TagRequest(Struct, frozen=True, kw_only=True):
    tag: Name
    version: Count | None
    """None deletes the tag."""
    allows_move: bool = False
    """Whether the tag may already name another version."""


class SiteContribution(Struct, frozen=True, kw_only=True):
    """One site's update in one version."""

    version: int
    round_number: int
    digest: Digest
    weight: float
    applied_tasks: tuple[str, ...]
    withheld_tasks: tuple[str, ...]


class ContributionsRequest(VersionsRequest, frozen=True, kw_only=True):
    site_id: Name


class ContributionsResponse(Struct, frozen=True, kw_only=True):
    contributions: list[SiteContribution]


class ValidationResponse(Struct, frozen=True, kw_only=True):
    versions: list[VersionValidation]


GET_TAGS = AdminEndpoint("/v1/admin/tags", Empty, Tags, role=Role.VIEWER)
SET_TAG = CommandEndpoint("/v1/admin/tag", TagRequest, role=Role.APPROVER)
LIST_CONTRIBUTIONS = AdminEndpoint(
    "/v1/admin/contributions", ContributionsRequest, ContributionsResponse, role=Role.VIEWER
)
LIST_VALIDATION = AdminEndpoint("/v1/admin/validation", VersionsRequest, ValidationResponse, role=Role.VIEWER)


# These structs name only the fields of a `Manifest` that a listing needs. The decoder skips the others.


class _HeadValidation(msgspec.Struct, gc=False):
    parent_validation: ValidationSummary | None = None
    metrics: dict[str, MetricSummary] = {}


class _ManifestValidation(msgspec.Struct, gc=False):
    version: int
    heads: dict[str, _HeadValidation]


class _Receipt(msgspec.Struct, gc=False):
    site_id: str
    digest: str


class _Update(msgspec.Struct, gc=False):
    receipt: _Receipt
    weight: float


class _HeadSites(msgspec.Struct, gc=False):
    site_weights: dict[str, float] = {}
    withheld_sites: tuple[str, ...] = ()


class _ManifestSites(msgspec.Struct, gc=False):
    version: int
    round_number: int
    updates: list[_Update]
    heads: dict[str, _HeadSites]


def extract_validation(encoded_manifest: Buffer) -> VersionValidation:
    """Return the metrics that a manifest records, which are those of its parent version."""
    manifest = decode(encoded_manifest, _ManifestValidation)
    summaries = {
        task: summary
        for task, head in manifest.heads.items()
        if (summary := head.parent_validation or convert_site_means(head.metrics))
    }
    return VersionValidation(version=manifest.version - 1, tasks=summaries)


def extract_contribution(encoded_manifest: Buffer, site_id: str) -> SiteContribution | None:
    """Return the update of `site_id` in a manifest, or None if it has none."""
    manifest = decode(encoded_manifest, _ManifestSites)
    heads = manifest.heads.items()
    for update in manifest.updates:
        if update.receipt.site_id == site_id:
            return SiteContribution(
                version=manifest.version,
                round_number=manifest.round_number,
                digest=update.receipt.digest,
                weight=update.weight,
                applied_tasks=tuple(task for task, head in heads if site_id in head.site_weights),
                withheld_tasks=tuple(task for task, head in heads if site_id in head.withheld_sites),
            )
    return None
