"""Asking the coordinator which version a tag names now. The site's own record of that may be obsolete."""

from mtfed.protocol import site_api
from mtfed.protocol.endpoint import Empty
from mtfed.protocol.errors import ConfigurationError, MtfedError, UnavailableError
from mtfed.site.client import connect_site
from mtfed.site.state import SiteState, check_epoch


async def fetch_tagged_version(state: SiteState, tag: str) -> int:
    try:
        async with connect_site(state) as client:
            tags = await client.call_endpoint(site_api.GET_TAGS, Empty())
        check_epoch(state.read_epoch(), tags.epoch)
    except MtfedError as error:
        raise UnavailableError(
            f"cannot confirm which version tag {tag!r} names: {error}. To use the version that it named "
            "when the site last heard from the coordinator, pass --offline, or offline=True in Python"
        ) from error
    if tag not in tags.versions:
        names = ", ".join(sorted(tags.versions)) or "none"
        raise ConfigurationError(f"the federation has no tag {tag!r}; its tags are: {names}")
    return tags.versions[tag]
