"""`mtfed coordinator rotate-certificates | rotate-authority | rotate-signing-key | rotate-token`."""

import asyncio
from pathlib import Path
from typing import Annotated

import typer

from mtfed.cli.access import DEFAULT_ADMIN_DIRECTORY, AdminDirectoryOption, ReasonOption
from mtfed.cli.output import print_line, show_progress

app = typer.Typer()

_COPY_ADVICE = "Replace every other copy of {}, the offline one included."


@app.command("rotate-certificates")
def rotate_replica_certificates(
    output_directory: Annotated[
        Path, typer.Option(help="Receives NAME/tls/replica.pem for each replica.", show_default=False)
    ],
    names: Annotated[list[str] | None, typer.Argument(help="Replica names.", show_default="all")] = None,
    validity_days: Annotated[int | None, typer.Option(min=1, max=3650, show_default="730")] = None,
    admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY,
) -> None:
    """Issue new TLS certificates and keys. A running replica loads its new tls/replica.pem by itself."""
    from mtfed.admin.certificates import REPLICA_VALIDITY_DAYS
    from mtfed.admin.provisioning import rotate_certificates

    paths = rotate_certificates(
        admin_directory,
        output_directory,
        replica_names=names or [],
        validity_days=validity_days or REPLICA_VALIDITY_DAYS,
    )
    for path in paths:
        print_line(f"Wrote {path}")
    print_line(
        "For a replica on another host, copy its file over tls/replica.pem there. No restart is needed."
    )


@app.command("rotate-authority")
def rotate_authority(
    reason: ReasonOption = "", admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY
) -> None:
    """Replace the certificate authority and every replica's certificate. Sites follow by themselves."""
    from mtfed.admin import rotation

    with show_progress() as report_progress:
        asyncio.run(
            rotation.rotate_authority(admin_directory, reason=reason, report_progress=report_progress)
        )
    print_line("Rotated the certificate authority.", style="bold")
    print_line("The replicas refuse the former one, and each site does from its next contact on.")
    print_line("Give Prometheus the new ca.pem, and browsers the new dashboard-ca.pem.")
    print_line(_COPY_ADVICE.format(admin_directory))


@app.command("rotate-signing-key")
def rotate_signing_key(
    reason: ReasonOption = "", admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY
) -> None:
    """Replace the key that signs versions. Sites follow by themselves, and earlier versions stay valid."""
    from mtfed.admin import rotation

    last_version = asyncio.run(rotation.rotate_signing_key(admin_directory, reason=reason))
    print_line(
        f"Rotated the signing key. The former one is invalid after version {last_version}.", style="bold"
    )
    print_line(_COPY_ADVICE.format(admin_directory))


@app.command("rotate-token")
def rotate_token(
    reason: ReasonOption = "", admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY
) -> None:
    """Replace the administration token, which also ends its dashboard sessions."""
    from mtfed.admin import rotation

    site_ids, user_names = asyncio.run(rotation.rotate_token(admin_directory, reason=reason))
    print_line(f"Rotated the token. The new one is in {admin_directory / 'token'}.", style="bold")
    if user_names:
        print_line(f"Revoked the users that {admin_directory} has not added: {', '.join(user_names)}.")
    if site_ids:
        print_line(
            f"Voided the unused invitations that {admin_directory} has not issued: {', '.join(site_ids)}. "
            "Invite a site again if its invitation was yours."
        )
    print_line(_COPY_ADVICE.format(admin_directory))
