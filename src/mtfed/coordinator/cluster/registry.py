"""Changes to the site registry, the settings and the tags. Each is a retried compare-and-swap."""

import time
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol.base import Digest, Struct, encode, hash_bytes
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import ErrorCode, RequestError
from mtfed.protocol.listings import MAXIMUM_TAG_COUNT, TagRequest, Tags
from mtfed.protocol.settings import Settings
from mtfed.protocol.signing import create_enrollment_statement, verify_signature
from mtfed.protocol.site_api import BudgetSpending, EnrollRequest, RegisterTasksRequest, ReinstateRequest
from mtfed.runtime.concurrency import run_concurrently
from mtfed.storage.records import SETTINGS_KEY, SITE_PREFIX, TAGS_KEY, SettingsRecord, SiteRecord

MAXIMUM_SITE_COUNT = 4096


async def invite_site(view: ClusterView, site_id: str, token_hash: Digest) -> None:
    def add_invitation(site: SiteRecord) -> SiteRecord:
        if site_id not in view.sites and len(view.sites) >= MAXIMUM_SITE_COUNT:
            raise RequestError(ErrorCode.TOO_LARGE, f"a federation has at most {MAXIMUM_SITE_COUNT} sites")
        return site if token_hash == site.used_token_hash else replace(site, unused_token_hash=token_hash)

    await _update_site(view, site_id, add_invitation)


async def enroll_site(view: ClusterView, site_id: str, request: EnrollRequest) -> None:
    token_hash = hash_bytes(request.token)

    def register_key(site: SiteRecord) -> SiteRecord:
        if token_hash == site.unused_token_hash:
            was_enrolled = bool(site.used_token_hash or site.label_counts)
            return replace(
                site,
                public_key=request.public_key,
                is_revoked=False,
                is_suspended=False,
                revoked_at=None,
                unused_token_hash=None,
                used_token_hash=token_hash,
                has_registered=was_enrolled if site.has_registered is None else site.has_registered,
            )
        is_retry = token_hash == site.used_token_hash and request.public_key == site.public_key
        if is_retry and not site.is_revoked:
            return site
        raise RequestError(
            ErrorCode.UNAUTHORIZED, f"the invitation of site {site_id} was used, replaced or revoked"
        )

    await _update_site(view, site_id, register_key)


async def reinstate_site(
    view: ClusterView, definition: Definition, site_id: str, request: ReinstateRequest
) -> None:
    """Register the key that the site's newest invitation had registered before a restore."""

    def register_key(site: SiteRecord) -> SiteRecord:
        if site.is_revoked or site.public_key not in (None, request.public_key):
            raise RequestError(ErrorCode.UNAUTHORIZED, f"the key of site {site_id} was replaced or revoked")
        if site.public_key is not None:
            return site
        token_hash = site.unused_token_hash or site.used_token_hash
        verify_signature(
            (view.trust.latest or definition).public_key,
            signature=request.enrollment_proof,
            statement=create_enrollment_statement(
                definition.federation_id,
                site_id=site_id,
                public_key=request.public_key,
                token_hash=token_hash,
            ),
            subject=f"the enrollment of site {site_id}, which therefore needs a new invitation,",
        )
        return replace(
            site, public_key=request.public_key, unused_token_hash=None, used_token_hash=token_hash
        )

    await _update_site(view, site_id, register_key)


async def register_tasks(view: ClusterView, site_id: str, request: RegisterTasksRequest) -> None:
    """Store the entries of the federation's own tasks, so that a site cannot inflate its record.

    If the site's policy now excludes a task that it trained, the next round computes its quorums anew.
    """
    await view.synchronize_revision()
    while True:
        site, settings = view.sites[site_id], view.settings
        known = settings.removed_tasks | settings.settings.tasks
        counts = {task: count for task, count in request.label_counts.items() if task in known}
        reasons = {task: reason for task, reason in request.excluded_tasks.items() if task in known}
        times = dict.fromkeys(site.label_counts, time.time()) | site.withdrawal_times
        flags = {task: flag for task, flag in request.miscalibrated_tasks.items() if task in known}
        record = replace(
            site,
            label_counts=counts,
            excluded_tasks=reasons,
            withdrawal_times={task: times[task] for task in times if task not in counts},
            miscalibrated_tasks=flags,
            masked_only_tasks=tuple(sorted(counts.keys() & request.masked_only_tasks)),
            has_registered=True,
        )
        puts = {SITE_PREFIX + site_id: encode(record)}
        newly_masked_tasks = (site.label_counts.keys() - site.masked_only_tasks) & set(
            record.masked_only_tasks
        )
        if newly_masked_tasks or (site.label_counts.keys() - counts.keys()) & reasons.keys():
            puts[SETTINGS_KEY] = encode(replace(settings, generation=settings.generation + 1))
        if await view.commit_transaction(conditions=view.get_conditions(*puts), puts=puts):
            return


async def record_spending(view: ClusterView, site_id: str, spending: BudgetSpending | None) -> None:
    """Raise the copy of the site's spent privacy budget. It never falls, so an outdated view is safe."""
    stored = view.sites[site_id].budget_spending
    if spending is not None and spending.merge_copy(stored) != stored:
        await _update_site(
            view,
            site_id,
            lambda site: replace(site, budget_spending=spending.merge_copy(site.budget_spending)),
        )


async def revoke_site(view: ClusterView, site_id: str) -> None:
    def revoke_if_invited(site: SiteRecord) -> SiteRecord:
        if site_id not in view.sites:
            raise RequestError(ErrorCode.NOT_FOUND, f"site {site_id} was never invited")
        return replace(site.mark_revoked(), revoked_at=site.revoked_at or time.time())

    await _update_site(view, site_id, revoke_if_invited)


async def exclude_sites(view: ClusterView, site_ids: Iterable[str]) -> None:
    """Withdraw the sites' label counts, and have the next round compute its quorums anew."""
    await view.synchronize_revision()
    request = RegisterTasksRequest(label_counts={})
    await run_concurrently(register_tasks(view, site_id, request) for site_id in view.sites.keys() & site_ids)
    await _update_record(
        view, SETTINGS_KEY, lambda: replace(view.settings, generation=view.settings.generation + 1)
    )


async def set_paused(view: ClusterView, *, is_paused: bool) -> None:
    await _update_record(view, SETTINGS_KEY, lambda: replace(view.settings, is_paused=is_paused))


async def request_retraining(view: ClusterView, retraining_count: int) -> None:
    def raise_count() -> SettingsRecord:
        return replace(
            view.settings, retraining_count=max(view.settings.retraining_count or 0, retraining_count)
        )

    await _update_record(view, SETTINGS_KEY, raise_count)


async def set_tag(view: ClusterView, request: TagRequest) -> None:
    """Create, move or delete a tag. Repeating a request has no further effect."""
    await _update_record(view, TAGS_KEY, lambda: _change_tags(view.tags, request, view.round.latest.version))


def _change_tags(tags: Tags, request: TagRequest, latest_version: int) -> Tags:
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


def create_settings_record(old: SettingsRecord, settings: Settings) -> SettingsRecord:
    known_tasks = old.removed_tasks | old.settings.tasks
    for name, old_task in known_tasks.items():
        if old_task.list_forbidden_changes(settings.tasks.get(name, old_task)):
            raise RequestError(ErrorCode.CONFLICT, f"the type and scaling of task {name} cannot change")
    removed_tasks = {name: task for name, task in known_tasks.items() if name not in settings.tasks}
    return replace(old, settings=settings, generation=old.generation + 1, removed_tasks=removed_tasks)


async def _update_site(view: ClusterView, site_id: str, change: Callable[[SiteRecord], SiteRecord]) -> None:
    await _update_record(view, SITE_PREFIX + site_id, lambda: change(view.sites.get(site_id, SiteRecord())))


async def _update_record(view: ClusterView, key: str, create_record: Callable[[], Struct]) -> None:
    await view.synchronize_revision()
    while not await view.commit_transaction(
        conditions=view.get_conditions(key), puts={key: encode(create_record())}
    ):
        pass
