"""Names for versions. All tags share one metadata key, which is changed by compare-and-swap."""

from mtfed.coordinator.cluster.registry import update_record
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol.errors import ErrorCode, RequestError
from mtfed.protocol.listings import MAXIMUM_TAG_COUNT, TagRequest, Tags
from mtfed.storage.records import TAGS_KEY


async def set_tag(view: ClusterView, request: TagRequest) -> None:
    """Create, move or delete a tag. Repeating a request has no further effect."""
    await update_record(view, TAGS_KEY, lambda: _apply_request(view.tags, request, view.round.latest.version))


def _apply_request(tags: Tags, request: TagRequest, latest_version: int) -> Tags:
    versions = dict(tags.versions)
    current_version = versions.pop(request.tag, None)
    if request.version is None:
        return Tags(versions=versions)
    if request.version > latest_version:
        raise RequestError(
            ErrorCode.NOT_FOUND, f"there is no version {request.version}; the latest is {latest_version}"
        )
    if current_version not in (None, request.version) and not request.allows_move:
        raise RequestError(
            ErrorCode.CONFLICT, f"tag {request.tag} already names version {current_version}; add --move"
        )
    if len(versions) >= MAXIMUM_TAG_COUNT:
        raise RequestError(
            ErrorCode.TOO_LARGE,
            f"a federation has at most {MAXIMUM_TAG_COUNT} tags; delete one with `mtfed admin untag`",
        )
    return Tags(versions=versions | {request.tag: request.version})
