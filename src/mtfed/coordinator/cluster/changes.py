"""What each administrative command writes. `command_log` commits it."""

import time
from collections.abc import Collection

from msgspec import UNSET
from msgspec.structs import replace

from mtfed.aggregation.evaluation import select_pending_request
from mtfed.coordinator.cluster.command_log import Change
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol.accounts import (
    ADMINISTRATOR_NAME,
    MAXIMUM_ACCOUNT_COUNT,
    Account,
    Accounts,
    AddUserRequest,
    RevokeUserRequest,
)
from mtfed.protocol.admin_api import EvaluateRequest, InviteRequest, PauseRequest, RevokeRequest
from mtfed.protocol.base import Struct, encode
from mtfed.protocol.commands import CommandResult
from mtfed.protocol.endpoint import Empty
from mtfed.protocol.errors import ErrorCode, RequestError
from mtfed.protocol.evaluation import EvaluationRequest
from mtfed.protocol.listings import MAXIMUM_TAG_COUNT, TagRequest, Tags
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.roles import Role
from mtfed.protocol.setting_changes import list_changes
from mtfed.protocol.settings import Settings
from mtfed.storage.metadata import MAXIMUM_TRANSACTION_SIZE
from mtfed.storage.records import (
    ACCOUNTS_KEY,
    SETTINGS_KEY,
    SITE_PREFIX,
    TAGS_KEY,
    SettingsRecord,
    SiteRecord,
)

_KEY_OVERHEAD_SIZE = 256
"""In bytes. It bounds the framing and the checksum of a key's operations, and its share of the log's."""


async def invite_sites(view: ClusterView, request: InviteRequest, account: Account | None = None) -> Change:
    """The invitations end with `account`, which is None for the administration token."""
    puts = {
        SITE_PREFIX + site_id: encode(
            replace(
                view.sites.get(site_id, SiteRecord()),
                unused_token_hash=token_hash,
                inviter_token_hash=account.token_hash if account else None,
                access_position=view.get_position(),
            )
        )
        for site_id, token_hash in request.token_hashes.items()
    }
    verb = "invited" if any(request.token_hashes.values()) else "voided the invitation of"
    return Change(
        description=f"{verb} {', '.join(request.token_hashes)}",
        puts=puts,
        conditions=view.get_conditions(*puts),
        invited_sites=list(request.token_hashes),
    )


async def revoke_site(view: ClusterView, request: RevokeRequest) -> Change:
    if (site := view.sites.get(request.site_id)) is None:
        raise RequestError(ErrorCode.NOT_FOUND, f"site {request.site_id} was never invited")
    site = replace(site.pin_quorum_tasks(view.settings).mark_revoked(), access_position=view.get_position())
    puts = {SITE_PREFIX + request.site_id: encode(replace(site, revoked_at=site.revoked_at or time.time()))}
    if request.forgets:
        puts[SETTINGS_KEY] = encode(
            replace(view.settings, forgetting_count=view.settings.forgetting_count + 1)
        )
    description = f"revoked site {request.site_id}" + " with --forget" * request.forgets
    return Change(description=description, puts=puts, conditions=view.get_conditions(*puts))


def exclude_sites(view: ClusterView, site_ids: Collection[str]) -> Change:
    """Withdraw the sites' label counts, and have the next round compute its quorums anew."""
    generation = view.settings.generation

    def exclude_site(site: SiteRecord) -> SiteRecord:
        site = site.pin_quorum_tasks(view.settings)  # For the generation that ends.
        if site.label_counts:
            return site.replace_label_counts({})
        return replace(site, checked_tasks=view.settings.added_tasks or ())  # It counted only toward those.

    puts = {SITE_PREFIX + site_id: encode(exclude_site(view.sites[site_id])) for site_id in site_ids}
    puts[SETTINGS_KEY] = encode(replace(view.settings, generation=generation + 1))
    # A site's name is in its write, its condition and the command's result.
    size = sum(3 * len(key.encode()) + len(value) + _KEY_OVERHEAD_SIZE for key, value in puts.items())
    if size > MAXIMUM_TRANSACTION_SIZE:
        raise RequestError(
            ErrorCode.TOO_LARGE,
            f"no site was excluded: the settings and the records of {len(site_ids)} absent sites have {size} "
            f"bytes, over the limit of {MAXIMUM_TRANSACTION_SIZE}. Start or revoke some of those sites",
        )
    return Change(
        description=f"excluded the absent sites: {', '.join(site_ids) or 'none'}",
        puts=puts,
        conditions=view.get_conditions(*puts),
        result=CommandResult(excluded_sites=tuple(site_ids)),
    )


async def set_paused(view: ClusterView, request: PauseRequest) -> Change:
    description = "paused the rounds" if request.is_paused else "resumed the rounds"
    return _replace_record(
        view, SETTINGS_KEY, replace(view.settings, is_paused=request.is_paused), description
    )


async def request_retraining(view: ClusterView, _: Empty) -> Change:
    count = (view.settings.retraining_count or 0) + 1
    return _replace_record(
        view, SETTINGS_KEY, replace(view.settings, retraining_count=count), "requested a training cycle"
    )


async def request_evaluation(view: ClusterView, request: EvaluateRequest, latest: Manifest) -> Change:
    """Join a pending request for the same version, and refuse to replace one for another tagged version."""
    if request.version not in view.tags.versions.values():
        raise RequestError(
            ErrorCode.CONFLICT, f"version {request.version} has no tag, so sites do not keep it"
        )
    number = previous.number + 1 if (previous := view.settings.evaluation) else 1
    pending = select_pending_request(view.round.get_evaluation_request(view.settings), latest)
    if pending and pending.version == request.version:
        number = pending.number
    elif pending and pending.version in view.tags.versions.values():
        raise RequestError(
            ErrorCode.CONFLICT,
            f"the evaluation of version {pending.version} is pending; repeat the command after its round",
        )
    record = replace(view.settings, evaluation=EvaluationRequest(number=number, version=request.version))
    return Change(
        description=f"requested an evaluation of version {request.version}",
        puts={SETTINGS_KEY: encode(record)},
        conditions=view.get_conditions(SETTINGS_KEY),
        result=CommandResult(evaluation_number=number),
    )


async def set_tag(view: ClusterView, request: TagRequest) -> Change:
    """Create, move or delete a tag."""
    versions, latest_version = dict(view.tags.versions), view.round.latest.version
    former_version = versions.pop(request.tag, None)
    if request.version is not None:
        if request.version > latest_version:
            raise RequestError(
                ErrorCode.NOT_FOUND, f"there is no version {request.version}; the latest is {latest_version}"
            )
        if former_version not in (None, request.version) and not request.allows_move:
            raise RequestError(
                ErrorCode.CONFLICT, f"tag {request.tag} already names version {former_version}; add --move"
            )
        if len(versions) >= MAXIMUM_TAG_COUNT:
            raise RequestError(
                ErrorCode.TOO_LARGE,
                f"a federation has at most {MAXIMUM_TAG_COUNT} tags; delete one with `mtfed admin untag`",
            )
        versions[request.tag] = request.version
        description = f"tagged version {request.version} as {request.tag}"
    elif former_version is None:
        raise RequestError(ErrorCode.NOT_FOUND, f"there is no tag {request.tag}")
    else:
        description = f"deleted tag {request.tag}"
    return Change(
        description=description
        + ("" if former_version is None else f", which named version {former_version}"),
        puts={TAGS_KEY: encode(Tags(versions=versions))},
        result=CommandResult(former_tag_version=former_version),
    )


async def add_user(view: ClusterView, request: AddUserRequest) -> Change:
    users, role = view.accounts.users, request.account.role
    if role is Role.ADMINISTRATOR:
        raise RequestError(ErrorCode.BAD_REQUEST, f"only the administration token has the role {role}")
    for name in (ADMINISTRATOR_NAME, *users):
        if name.casefold() == request.name.strip().casefold():
            raise RequestError(ErrorCode.CONFLICT, f"user {name} already exists")
    if len(users) >= MAXIMUM_ACCOUNT_COUNT:
        raise RequestError(ErrorCode.TOO_LARGE, f"a federation has at most {MAXIMUM_ACCOUNT_COUNT} users")
    record = Accounts(users=users | {request.name: request.account})
    return _replace_record(view, ACCOUNTS_KEY, record, f"added user {request.name} as {role}")


async def revoke_user(view: ClusterView, request: RevokeUserRequest) -> Change:
    users = dict(view.accounts.users)
    if (account := users.pop(request.name, None)) is None or account.token_hash != request.token_hash:
        raise RequestError(ErrorCode.NOT_FOUND, f"user {request.name} has just been revoked")
    return _replace_record(view, ACCOUNTS_KEY, Accounts(users=users), f"revoked user {request.name}")


def describe_settings(old: Settings, new: Settings) -> str:
    """Return the description of an `admin apply`."""
    texts = (f"{item.key} from {item.old_value} to {item.new_value}" for item in list_changes(old, new))
    return f"applied the settings, which changed {', '.join(texts) or 'no key'}"


def create_settings_record(old: SettingsRecord, settings: Settings) -> SettingsRecord:
    known_tasks = old.removed_tasks | old.settings.tasks
    for name, old_task in known_tasks.items():
        if old_task.list_forbidden_changes(settings.tasks.get(name, old_task)):
            raise RequestError(ErrorCode.CONFLICT, f"the type and scaling of task {name} cannot change")
    removed_tasks = {name: task for name, task in known_tasks.items() if name not in settings.tasks}
    added_tasks = settings.tasks.keys() - (old.settings.tasks.keys() - (old.added_tasks or ()))
    return replace(
        old,
        settings=settings,
        generation=old.generation + 1,
        removed_tasks=removed_tasks,
        added_tasks=tuple(sorted(added_tasks)) or UNSET,
        has_discarded_migration=UNSET,
    )


def _replace_record(view: ClusterView, key: str, record: Struct, description: str) -> Change:
    return Change(description=description, puts={key: encode(record)}, conditions=view.get_conditions(key))
