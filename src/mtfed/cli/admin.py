"""`mtfed init` and `mtfed admin`."""

import shlex
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from mtfed.cli.access import (
    DEFAULT_ADMIN_DIRECTORY,
    AdminDirectoryOption,
    ReasonOption,
    ReplicasOption,
    make_synchronous,
    run_with_client,
)
from mtfed.cli.output import OutputDirectoryOption, print_line, print_table, print_warning
from mtfed.protocol.cluster import ReplicaAddress, Service
from mtfed.protocol.configuration import FederationConfiguration
from mtfed.protocol.definition import BUILTIN_ENCODERS, Definition
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.masking import MINIMUM_MASKED_SITE_COUNT
from mtfed.protocol.setting_changes import list_changes
from mtfed.protocol.task_definitions.federation import read_federation

if TYPE_CHECKING:
    from mtfed.admin.client import AdminClient
    from mtfed.admin.directory import AdminDirectory

app = typer.Typer(help="Manage the sites and the settings of a running federation.", no_args_is_help=True)

FederationArgument = Annotated[Path, typer.Argument(metavar="FEDERATION.toml", show_default=False)]
SiteArgument = Annotated[str, typer.Argument(metavar="SITE", help="The site's ID.", show_default=False)]
TagArgument = Annotated[str, typer.Argument(help="The tag's name, such as `clinical`.", show_default=False)]


def initialize_federation(
    federation_path: FederationArgument,
    output_directory: OutputDirectoryOption,
    replica_texts: ReplicasOption = None,
) -> None:
    """Create a federation: one directory for each replica and one for the administrator.

    Without --replica it has one embedded replica at localhost:8443, which needs no etcd.
    """
    from mtfed.admin.addresses import DEFAULT_ADDRESS, parse_addresses
    from mtfed.admin.directory import ADMIN_DIRECTORY_NAME, AdminDirectory
    from mtfed.admin.provisioning import initialize_cluster

    addresses = parse_addresses(replica_texts or [DEFAULT_ADDRESS])
    configuration = initialize_cluster(federation_path, output_directory, addresses=addresses)
    admin = AdminDirectory(output_directory.absolute() / ADMIN_DIRECTORY_NAME)
    print_line(f"Created federation {configuration.federation_id} in {output_directory}.", style="bold")
    print_line(f"{admin.root} holds its root secrets. Keep it private, and keep a copy offline.\n")
    print_start_commands(output_directory, addresses)
    if configuration.metadata_store == "etcd":
        print_line("Each of those hosts needs etcd on PATH or at MTFED_ETCD.")
    print_line("\nThen invite each site, and watch the rounds:")
    print_line(f"  export MTFED_ADMIN_DIRECTORY={shlex.quote(str(admin.root))}")
    print_line("  mtfed admin invite SITE\n  mtfed status")
    print_line()
    _print_dashboard_access(admin)


def _print_dashboard_access(admin: "AdminDirectory") -> None:
    urls = [f"{address.get_url(Service.API)}/dashboard/" for address in admin.read_configuration().replicas]
    print_line(f"The dashboard is at {', '.join(urls)}.")
    print_line(f"Import {admin.dashboard_certificate} into the browser as an authority.")
    print_line(f"Sign in with the token in {admin.token}.")


def print_start_commands(output_directory: Path, addresses: Sequence[ReplicaAddress]) -> None:
    print_line("Move each replica's directory to its host, and start it there:")
    for address in addresses:
        directory = shlex.quote(str(output_directory / address.name))
        print_line(f"  mtfed coordinator run {directory}    # {address.get_url(Service.API)}")


@app.command("invite")
def invite_sites(
    site_ids: Annotated[
        list[str] | None, typer.Argument(metavar="SITE...", help="The sites' IDs.", show_default=False)
    ] = None,
    sites_file: Annotated[
        Path | None,
        typer.Option(help="A text file with one site ID per line. Enrolled and revoked sites are skipped."),
    ] = None,
    output_directory: Annotated[
        Path, typer.Option(help="Receives SITE.invitation.json for each site.")
    ] = Path(),
    output_path: Annotated[
        Path | None, typer.Option("--output", help="The file to write, for a single site.")
    ] = None,
    reason: ReasonOption = "",
    admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY,
) -> None:
    """Write a one-time invitation for each new site, or for one that needs a new key."""
    from mtfed.admin.invitations import assign_paths, list_skip_reasons, read_site_ids, write_invitations

    paths = assign_paths(
        [*(site_ids or ()), *(read_site_ids(sites_file) if sites_file else ())], output_directory
    )
    if not paths:
        raise ConfigurationError("no site to invite; give SITE, or a --sites-file that lists some")
    if output_path is not None:
        if len(paths) > 1:
            raise ConfigurationError(f"--output takes one site, not {len(paths)}; use --output-directory")
        paths = dict.fromkeys(paths, output_directory / output_path)
    if sites_file is not None:
        # An unused invitation is a second credential, and makes a restore distrust the site's key.
        reasons = run_with_client(admin_directory, list_skip_reasons)
        skipped_ids = (paths.keys() & reasons) - set(site_ids or ())
        paths = {site_id: path for site_id, path in paths.items() if site_id not in skipped_ids}
        if count := sum(reasons[site_id] == "enrolled" for site_id in skipped_ids):
            print_line(f"Skipped {count} enrolled sites. To replace a key, give its site as SITE.")
        if restored_ids := sorted(site_id for site_id in skipped_ids if reasons[site_id] == "restored"):
            print_line(
                f"Skipped {len(restored_ids)} sites that may have enrolled before the restore, and then only "
                "need `mtfed site accept-epoch`. Give those that have not enrolled as SITE:"
            )
            print_line(f"  {shlex.join(restored_ids)}")
        if departed_ids := sorted(site_id for site_id in skipped_ids if reasons[site_id] == "departed"):
            print_line(
                f"Skipped {len(departed_ids)} revoked or suspended sites. To readmit one, give it as SITE:"
            )
            print_line(f"  {shlex.join(departed_ids)}")
        if not paths:
            return
    run_with_client(admin_directory, lambda client: write_invitations(client, paths), reason=reason)
    site_id, path = next(iter(paths.items()))
    if len(paths) == 1:
        print_line(
            f"Wrote {path}. It contains a secret, so send it to {site_id} over a confidential channel."
        )
    else:
        print_line(f"Wrote {len(paths)} invitations into {output_directory.absolute()}.")
        print_line("Each contains a secret, so send it only to its site, over a confidential channel.")
    print_line("The site enrolls with:")
    print_line(f"  mtfed site enroll {shlex.quote(path.name)} --data-directory DIR --state-directory DIR")


@app.command("dashboard")
def prepare_dashboard_access(admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY) -> None:
    """Show the dashboard's addresses, and write the certificate with which a browser trusts only them."""
    from mtfed.admin.directory import AdminDirectory

    admin = AdminDirectory(admin_directory)
    if admin.ca_key.exists():  # A user's directory has a copy of the certificate.
        admin.write_dashboard_certificate()
    _print_dashboard_access(admin)


@app.command("revoke")
def revoke_site(
    site_id: SiteArgument,
    forgets: Annotated[
        bool, typer.Option("--forget", help="Also replace the model by one that is trained without the site.")
    ] = False,
    reason: ReasonOption = "",
    admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY,
) -> None:
    """Make every replica refuse a site's key and invitation. Quorums stay as they are."""
    from mtfed.admin.listings import list_influenced_tags

    run_with_client(
        admin_directory, lambda client: client.revoke_site(site_id, forgets=forgets), reason=reason
    )
    print_line(f"Revoked {site_id}. Quorums stay as they are until `mtfed admin apply`.")
    print_line(f"The versions that contain its updates: mtfed versions --site {shlex.quote(site_id)}")
    if forgets:
        print_line(
            "The next round starts a cycle from the initial weights, whose model replaces the current one. "
            "Until then, `mtfed status` says that the latest version has the site's influence."
        )
        tags = run_with_client(admin_directory, lambda client: list_influenced_tags(client, site_id))
        names = ", ".join(f"{tag} (version {version})" for tag, version in tags.items())
        print_line(f"Tags that keep its influence until you move them: {names or 'none'}.")


@app.command("export-manifests")
def export_manifests(
    output_directory: OutputDirectoryOption,
    first_version: Annotated[int, typer.Option(min=1)] = 1,
    last_version: Annotated[int | None, typer.Option(min=1, help="Default: the latest.")] = None,
    admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY,
) -> None:
    """Write the signed manifests, so that a revoked site can audit its updates. They name every site."""
    from mtfed.admin import manifest_export

    versions = run_with_client(
        admin_directory,
        lambda client: manifest_export.export_manifests(
            client, output_directory, first_version=first_version, last_version=last_version
        ),
    )
    print_line(f"Wrote the manifests of versions {versions[0]} to {versions[-1]}. At the site, run:")
    print_line(f"  mtfed site audit --manifest-directory {shlex.quote(str(output_directory))}")


@app.command("pause")
def pause_rounds(
    reason: ReasonOption = "", admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY
) -> None:
    """Open no further round. A round that is open finishes."""
    run_with_client(admin_directory, lambda client: client.pause_training(), reason=reason)
    print_line("Paused. An open round finishes, and no other opens until `mtfed admin resume`.")


@app.command("resume")
def resume_rounds(
    reason: ReasonOption = "", admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY
) -> None:
    """Open rounds again after `admin pause`."""
    run_with_client(admin_directory, lambda client: client.resume_training(), reason=reason)
    print_line("Resumed.")


@app.command("retrain")
def request_retraining(
    reason: ReasonOption = "", admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY
) -> None:
    """Start a training cycle with the next round. Its model is served if a comparison prefers it."""
    run_with_client(admin_directory, lambda client: client.request_retraining(), reason=reason)
    print_line("The next round starts a training cycle.")


@app.command("exclude-absent")
def exclude_absent_sites(
    reason: ReasonOption = "", admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY
) -> None:
    """Recompute the quorums without the sites that cannot take part. Each rejoins when it returns."""
    site_ids = run_with_client(admin_directory, lambda client: client.exclude_absent_sites(), reason=reason)
    print_line(f"Excluded until they return: {', '.join(site_ids) or 'no site'}.")
    print_line("The default quorums now follow the other sites. Those set in federation.toml stay.")


@app.command("apply")
@make_synchronous
async def apply_settings(
    federation_path: FederationArgument,
    is_dry_run: Annotated[bool, typer.Option("--dry-run", help="Only show the changes.")] = False,
    reason: ReasonOption = "",
    admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY,
) -> None:
    """Put an edited federation.toml and features.csv in force from the next round, with new quorums."""
    from mtfed.admin.changes import check_fixed_keys, has_model_change
    from mtfed.admin.client import AdminClient
    from mtfed.admin.initial_weights import check_initial_weights

    federation = read_federation(federation_path)
    settings = federation.get_settings()
    async with AdminClient(admin_directory, reason=reason) as client:
        status = await client.get_status()
        manifest = await client.get_manifest(status.latest.version)
        definition = await client.read_definition(manifest)
        check_fixed_keys(federation, definition, status.removed_tasks | status.settings.tasks)
        await check_initial_weights(client, federation, definition, manifest)
        for site_id in sorted(settings.sites.keys() - {site.site_id for site in status.sites}):
            print_warning(f"sites.{site_id} has no effect yet: no site with that ID was invited")
        for task in sorted(status.settings.tasks.keys() - settings.tasks.keys()):
            print_warning(f"task {task} is not in {federation_path}, so its training stops")
        quorums = [settings.encoder_quorum, *(task.quorum for task in settings.tasks.values())]
        if 1 in quorums and len(status.sites) >= MINIMUM_MASKED_SITE_COUNT:
            print_warning(
                "a quorum is 1, but a masked round uses the update of one site alone only if that site's "
                "policy has allows_unmasked_updates = true"
            )
        if changes := list_changes(status.settings, settings):
            rows = (
                [list(cell) if isinstance(cell, tuple) else cell for cell in msgspec.structs.astuple(change)]
                for change in changes
            )
            print_table(["Key", "In force", "New"], rows)
        else:
            print_line("No setting changes.")
        migration = b""
        if has_model_change(federation, definition):
            migration = await _plan_migration(client, federation, definition, manifest)
        drops_migration = status.has_pending_migration
        if not is_dry_run:
            drops_migration = await client.apply_model(
                settings, migration, base_specification_version=manifest.specification_version
            )
        if drops_migration:
            print_line(f"This {'replaces' if migration else 'cancels'} the pending change of the model.")
        if is_dry_run:
            print_line("Nothing was applied, because of --dry-run.")
        else:
            print_line("Applied. The next round uses these settings, and its quorums are computed anew.")
            if migration:
                print_line("The model changes in a version of its own, as soon as no round is open.")


async def _plan_migration(
    client: "AdminClient", federation: FederationConfiguration, definition: Definition, manifest: Manifest
) -> bytes:
    """Print how the model changes, and return the step that changes it."""
    from mtfed.admin.migrations import plan_model_change  # Imports PyTorch.

    change = await plan_model_change(client, federation, definition, manifest)
    for description in change.descriptions:
        print_line(description)
    for warning in change.warnings:
        print_warning(warning)
    if (encoder := federation.model.encoder) not in (*BUILTIN_ENCODERS, definition.encoder):
        print_warning(
            f"a site declines every round until it has {encoder} installed and as permitted_encoder"
        )
    return change.step


@app.command("tag")
def tag_version(
    tag: TagArgument,
    version: Annotated[int, typer.Argument(min=0, max=10**12, metavar="VERSION", show_default=False)],
    allows_move: Annotated[bool, typer.Option("--move", help="Move the tag if it already exists.")] = False,
    reason: ReasonOption = "",
    admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY,
) -> None:
    """Name a version. Every site keeps a tagged version, and can export it by that name."""
    from mtfed.admin import tags

    untrained_tasks = run_with_client(
        admin_directory,
        lambda client: tags.tag_version(client, tag, version, allows_move=allows_move),
        reason=reason,
    )
    if untrained_tasks:
        print_warning(f"version {version} has no prediction for {', '.join(untrained_tasks)}")
    print_line(f"Tagged version {version} as {tag}.")
    print_line(f"`mtfed export` and `mtfed site export` select it with --tag {shlex.quote(tag)}.")


@app.command("untag")
def delete_tag(
    tag: TagArgument,
    reason: ReasonOption = "",
    admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY,
) -> None:
    """Delete a tag. Its version stays exportable by number."""
    version = run_with_client(admin_directory, lambda client: client.delete_tag(tag), reason=reason)
    print_line(f"Deleted tag {tag}, which named version {version}.")
