"""The handlers of `mtfed.protocol.trust`. Each change needs the CA's signature as well as the token."""

from aiohttp import web

from mtfed.coordinator.api.admin_access import AdminAccess
from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.cluster.credentials import Credentials
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol import trust
from mtfed.protocol.base import encode, hash_bytes
from mtfed.protocol.cluster import ReplicaConfiguration
from mtfed.protocol.endpoint import Empty
from mtfed.protocol.errors import ErrorCode, RequestError
from mtfed.storage.records import ROUND_KEY, TRUST_KEY, encode_change

_UNSIGNED_MESSAGE = "the request is not signed by the federation's current certificate authority"


def create_trust_routes(
    configuration: ReplicaConfiguration,
    view: ClusterView,
    history: History,
    credentials: Credentials,
    access: AdminAccess,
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

    async def install_file(request: trust.InstallRequest, http_request: web.Request) -> Empty:
        _check_rotation_version(http_request)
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

    def describe_rotation(record: trust.TrustRecord) -> str:
        if record.public_key != (view.trust.latest or history.definition).public_key:
            return "rotated the signing key"
        if record.admin_token_hash not in (None, credentials.get_admin_token_hash()):
            return "rotated the administration token"
        return "rotated the certificate authority"

    async def publish_record(record: trust.TrustRecord, request: web.Request) -> Empty:
        _check_rotation_version(request)
        author = access.authorize_request(request, trust.PUBLISH_TRUST.role)
        await view.synchronize_revision()
        while record not in view.trust.records:
            check_record(record)
            chain = trust.TrustChain(records=(*view.trust.records, record))
            puts = encode_change(author, describe_rotation(record), position=view.get_position())
            conditions = view.get_conditions(TRUST_KEY, ROUND_KEY)
            await view.commit_transaction(conditions=conditions, puts=puts | {TRUST_KEY: encode(chain)})
        return Empty()

    return [
        access.create_query_route(trust.GET_TRUST, get_trust),
        access.create_route(trust.INSTALL_FILE, install_file),
        access.create_route(trust.PUBLISH_TRUST, publish_record),
    ]


def _check_rotation_version(request: web.Request) -> None:
    if request.headers.get(trust.ROTATION_HEADER) != trust.ROTATION_VERSION:
        raise RequestError(
            ErrorCode.PROTOCOL_MISMATCH,
            f"nothing was changed, because the request's {trust.ROTATION_HEADER} header is not "
            f"{trust.ROTATION_VERSION}; install the coordinator's release of mtfed",
        )
