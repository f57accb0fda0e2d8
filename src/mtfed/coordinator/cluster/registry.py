"""The changes that sites make to their own records. Each is a retried compare-and-swap."""

from collections.abc import Callable

from msgspec.structs import replace

from mtfed.coordinator.cluster.quorums import release_stated_tasks
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol.base import encode, hash_bytes
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import ErrorCode, RequestError
from mtfed.protocol.signing import create_enrollment_statement, verify_signature
from mtfed.protocol.site_api import BudgetSpending, EnrollRequest, RegisterTasksRequest, ReinstateRequest
from mtfed.storage.records import ACCOUNTS_KEY, SETTINGS_KEY, SITE_PREFIX, SiteRecord


async def enroll_site(view: ClusterView, site_id: str, request: EnrollRequest) -> None:
    token_hash = hash_bytes(request.token)

    def register_key(site: SiteRecord) -> SiteRecord:
        if token_hash == site.get_open_token_hash(view.accounts):
            was_enrolled = bool(site.used_token_hash or site.label_counts)
            # A site that did not count toward an added task counts only once it registers it.
            unchecked_tasks = site.get_quorum_tasks(view.settings).unchecked
            return replace(
                site,
                public_key=request.public_key,
                is_revoked=False,
                is_suspended=False,
                checked_tasks=tuple(
                    task for task in view.settings.added_tasks or () if task not in unchecked_tasks
                ),
                revoked_at=None,
                unused_token_hash=None,
                inviter_token_hash=None,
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
        # An invitation since the restore replaces the key only once it is used, as at any other time.
        token_hash = site.used_token_hash or site.unused_token_hash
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
        unused_hash = site.unused_token_hash if site.used_token_hash else None
        return replace(
            site, public_key=request.public_key, unused_token_hash=unused_hash, used_token_hash=token_hash
        )

    await _update_site(view, site_id, register_key)


async def register_tasks(view: ClusterView, site_id: str, request: RegisterTasksRequest) -> None:
    """Store the entries of the federation's own tasks, so that a site cannot inflate its record.

    The entries of a removed task stay, so that its quorum counts every site as soon as it returns.
    """

    def replace_registration(site: SiteRecord) -> SiteRecord:
        settings = view.settings
        kept = site.select_tasks(settings.removed_tasks)
        sent = SiteRecord(
            label_counts=request.label_counts,
            noisy_counts=request.noisy_counts,
            excluded_tasks=request.excluded_tasks,
            masked_only_tasks=tuple(request.label_counts.keys() & request.masked_only_tasks),
        ).select_tasks(settings.settings.tasks)
        site = replace(
            site.replace_label_counts(kept.label_counts | sent.label_counts),
            noisy_counts=kept.noisy_counts | sent.noisy_counts,
            excluded_tasks=kept.excluded_tasks | sent.excluded_tasks,
            masked_only_tasks=tuple(sorted(kept.masked_only_tasks + sent.masked_only_tasks)),
            checked_tasks=tuple(sorted(settings.settings.tasks.keys() & request.checked_tasks)),
            noise_scope=request.noise_scope,
            allows_reduced_encoder_noise=request.allows_reduced_encoder_noise,
        )
        return release_stated_tasks(site, settings)

    await _update_site(view, site_id, replace_registration)


async def record_spending(
    view: ClusterView, site_id: str, spending: BudgetSpending | None, *, release_cost: float = 0.0
) -> None:
    """Raise the copy of the site's spent privacy budget. It never falls, so an outdated view is safe."""

    def add_spending(site: SiteRecord) -> SiteRecord:
        stored = site.budget_spending
        merged = stored if spending is None else spending.merge_claim(stored, release_cost)
        return replace(site, budget_spending=merged, is_spending_outdated=False)

    if add_spending(view.sites[site_id]) != view.sites[site_id]:
        await _update_site(view, site_id, add_spending)


async def _update_site(view: ClusterView, site_id: str, change: Callable[[SiteRecord], SiteRecord]) -> None:
    key = SITE_PREFIX + site_id
    await view.synchronize_revision()
    while not await view.commit_transaction(
        conditions=view.get_conditions(key, SETTINGS_KEY, ACCOUNTS_KEY),
        puts={key: encode(change(view.sites.get(site_id, SiteRecord()).pin_quorum_tasks(view.settings)))},
    ):
        pass
