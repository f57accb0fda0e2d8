"""The handlers of `mtfed.protocol.listings`."""

from collections.abc import Callable

from aiohttp import web

from mtfed.coordinator.api import serving
from mtfed.coordinator.blobs.listings import Listings
from mtfed.coordinator.cluster import tags
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol import listings as api
from mtfed.protocol.endpoint import Empty
from mtfed.protocol.site_api import VersionsRequest


def create_listing_routes(
    view: ClusterView, listings: Listings, *, authorize: Callable[[web.Request], None]
) -> list[web.RouteDef]:
    async def get_tags(_: Empty) -> api.Tags:
        await view.synchronize_revision()
        return view.tags

    async def set_tag(request: api.TagRequest) -> Empty:
        await tags.set_tag(view, request)
        return Empty()

    async def list_contributions(request: api.ContributionsRequest) -> api.ContributionsResponse:
        items = await listings.list_contributions(
            request.site_id, request.first_version, request.version_count
        )
        return api.ContributionsResponse(contributions=items)

    async def list_validation(request: VersionsRequest) -> api.ValidationResponse:
        versions = await listings.list_validation(request.first_version, request.version_count)
        return api.ValidationResponse(versions=versions)

    async def find_best_versions(_: Empty) -> api.BestVersionsResponse:
        await view.synchronize_revision()
        ranking = await listings.update_ranking(view.round.latest.version)
        return api.BestVersionsResponse(tasks=ranking.find_best_versions())

    return [
        serving.create_route(api.GET_TAGS, get_tags, authorize=authorize),
        serving.create_route(api.SET_TAG, set_tag, authorize=authorize),
        serving.create_route(api.LIST_CONTRIBUTIONS, list_contributions, authorize=authorize),
        serving.create_route(api.LIST_VALIDATION, list_validation, authorize=authorize),
        serving.create_route(api.GET_BEST_VERSIONS, find_best_versions, authorize=authorize),
    ]
