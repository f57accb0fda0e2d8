"""The handlers of `mtfed.protocol.trust`. Each change needs the CA's signature as well as the token."""

from collections.abc import Callable

from aiohttp import web

from mtfed.coordinator.api import serving
from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.cluster.credentials import Credentials
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol import trust
from mtfed.protocol.base import encode, hash_bytes
from mtfed.protocol.cluster import ReplicaConfiguration
from mtfed.protocol.endpoint import Empty
from mtfed.protocol.errors import ErrorCode, RequestError
from mtfed.storage.records import ROUND_KEY, TRUST_KEY

_UNSIGNED_MESSAGE = "the request is not signed by the federation's current certificate authority"


def create_trust_routes(
    configuration: ReplicaConfiguration,
    view: ClusterView,
    history: History,
    credentials: Credentials,
    *,
    authorize: Callable[[web.Request], None],
) -> list[web.RouteDef]:
    async def get_trust(_: Empty) -> trust.TrustStatus:
        await view.synchronize_revision()
        credentials.get_signing_key(history.definition)  # It installs a key that was just published.
        return trust.TrustStatus(
            chain=view.trust,
            ca_file_hash=hash_bytes(credentials.ca_file),
            has_valid_certificate=credentials.find_certificate_error(credentials.get_ca_certificate())
            is None,
        )

    async def install_file(request: trust.InstallRequest) -> Empty:
        generation = (await get_trust(Empty())).chain.generation
        statement = request.create_statement()
        if not trust.is_ca_signature(credentials.get_ca_certificate(), request.signature, statement):
            raise RequestError(ErrorCode.UNAUTHORIZED, _UNSIGNED_MESSAGE)
        if (request.replica_name, request.generation) != (configuration.name, generation):
            raise RequestError(
                ErrorCode.CONFLICT,
                f"the file is for {request.replica_name} in trust generation {request.generation}, "
                f"but this is {configuration.name} in generation {generation}",
            )
        credentials.install_file(request.file, request.contents)
        return Empty()

    def check_record(record: trust.TrustRecord) -> None:
        if not record.is_signed_by(credentials.get_ca_certificate()):
            raise RequestError(ErrorCode.UNAUTHORIZED, _UNSIGNED_MESSAGE)
        if record.generation != view.trust.generation + 1:
            raise RequestError(ErrorCode.CONFLICT, "another rotation was published concurrently")
        is_new_key = record.public_key != (view.trust.latest or history.definition).public_key
        latest_version = view.round.latest.version
        if is_new_key and record.retired_keys[-1].last_version != latest_version:
            raise RequestError(ErrorCode.LATE, f"the former key has since signed version {latest_version}")

    async def publish_record(record: trust.TrustRecord) -> Empty:
        await view.synchronize_revision()
        while record not in view.trust.records:
            check_record(record)
            chain = trust.TrustChain(records=(*view.trust.records, record))
            conditions = view.get_conditions(TRUST_KEY, ROUND_KEY)
            await view.commit_transaction(conditions=conditions, puts={TRUST_KEY: encode(chain)})
        return Empty()

    def authorize_change(request: web.Request) -> None:
        authorize(request)
        if request.headers.get(trust.ROTATION_HEADER) != trust.ROTATION_VERSION:
            raise RequestError(
                ErrorCode.PROTOCOL_MISMATCH,
                f"nothing was changed, because the request's {trust.ROTATION_HEADER} header is not "
                f"{trust.ROTATION_VERSION}; install the coordinator's release of mtfed",
            )

    return [
        serving.create_route(trust.GET_TRUST, get_trust, authorize=authorize),
        serving.create_route(trust.INSTALL_FILE, install_file, authorize=authorize_change),
        serving.create_route(trust.PUBLISH_TRUST, publish_record, authorize=authorize_change),
    ]
