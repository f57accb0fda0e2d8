"""Which sites may call a replica: signed requests and rate limits."""

import base64
import contextlib
from collections import defaultdict
from collections.abc import Callable

from mtfed.coordinator.api.frontend_messages import SiteKey, SiteRequest
from mtfed.coordinator.api.token_bucket import TokenBucket
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol.base import T, decode
from mtfed.protocol.errors import ErrorCode, RequestError, VerificationError
from mtfed.protocol.signing import create_request_statement, verify_signature
from mtfed.protocol.site_api import CALLER_HEADER, SIGNATURE_HEADER, Caller, CallerIdentity
from mtfed.storage.records import SiteRecord

REQUESTS_PER_SECOND = 200.0
REQUEST_BURST = 1000.0


def parse_caller(request: SiteRequest, caller_type: type[T]) -> T:
    return decode(_decode_header(CALLER_HEADER, request.caller_header), caller_type)


def verify_request(federation_id: str, request: SiteRequest, public_key: bytes) -> None:
    statement = create_request_statement(
        federation_id, path=request.path, caller_header=request.caller_header, body=request.body
    )
    signature = _decode_header(SIGNATURE_HEADER, request.signature_header)
    verify_signature(public_key, signature=signature, statement=statement, subject="the request")


def _decode_header(name: str, value: str) -> bytes:
    with contextlib.suppress(ValueError):
        if value:
            return base64.urlsafe_b64decode(value)
    raise RequestError(ErrorCode.UNAUTHORIZED, f"the header {name} is missing or not base64")


class RateLimiter:
    def __init__(self) -> None:
        self._buckets = defaultdict[str, TokenBucket](lambda: TokenBucket(REQUESTS_PER_SECOND, REQUEST_BURST))

    def admit_request(self, site_id: str) -> None:
        if not self._buckets[site_id].take_token():
            raise RequestError(ErrorCode.RATE_LIMITED, f"over {REQUESTS_PER_SECOND:.0f} requests a second")


class SiteAuthenticator:
    def __init__(self, view: ClusterView, federation_id: str, publish_key: Callable[[SiteKey], None]) -> None:
        """`publish_key` lets the frontends verify a site's later requests."""
        self._view = view
        self._federation_id = federation_id
        self._publish_key = publish_key
        self._rate_limiter = RateLimiter()

    async def authenticate_request(self, request: SiteRequest, caller: CallerIdentity) -> bytes:
        """Return the registered key that signed `request`."""
        try:
            public_key = self._verify_site(request, caller)
        except (RequestError, VerificationError):
            # The site may have just enrolled through another replica.
            await self._view.synchronize_revision()
            public_key = self._verify_site(request, caller)
        self._rate_limiter.admit_request(caller.site_id)
        return public_key

    def get_site(self, site_id: str) -> SiteRecord:
        site = self._view.sites.get(site_id, SiteRecord())
        if site.is_revoked:
            raise RequestError(ErrorCode.REVOKED, f"site {site_id} is revoked; it needs a new invitation")
        return site

    async def check_known_version(self, caller: Caller) -> None:
        """Refuse a caller whose version is not in this cluster's history, so that it never goes back."""
        view, known = self._view, caller.known_version
        if known is None:
            return
        if known.epoch != view.federation.epoch:
            raise RequestError(
                ErrorCode.EPOCH_CHANGED,
                f"the site is in epoch {known.epoch}, and the coordinator in epoch {view.federation.epoch}",
            )
        if known.version > view.round.latest.version:
            await view.synchronize_revision()
        latest = view.round.latest
        is_divergent = known.version == latest.version and known.manifest_hash != latest.manifest_hash
        if known.version > latest.version or is_divergent:
            raise RequestError(
                ErrorCode.UNKNOWN_VERSION,
                f"the site holds version {known.version} ({known.manifest_hash}), but the latest "
                f"version is {latest.version} ({latest.manifest_hash})",
            )

    def _verify_site(self, request: SiteRequest, caller: CallerIdentity) -> bytes:
        public_key = self.get_site(caller.site_id).public_key
        if public_key is None:
            message = f"site {caller.site_id} is not enrolled"
            if (epoch := self._view.federation.epoch) > 1:
                message += f"; if it enrolled before the restore, run `mtfed site accept-epoch {epoch}`"
            raise RequestError(ErrorCode.UNAUTHORIZED, message)
        if request.verified_key != public_key:
            verify_request(self._federation_id, request, public_key)
            self._publish_key(SiteKey(caller.site_id, public_key))
        return public_key
