"""Enrollment, key rotation, revocation and epochs."""

import asyncio
import stat

import msgspec
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from mtfed.admin.certificates import CertificateAuthority
from mtfed.protocol import site_api
from mtfed.protocol.base import encode, hash_bytes
from mtfed.protocol.errors import (
    ConfigurationError,
    ErrorCode,
    RequestError,
    UnavailableError,
    VerificationError,
)
from mtfed.site.commands.enrollment import enroll_site, read_invitation
from mtfed.site.configuration import Policy
from mtfed.site.state import SiteState
from tests.site.encoders import MEDIUM_ENCODER
from tests.site.federation import decode_piece, wait_for_installation, write_dataset


async def test_enrollment_can_be_repeated_after_its_response_is_lost(start_federation, tmp_path):
    federation = await start_federation()
    invitation = await federation.admin.invite_site("圣玛丽 [east] <b>")
    write_dataset(tmp_path / "data")
    site = SiteState(tmp_path / "state")
    options = {
        "state_directory": site.directory,
        "data_directory": tmp_path / "data",
        "network": federation.network,
    }

    async def lose_response(exchange, forward):
        await forward()

    federation.proxy.intercept = lose_response
    with pytest.raises(UnavailableError):
        await enroll_site(invitation, **options)
    federation.proxy.intercept = lambda exchange, forward: forward()
    await enroll_site(invitation, **options)
    await enroll_site(invitation, **options)

    assert len({exchange.body for exchange in federation.proxy.select_exchanges(site_api.ENROLL.path)}) == 1
    assert stat.S_IMODE(site.directory.stat().st_mode) == 0o700
    with pytest.raises(RequestError) as refusal:
        await enroll_site(invitation, **options | {"state_directory": tmp_path / "other"})
    assert refusal.value.code == ErrorCode.UNAUTHORIZED
    federation.start_site(site)
    await federation.wait_for_version(1)
    assert await federation.list_contributors(1) == ["圣玛丽 [east] <b>"]


@pytest.mark.parametrize("is_response_lost", [False, True])
async def test_a_key_is_rotated_during_an_upload_without_restart_or_loss(start_federation, is_response_lost):
    federation = await start_federation(encoder=MEDIUM_ENCODER, codec={"uplink_bits": 32})
    site = await federation.enroll_site()
    old_key = site.read_identity().credentials[0]

    async def rotate_after_first_piece(exchange, forward):
        response = await forward()
        if decode_piece(exchange) and len(federation.list_pieces()) == 1:
            await asyncio.gather(asyncio.shield(federation.enroll_site()), return_exceptions=is_response_lost)
        return None if is_response_lost and exchange.path == site_api.ENROLL.path else response

    federation.proxy.intercept = rotate_after_first_piece
    federation.start_site(site)
    await federation.wait_for_version(1)

    credentials = site.read_identity().credentials
    assert credentials[0] != old_key and (old_key in credentials) == is_response_lost
    assert len({piece.digest for piece in federation.list_pieces()}) == 1
    assert (await federation.admin.get_manifest(1)).round_number == 1


async def test_a_site_that_is_revoked_during_its_upload_stops(start_federation):
    federation = await start_federation(encoder=MEDIUM_ENCODER, codec={"uplink_bits": 32})
    site = await federation.enroll_site()

    async def revoke_after_first_piece(exchange, forward):
        response = await forward()
        if decode_piece(exchange):
            await federation.admin.revoke_site("alpha")
        return response

    federation.proxy.intercept = revoke_after_first_piece
    federation.start_site(site)
    with pytest.raises(RequestError) as refusal:
        await federation.site_tasks.pop(site)
    assert refusal.value.code == ErrorCode.REVOKED
    assert (await federation.admin.get_latest()).version == 0


async def test_a_refused_invitation_leaves_the_site_working_and_its_policy_intact(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site(policy=Policy(allowed_tasks=("sepsis",), reports_metrics=False))
    invitation = await federation.admin.invite_site("alpha")
    with pytest.raises(RequestError):
        await enroll_site(
            msgspec.structs.replace(invitation, token=bytes(32)), state_directory=site.directory
        )
    with pytest.raises(ConfigurationError, match="belongs to site 'alpha'"):
        await enroll_site(await federation.admin.invite_site("beta"), state_directory=site.directory)

    federation.start_site(site)
    await wait_for_installation(site, 1)
    await enroll_site(invitation, state_directory=site.directory, policy=Policy(minimum_subject_count=20))
    expected = Policy(allowed_tasks=("sepsis",), reports_metrics=False, minimum_subject_count=20)
    assert site.read_configuration().policy == expected


async def test_another_feature_order_is_refused_with_both_hashes(start_federation, tmp_path):
    """The definition's hash covers the features, their order and the tensor layout."""
    federation = await start_federation()
    definition = (await federation.enroll_site("alpha")).read_definition()
    other_hash = hash_bytes(encode(msgspec.structs.replace(definition, features=definition.features[::-1])))
    invitation = msgspec.structs.replace(
        await federation.admin.invite_site("beta"), definition_hash=other_hash
    )
    with pytest.raises(VerificationError, match=f"{federation.admin.definition_hash}.*{other_hash}"):
        await enroll_site(
            invitation, state_directory=tmp_path / "beta", data_directory=tmp_path, network=federation.network
        )


@pytest.mark.parametrize("content", [b"", b"{}", b"\xff\xfe", b'{"format_version": 2}'])
def test_an_invalid_invitation_file_is_named(tmp_path, content):
    (tmp_path / "invitation.json").write_bytes(content)
    with pytest.raises(ConfigurationError, match=r"invitation\.json is not an invitation"):
        read_invitation(tmp_path / "invitation.json")


async def test_the_proxy_certificate_may_be_an_intermediate_authority(start_federation):
    federation = await start_federation()
    certificate = x509.load_pem_x509_certificate(federation.proxy.ca_certificate.read_bytes())
    root = CertificateAuthority.create_root("Example Hospital Root")
    intermediate = x509.CertificateBuilder(
        issuer_name=root.certificate.subject,
        subject_name=certificate.subject,
        public_key=certificate.public_key(),
        serial_number=1,
        not_valid_before=certificate.not_valid_before_utc,
        not_valid_after=certificate.not_valid_after_utc,
        extensions=list(certificate.extensions),
    ).sign(root.private_key, hashes.SHA256())
    federation.proxy.ca_certificate.write_bytes(intermediate.public_bytes(serialization.Encoding.PEM))

    await federation.enroll_site()
    assert [site.state for site in (await federation.admin.get_status()).sites] == ["enrolled"]
