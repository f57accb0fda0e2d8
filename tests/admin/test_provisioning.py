import asyncio
import ssl
import stat
from datetime import UTC, datetime, timedelta

import pytest
from cryptography import x509

from mtfed.admin.addresses import parse_address, select_listen_host
from mtfed.admin.certificates import CertificateAuthority
from mtfed.protocol.cluster import ReplicaConfiguration
from mtfed.protocol.configuration import read_toml
from mtfed.protocol.errors import ConfigurationError, MtfedError
from tests.admin.federation import write_federation
from tests.support.commands import invoke_command

REPLICA_OPTIONS = ("--replica", "a.example", "--replica", "10.0.0.2:9000", "--replica", "[fd00::3]:9000")


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_init_defaults_to_one_embedded_replica_on_loopback(tmp_path):
    result = invoke_command("init", write_federation(tmp_path), "--output-directory", tmp_path / "my cluster")
    configuration = read_toml(tmp_path / "my cluster/replica-1/replica.toml", ReplicaConfiguration)
    assert (configuration.metadata_store, configuration.listen_host) == ("sqlite", "127.0.0.1")
    assert f"mtfed coordinator run '{tmp_path}/my cluster/replica-1'" in result.output


def test_init_keeps_secrets_private_and_root_secrets_off_the_replicas(tmp_path):
    cluster = tmp_path / "cluster"
    invoke_command("init", write_federation(tmp_path), "--output-directory", cluster, *REPLICA_OPTIONS)
    assert sorted(path.name for path in cluster.iterdir()) == ["admin", "replica-1", "replica-2", "replica-3"]
    assert {stat.S_IMODE(path.stat().st_mode) for path in cluster.iterdir()} == {0o700}
    token = (cluster / "admin/token").read_bytes().strip()
    ca_key = (cluster / "admin/ca.key").read_bytes().partition(b"BEGIN PRIVATE KEY")[2]
    for path, data in read_files(cluster).items():
        if path.name in ("token", "ca.key", "signing.key", "replica.pem"):
            assert stat.S_IMODE(path.stat().st_mode) == 0o600
        assert path.parent.name == "admin" or (token not in data and ca_key not in data)


def test_init_never_overwrites(tmp_path):
    arguments = ("init", write_federation(tmp_path), "--output-directory", tmp_path)
    invoke_command(*arguments)
    files = read_files(tmp_path)
    with pytest.raises(ConfigurationError, match="admin already exists"):
        invoke_command(*arguments)
    assert read_files(tmp_path) == files


@pytest.mark.parametrize(
    ("settings", "replicas", "message"),
    [
        ({}, ["a", "b"], "1, 3 or 5 replicas, not 2"),
        ({}, ["a:1000", "a:1002", "b"], "overlap on a"),
        ({"features": "absent.csv"}, ["a"], "absent.csv"),
        ({"round_second": 5}, ["a"], "unknown field `round_second`"),
        ({"sites": {"alpha": {"tasks": ["mortalty"]}}}, ["a"], "mortalty"),
    ],
)
def test_failed_init_names_the_cause_and_writes_nothing(tmp_path, settings, replicas, message):
    path = write_federation(tmp_path, **settings)
    options = [f"--replica={replica}" for replica in replicas]
    with pytest.raises(MtfedError, match=message):
        invoke_command("init", path, "--output-directory", tmp_path / "cluster", *options)
    assert list(tmp_path.glob("cluster/*")) == []


@pytest.mark.parametrize(
    ("text", "host", "port", "listen_host"),
    [
        ("Coordinator.Example.org", "coordinator.example.org", 8443, "0.0.0.0"),
        (" https://10.1.2.3:443/ ", "10.1.2.3", 443, "0.0.0.0"),
        ("[FD00:0::1]:9000", "fd00::1", 9000, "::"),
        ("bücher.example:9000", "xn--bcher-kva.example", 9000, "0.0.0.0"),
        ("127.0.0.2:9000", "127.0.0.2", 9000, "127.0.0.2"),
    ],
)
def test_address_spellings(text, host, port, listen_host):
    address = parse_address(text, name="replica-1")
    assert (address.host, address.port, select_listen_host(address.host)) == (host, port, listen_host)


@pytest.mark.parametrize(
    "text", ["", ":80", "a:0", "a:65534", "a:x", "a b", "a,b", "a/path", "http://a", "0.0.0.0:80", "fd00::1"]
)
def test_invalid_address_is_refused(text):
    with pytest.raises(ConfigurationError, match="invalid replica address"):
        parse_address(text, name="replica-1")


@pytest.mark.parametrize("server_name", ["a.example", "localhost", "127.0.0.1"])
async def test_certificate_passes_strict_mutual_tls(tmp_path, server_name):
    authority = CertificateAuthority.parse_pem(CertificateAuthority.create_root("id").serialize_pem())
    pem = authority.issue_certificate(parse_address("a.example", name="副本" * 32))
    (tmp_path / "replica.pem").write_bytes(pem)
    contexts = [ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)]
    for context in contexts:
        context.load_verify_locations(cadata=authority.serialize_certificate().decode())
        context.load_cert_chain(tmp_path / "replica.pem")
        context.verify_mode = ssl.CERT_REQUIRED
        context.verify_flags |= ssl.VERIFY_X509_STRICT

    def send_greeting(_, writer):
        writer.write(b"hello")
        writer.close()

    async with await asyncio.start_server(send_greeting, "127.0.0.1", 0, ssl=contexts[0]) as server:
        address = server.sockets[0].getsockname()
        reader, writer = await asyncio.open_connection(*address, ssl=contexts[1], server_hostname=server_name)
        assert await reader.read() == b"hello"
        writer.close()
        await writer.wait_closed()
    for certificate in (authority.certificate, x509.load_pem_x509_certificate(pem)):
        assert certificate.not_valid_before_utc < datetime.now(UTC) - timedelta(days=30)


def test_rotation_refuses_the_replicas_of_another_federation(tmp_path):
    for name in ("first", "second"):
        invoke_command("init", write_federation(tmp_path), "--output-directory", tmp_path / name)
    files = read_files(tmp_path)
    options = ("--admin-directory", tmp_path / "first/admin", "--output-directory", tmp_path / "second")
    with pytest.raises(ConfigurationError, match="another federation"):
        invoke_command("coordinator", "rotate-certificates", *options)
    assert read_files(tmp_path) == files


def test_init_refuses_an_encoder_that_draws_a_constant_when_it_is_imported(tmp_path):
    path = write_federation(tmp_path)
    path.write_text('model.encoder = "tests.model.encoders:RandomGlobal"\n' + path.read_text())
    with pytest.raises(ConfigurationError, match=r"other outputs in another process.*register_buffer"):
        invoke_command("init", path, "--output-directory", tmp_path / "cluster")
