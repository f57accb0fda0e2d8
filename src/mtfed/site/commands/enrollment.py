"""Enrolling a site, rotating its key, and accepting an epoch or a definition, also beside a running site."""

import asyncio
import secrets
from collections.abc import Mapping, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import asdict, replace

from mtfed.protocol import site_api
from mtfed.protocol.base import Struct, encode, hash_bytes
from mtfed.protocol.configuration import format_toml
from mtfed.protocol.errors import ConfigurationError, ErrorCode, RequestError
from mtfed.protocol.site_api import (
    EnrollRequest,
    FederationResponse,
    Invitation,
    ReinstateRequest,
)
from mtfed.protocol.task_definitions.documents import decode_definition, hash_definition
from mtfed.site.client import connect_site
from mtfed.site.configuration import NetworkSettings, Policy, ResourceSettings, SiteConfiguration
from mtfed.site.privacy_ledger import create_ledger
from mtfed.site.resources import propose_resources
from mtfed.site.rounds.permitted_data import PermittedData, load_permitted_data
from mtfed.site.state import (
    AcceptedEpoch,
    Credential,
    Identity,
    PolicyCopy,
    SiteState,
    SiteTrust,
    encode_file,
    read_recomputable_file,
    verify_definition,
)
from mtfed.site.task_definitions import store_definition
from mtfed.storage.files import create_directory, lock_directory, write_atomically

_CONFIGURATION_HEADER = b"# The settings and the policy of this site. docs/site-guide.md lists every key.\n"


def read_invitation(path: Path) -> Invitation:
    try:
        return msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=Invitation)
    except OSError as error:
        raise ConfigurationError(f"cannot read {path}: {error.strerror}") from error
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ConfigurationError(f"{path} is not an invitation from `mtfed admin invite`: {error}") from error


async def enroll_site(
    invitation: Invitation,
    *,
    state_directory: Path,
    data_directory: Path | None = None,
    policy: Policy | None = None,
    network: NetworkSettings | None = None,
    resources: ResourceSettings | None = None,
    is_preview: bool = False,
) -> PermittedData:
    """Register a new key and fill the feature cache. It can be repeated.

    With a new invitation for an enrolled site, it rotates the key. An existing site.toml keeps each
    setting that is at its default here, and a lost one its policy. The label counts leave when the site
    first runs. With `is_preview`, a large site only checks a sample of its events, and fills no cache.
    """
    state = SiteState(state_directory)
    if not state_directory.exists():
        create_directory(state_directory)
        state_directory.chmod(0o700)  # The feature cache holds patient data.
    with lock_directory(state.identity_path.parent):
        identity = _create_identity(state, invitation)
        sections = {"policy": policy, "network": network, "resources": resources}
        configuration = _write_configuration(state, data_directory, sections)
        federation = await _register_key(state, invitation, identity)
    definition = federation.get_latest_definition()
    configuration.policy.check_encoder(definition)
    return await asyncio.to_thread(
        load_permitted_data,
        state,
        configuration,
        definition,
        federation.tasks,
        is_preview=is_preview,
    )


async def accept_epoch(state_directory: Path, epoch: int) -> None:
    """Allow the site to follow a coordinator that was restored from a backup, to an older version too."""
    state = SiteState(state_directory)
    async with connect_site(state) as client:
        try:
            federation = await client.get_federation()
        except RequestError as error:
            proof = state.read_trust().enrollment_proof
            if error.code is not ErrorCode.UNAUTHORIZED or proof is None:
                raise
            # The backup is older than the site's key.
            request = ReinstateRequest(public_key=client.egress.credential.public_key, enrollment_proof=proof)
            federation = await client.call_endpoint(site_api.REINSTATE, request)
    if epoch != federation.epoch or epoch < state.read_epoch():
        raise ConfigurationError(
            f"cannot accept epoch {epoch}: the coordinator is in epoch {federation.epoch}, "
            f"and this site has accepted epoch {state.read_epoch()}"
        )
    write_atomically(state.epoch_path, encode_file(AcceptedEpoch(epoch=epoch)))


async def fetch_definitions(state: SiteState) -> dict[str, str]:
    """Return the text of each allowed task's definition. It is checked against the task's hash."""
    async with connect_site(state) as client:
        federation = await client.get_federation()
    texts = {hash_definition(text): text for text in federation.definitions.values()}
    tasks = state.read_configuration().policy.select_tasks(federation.tasks)
    return {
        name: texts[task.definition]
        for name, task in tasks.items()
        if task.definition and task.definition in texts
    }


async def accept_definitions(state: SiteState, hashes: Sequence[str]) -> list[str]:
    """Add the definitions with `hashes` to the policy, and return their tasks."""
    texts = await fetch_definitions(state)
    keys = {name: key for name, text in texts.items() if (key := hash_definition(text)) in hashes}
    if unknown := sorted(set(hashes) - set(keys.values())):
        raise ConfigurationError(
            f"no allowed task has the definition {unknown[0]}, so none was accepted; "
            "run `mtfed site definitions`"
        )
    for name in keys:
        decode_definition(texts[name])
        store_definition(state, texts[name])
    accepted = state.read_configuration().policy.accepted_definitions | keys
    _write_configuration(state, None, {"policy": Policy(accepted_definitions=accepted)})
    return list(keys)


def _write_configuration(
    state: SiteState, data_directory: Path | None, sections: Mapping[str, Struct | None]
) -> SiteConfiguration:
    current = state.read_configuration() if state.configuration_path.exists() else None
    changes: dict[str, object] = {}
    if data_directory is not None:
        if not data_directory.is_dir():
            raise ConfigurationError(f"the data directory {data_directory} does not exist")
        changes["data_directory"] = data_directory
    elif current is None:
        raise ConfigurationError("the first enrollment needs --data-directory")
    if (
        current is None
        and state.definition_path.exists()
        and not read_recomputable_file(state.policy_copy_path, PolicyCopy)
    ):
        raise ConfigurationError(
            f"the site has lost its policy: {state.directory} has no site.toml, and no valid copy of it. "
            f'Restore site.toml, or write one with `data_directory = "{data_directory}"` and the [policy] '
            "that is to apply, and then enroll again with the same invitation"
        )
    base = current or SiteConfiguration(
        data_directory=Path(), policy=state.read_policy_copy(), resources=propose_resources(data_directory)
    )
    for name, section in sections.items():
        if section is not None:
            defaults = asdict(type(section)())
            values = {key: value for key, value in asdict(section).items() if value != defaults[key]}
            changes[name] = replace(getattr(base, name), **values)
    document = msgspec.to_builtins(replace(base, **changes), enc_hook=lambda path: str(path.absolute()))
    try:
        configuration = msgspec.convert(document, SiteConfiguration, dec_hook=lambda _, path: Path(path))
    except msgspec.ValidationError as error:
        raise ConfigurationError(f"invalid option: {error}") from error
    if configuration != current:
        write_atomically(state.configuration_path, _CONFIGURATION_HEADER + format_toml(configuration))
    state.write_policy_copy(configuration.policy)
    return configuration


def _create_identity(state: SiteState, invitation: Invitation) -> Identity:
    """Return the identity with the invitation's key first, followed by those that may still be in use."""
    previous = read_recomputable_file(state.identity_path, Identity)
    credentials = previous.credentials if previous else ()
    invited_site = (invitation.federation_id, invitation.site_id)
    if previous and (previous.federation_id, previous.site_id) != invited_site:
        if state.definition_path.exists():
            raise ConfigurationError(
                f"{state.directory} belongs to site {previous.site_id!r} of federation "
                f"{previous.federation_id}, but the invitation is for site {invitation.site_id!r} of "
                f"federation {invitation.federation_id}; use another --state-directory"
            )
        credentials = ()
    token_hash = hash_bytes(invitation.token)
    own = [credential for credential in credentials if credential.token_hash == token_hash] or [
        Credential(private_key=secrets.token_bytes(32), token_hash=token_hash)
    ]
    others = [credential for credential in credentials if credential not in own]
    return Identity.from_invitation(invitation, (*own, *others))


async def _register_key(state: SiteState, invitation: Invitation, identity: Identity) -> FederationResponse:
    """The new key is durable before it is sent, and the old ones are dropped only after the response."""
    previous = read_recomputable_file(state.identity_path, Identity)
    credential = identity.credentials[0]
    # Until the coordinator accepts the invitation, an enrolled site keeps trusting what it trusted.
    trusted = previous if previous and state.definition_path.exists() else identity
    write_atomically(state.identity_path, encode_file(replace(trusted, credentials=identity.credentials)))
    identity = replace(identity, credentials=(credential,))
    async with connect_site(state, identity=identity) as client:
        federation = await client.call_endpoint(
            site_api.ENROLL, EnrollRequest(token=invitation.token, public_key=credential.public_key)
        )
    verify_definition(identity, federation.definition)
    state.write_trust(SiteTrust(record=client.egress.trust, enrollment_proof=federation.enrollment_proof))
    write_atomically(state.identity_path, encode_file(identity))
    if not state.epoch_path.exists():
        create_ledger(state, federation)
    if read_recomputable_file(state.epoch_path, AcceptedEpoch) is None:
        write_atomically(state.epoch_path, encode_file(AcceptedEpoch(epoch=federation.epoch)))
    write_atomically(state.definition_path, encode(federation.definition))
    return federation
