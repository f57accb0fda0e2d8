"""Rotating the certificate authority, the signing key and the token of a running federation."""

import asyncio
import contextlib
import shutil
import ssl

import aiohttp
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

import mtfed
from mtfed.admin import certificates, rotation
from mtfed.admin.backup import OfflineArchive, open_backup
from mtfed.admin.certificates import CertificateAuthority
from mtfed.admin.client import AdminClient
from mtfed.admin.directory import AdminDirectory, get_pending_path
from mtfed.admin.restore import restore_cluster
from mtfed.protocol import admin_api, trust
from mtfed.protocol.cluster import MetadataDump, ReplicaAddress, ReplicaPaths, Service
from mtfed.protocol.errors import ConfigurationError, RequestError, UnavailableError, VerificationError
from mtfed.protocol.signing import sign_version, verify_version
from mtfed.simulation.ports import HOST
from mtfed.site.client import connect_site
from mtfed.site.versions.retained import RetainedVersion
from mtfed.storage.files import write_atomically
from mtfed.storage.records import encode_result
from tests.admin.commands import (
    accept_epoch,
    are_replicas_ready,
    read_json,
    run_command,
    run_replicas,
    train_until,
    wait_for_status,
)
from tests.coordinator.clusters import apply_settings
from tests.site.federation import wait_until
from tests.support.open_bugs import create_open_case

COMMANDS = ("rotate-authority", "rotate-signing-key", "rotate-token")


async def start_tls_server(directory, authority, host):
    path = directory / "server.pem"
    path.write_bytes(authority.issue_certificate(ReplicaAddress(name="server", host=host, port=1)))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(path)
    return await asyncio.start_server(lambda _, writer: writer.transport.abort(), HOST, 0, ssl=context)


async def is_client_accepted(url, *, ca_certificate, certificate):
    context = ssl.create_default_context(cafile=ca_certificate)
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    context.load_cert_chain(certificate)
    try:
        async with aiohttp.ClientSession() as session, session.get(f"{url}/version", ssl=context):
            return True
    except aiohttp.ClientError:
        return False


async def test_training_continues_and_the_former_credentials_stop_working(start_training, tmp_path):
    async with start_training(replica_count=3) as cluster:
        admin = AdminDirectory(cluster.admin_directory)
        former = AdminDirectory(shutil.copytree(admin.root, tmp_path / "former"))
        former_replica = ReplicaPaths(tmp_path / "former-replica")
        shutil.copytree(cluster.replicas["replica-1"].paths.certificate.parent, former_replica.root / "tls")
        await cluster.sites["beta"].kill()
        await apply_settings(cluster, last_version=10**9)
        for command in COMMANDS:
            await run_command("coordinator", command)
        await cluster.sites["beta"].start()
        async with AdminClient(admin.root) as cluster.admin:
            sites = cluster.sites.values()
            await cluster.wait_until(lambda: cluster.sites["beta"].state.read_trust().record, "beta's return")
            latest = (await train_until(cluster, (await cluster.admin.get_latest()).version + 6)).latest
            assert latest.version in [
                item["version"] for item in await read_json("versions", "--site", "beta")
            ]
        assert (await read_json("audit"))["rebuilt_version_count"] == latest.version + 1
        cluster.check_processes()

        former_key = Ed25519PrivateKey.from_private_bytes(former.signing_key.read_bytes())
        async with await start_tls_server(tmp_path, former.read_authority(), HOST) as server:
            url = f"https://{HOST}:{server.sockets[0].getsockname()[1]}"
            for site in sites:
                definition = site.state.read_definition()
                async with connect_site(site.state) as client:
                    with pytest.raises(VerificationError):
                        record = sign_version(definition.federation_id, latest, former_key)
                        verify_version(definition, record, client.egress.trust)
                    _, failure = await asyncio.to_thread(client.egress.inspect_certificate, url)
                    assert failure is not None
        for replica in cluster.replicas.values():
            for service in (Service.PEER, Service.ETCD_CLIENT, Service.ETCD_PEER):
                assert [
                    await is_client_accepted(
                        replica.address.get_url(service),
                        ca_certificate=admin.ca_certificate,
                        certificate=paths.certificate,
                    )
                    for paths in (replica.paths, former_replica)
                ] == [True, False]
            shutil.copy(admin.ca_certificate, former.ca_certificate)
            async with AdminClient(former.root, urls=[replica.url]) as client:
                with pytest.raises(RequestError, match="token is missing or wrong"):
                    await client.get_status()


async def test_a_restore_keeps_the_later_rotations(start_training, tmp_path):
    async with start_training(replica_count=1) as cluster:
        former = shutil.copytree(cluster.admin_directory, tmp_path / "former")
        await run_command("coordinator", "backup", "--output-directory", tmp_path / "older")
        for command in COMMANDS:
            await run_command("coordinator", command)
        await train_until(cluster, 3)
        await run_command("coordinator", "backup", "--output-directory", tmp_path / "newer")
        assert (await read_json("audit", "--backup", tmp_path / "newer"))["rebuilt_version_count"] == 4
        await cluster.replicas["replica-1"].kill()

        restore = ("coordinator", "restore", "--output-directory", tmp_path / "new")
        with pytest.raises(ConfigurationError, match="has credentials that were rotated"):
            await run_command(*restore, tmp_path / "newer", "--admin-directory", former)
        await run_command(*restore, tmp_path / "older")
        async with run_replicas(tmp_path / "new/replica-1"):
            await wait_for_status(cluster.admin_directory, are_replicas_ready)
            await accept_epoch(cluster, 2)
            await train_until(cluster, 4)
            assert (await read_json("audit"))["rebuilt_version_count"] == 5


async def test_a_rotation_after_a_restore_leaves_the_later_versions_usable(start_training, tmp_path):
    async with start_training(replica_count=1) as cluster:
        state = cluster.sites["alpha"].state
        await run_command("coordinator", "backup", "--output-directory", tmp_path / "older")
        await train_until(cluster, 4)
        await run_command("admin", "tag", "clinical", 4)
        await cluster.wait_until(RetainedVersion(state, "tagged", 1, 4).read_record, "the tag")
        await run_command("coordinator", "backup", "--output-directory", tmp_path / "newer")
        await cluster.replicas["replica-1"].kill()

        await run_command("coordinator", "restore", tmp_path / "older", "--output-directory", tmp_path / "2")
        async with run_replicas(tmp_path / "2/replica-1"):
            await wait_for_status(cluster.admin_directory, are_replicas_ready)
            await run_command("coordinator", "rotate-signing-key")
            await cluster.wait_until(lambda: state.read_trust().record, "the rotation's arrival")
        for tag in (None, "clinical"):
            assert mtfed.export_site_version(state.directory, tmp_path / "model", tag=tag, offline=True) == 4

        await run_command("coordinator", "restore", tmp_path / "newer", "--output-directory", tmp_path / "3")
        async with run_replicas(tmp_path / "3/replica-1"):
            await wait_for_status(cluster.admin_directory, are_replicas_ready)
            await accept_epoch(cluster, 3)
            await train_until(cluster, 5)
            await run_command("coordinator", "rotate-signing-key")
            await train_until(cluster, 6)
            assert (await read_json("audit"))["rebuilt_version_count"] == 7
            await run_command("coordinator", "backup", "--output-directory", tmp_path / "newer")


async def test_a_restore_refuses_a_foreign_signature_or_signing_key(backup, tmp_path):
    admin, archive = AdminDirectory(backup.admin_directory), open_backup(backup.directory)
    result = archive.results[1]
    forged = sign_version(
        admin.read_configuration().federation_id, result.version, Ed25519PrivateKey.generate()
    )
    dump = MetadataDump(entries=archive.dump.entries | encode_result(replace(result, version=forged)))
    with pytest.raises(VerificationError, match="signature of version 1"):
        await restore_cluster(OfflineArchive(dump, archive.blob_directories), admin.root, tmp_path / "new")
    admin.signing_key.write_bytes(bytes(32))
    with pytest.raises(ConfigurationError, match="is not the signing key"):
        await restore_cluster(archive, admin.root, tmp_path / "new")
    assert admin.read_configuration().epoch == 1


async def test_a_rotation_that_is_interrupted_after_any_change_is_finished_by_repeating_it(
    start_training, monkeypatch
):
    call_endpoint, completed_requests = AdminClient.call_endpoint, set()

    async def interrupt_after_new_change(self, endpoint, request, **options):
        response = await call_endpoint(self, endpoint, request, **options)
        if endpoint in (trust.INSTALL_FILE, trust.PUBLISH_TRUST):
            change = (getattr(request, "file", None), request.generation)
            # Each repetition goes on to another rotation. The first two are interrupted at every change.
            if change not in completed_requests and len(completed_requests) < interruption_count:
                completed_requests.add(change)
                raise InterruptedError
        return response

    async with start_training(replica_count=1) as cluster, contextlib.AsyncExitStack() as stack:
        monkeypatch.setattr(AdminClient, "call_endpoint", interrupt_after_new_change)
        interruption_count = 0
        for command, change_count in zip(COMMANDS, (4, 2, 1), strict=True):
            interruption_count += 2 * change_count
            for _ in range(2 * change_count):
                with pytest.raises(InterruptedError):
                    await run_command("coordinator", command)
                await train_until(cluster, (await cluster.admin.get_version()).version + 1)
            (pending_path,) = cluster.admin_directory.glob("*.new")
            copied_secret = pending_path.read_bytes()
            await run_command("coordinator", command)
            assert pending_path.with_suffix("").read_bytes() != copied_secret
            cluster.admin = await stack.enter_async_context(AdminClient(cluster.admin_directory))
        # 3 rotations of each secret. The CA has 4: one's last and the next one's first change share a key.
        assert (await cluster.admin.fetch_trust()).generation == 10
        assert not list(cluster.admin_directory.glob("*.new"))
        assert (await read_json("audit"))["rebuilt_version_count"] == 17


async def test_the_pending_files_of_finished_rotations_put_no_retired_secret_in_force(start_training):
    """A copy of the directory that `cp -a` refreshes keeps them."""
    async with start_training(replica_count=1) as cluster:
        admin = AdminDirectory(cluster.admin_directory)
        for command, path in zip(COMMANDS, (admin.ca_key, admin.signing_key, admin.token), strict=True):
            await run_command("coordinator", command)
            get_pending_path(path).write_bytes(retired_secret := path.read_bytes())
            assert admin.read_trusted_certificates() == admin.ca_certificate.read_bytes()
            await run_command("coordinator", command)
            get_pending_path(path).write_bytes(retired_secret)
            assert admin.read_trusted_certificates() == admin.ca_certificate.read_bytes()
            assert admin.read_newest_token() == admin.read_token()
            generation = admin.read_trust_chain().generation
            await run_command("coordinator", command)
            assert admin.read_trust_chain().generation == generation + 1
            assert path.read_bytes() != retired_secret
        await run_command("audit")


async def test_only_the_token_rotates_while_a_replica_is_down(start_training):
    async with start_training(replica_count=3) as cluster:
        await cluster.replicas["replica-2"].kill()
        with pytest.raises(UnavailableError, match="replica-2 must receive a new key"):
            await rotation.rotate_signing_key(cluster.admin_directory)
        await rotation.rotate_token(cluster.admin_directory)
        await cluster.replicas["replica-2"].start()
        await cluster.wait_until_ready()
        assert (await cluster.replicas["replica-2"].admin.fetch_trust()).generation == 1


async def test_the_token_alone_changes_no_credential(start_cluster):
    cluster = await start_cluster()
    authority = CertificateAuthority.create_root("other")
    record = trust.TrustRecord(
        generation=1, ca_certificate=authority.serialize_certificate().decode(), public_key=bytes(32)
    )
    request = trust.InstallRequest(replica_name="replica-1", generation=0, file="certificate", contents=b"")
    for endpoint, message in (
        (
            trust.PUBLISH_TRUST,
            replace(record, signatures=(authority.sign_statement(record.create_statement()),)),
        ),
        (
            trust.INSTALL_FILE,
            replace(request, signature=authority.sign_statement(request.create_statement())),
        ),
    ):
        with pytest.raises(
            RequestError, match="not signed by the federation's current certificate authority"
        ):
            await cluster.admin.call_endpoint(endpoint, message)


def create_record(generation, authority, *signers):
    record = trust.TrustRecord(
        generation=generation,
        ca_certificate=authority.serialize_certificate().decode(),
        public_key=bytes(32),
    )
    return replace(
        record, signatures=tuple(signer.sign_statement(record.create_statement()) for signer in signers)
    )


@pytest.mark.parametrize(
    "is_thief_first",
    [False, create_open_case(True, reason="both chains have the pinned authority's signature")],
)
def test_a_site_follows_the_administrators_rotation_of_a_stolen_authority(is_thief_first):
    stolen, trusted = CertificateAuthority.create_root("test"), None
    genuine, forged = (
        create_record(1, successor, stolen, successor)
        for successor in (stolen.create_successor(), stolen.create_successor())
    )
    for record in (forged, genuine) if is_thief_first else (genuine, forged):
        trusted = trust.follow_chain(
            trust.TrustChain(records=(record,)),
            trusted=trusted,
            ca_certificate=stolen.serialize_certificate().decode(),
        )
    assert trusted == genuine


def test_a_former_authority_cannot_extend_the_chain():
    former = CertificateAuthority.create_root("test")
    current = former.create_successor()
    rotated = create_record(1, current, former, current)
    chain = trust.TrustChain(records=(rotated, create_record(2, former, former)))
    for trusted, pinned in ((None, former), (None, current), (rotated, former)):
        assert (
            trust.follow_chain(chain, trusted=trusted, ca_certificate=pinned.serialize_certificate().decode())
            == rotated
        )


async def test_the_dashboard_certificate_vouches_only_for_the_replicas(backup, tmp_path):
    admin = AdminDirectory(backup.admin_directory)
    address = ReplicaAddress(name="replica-1", host="a.example.org", port=8443)
    admin.write_configuration(replace(admin.read_configuration(), replicas=(address,)))
    await run_command("admin", "dashboard", "--admin-directory", admin.root)
    context = ssl.create_default_context(cafile=admin.dashboard_certificate)

    async def connect_to_server(host):
        async with await start_tls_server(tmp_path, admin.read_authority(), host) as server:
            _, writer = await asyncio.open_connection(
                *server.sockets[0].getsockname(), ssl=context, server_hostname=host
            )
            writer.transport.abort()

    await connect_to_server("a.example.org")
    for host in ("mail.example.org", "192.0.2.1"):
        with pytest.raises(ssl.SSLCertVerificationError, match="permitted subtree violation"):
            await connect_to_server(host)


async def test_an_expiring_authority_raises_an_alert_until_it_is_rotated(start_cluster, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(certificates, "CA_VALIDITY_DAYS", 100)
        cluster = await start_cluster()
    (alert,) = (await cluster.admin.get_status()).replicas[0].alerts
    assert "the certificate authority expires on" in alert
    await rotation.rotate_authority(cluster.admin_directory)
    assert (await cluster.admin.get_status()).replicas[0].alerts == ()


@pytest.mark.parametrize("rotate_secret", [rotation.rotate_signing_key, rotation.rotate_authority])
async def test_the_files_of_a_concurrent_rotation_do_not_replace_the_published_ones(
    start_cluster, tmp_path, monkeypatch, rotate_secret
):
    cluster = await start_cluster()
    copy, publish_record = (
        shutil.copytree(cluster.admin_directory, tmp_path / "copy"),
        rotation._Rotation.publish_record,
    )

    async def publish_after_other_installation(self, record):
        if self.admin.root == copy:
            raise InterruptedError
        with pytest.raises(InterruptedError):
            await rotate_secret(copy)
        await publish_record(self, record)

    monkeypatch.setattr(rotation._Rotation, "publish_record", publish_after_other_installation)
    await rotate_secret(cluster.admin_directory)
    record = None
    async with AdminClient(cluster.admin_directory) as client:
        with contextlib.suppress(UnavailableError):
            record = await client.fetch_trust()
    assert record is not None


async def test_a_rotation_of_the_token_voids_no_invitation_that_is_being_recorded(start_cluster, monkeypatch):
    cluster = await start_cluster()
    execute_command, tasks = AdminClient.execute_command, []

    async def rotate_after_commit(self, endpoint, request):
        result = await execute_command(self, endpoint, request)
        if endpoint is admin_api.INVITE and not tasks:
            tasks.append(asyncio.create_task(rotation.rotate_token(cluster.admin_directory)))
            await asyncio.wait(tasks, timeout=3)
        return result

    monkeypatch.setattr(AdminClient, "execute_command", rotate_after_commit)
    await cluster.admin.invite_site("alpha")
    assert await tasks[0] == ([], [])


async def test_a_certificate_of_another_authority_raises_an_alert_and_is_not_loaded(start_cluster):
    cluster = await start_cluster()
    replica = cluster.replicas["replica-1"]
    write_atomically(
        replica.paths.certificate,
        CertificateAuthority.create_root("other").issue_certificate(replica.address),
    )
    await wait_until(lambda: "certificate" in replica.log_path.read_text())
    assert "loaded new certificates" not in replica.log_path.read_text()
    async with AdminClient(cluster.admin_directory) as client:
        assert "clients would refuse it" in (await client.get_status()).replicas[0].alerts[0]
