"""Proxy URLs and NO_PROXY. These tests open no connection."""

import base64
import os

import pytest

from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.proxy import parse_proxy, select_proxy


@pytest.fixture(autouse=True)
def set_proxy_environment(monkeypatch):
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("HTTPS_PROXY", "proxy.test:3128")


@pytest.mark.parametrize(
    ("url", "address", "credentials"),
    [
        ("HTTP://proxy.test/ ", "proxy.test:80", b""),
        ("it@[::1]:3128", "[::1]:3128", b"it:"),
        ("http://it:p@ss:word@proxy.test:1", "proxy.test:1", b"it:p@ss:word"),
        ("http://CLINIC\\it:a%23%2F[b]@proxy.test:1", "proxy.test:1", b"CLINIC\\it:a#/[b]"),
        ("http://it:ä%E5%AF%86@proxy.test:1", "proxy.test:1", "it:ä密".encode()),
        ("http://it:%E4@proxy.test:1", "proxy.test:1", "it:ä".encode("latin-1")),
        ("http://it:\udcc3\udca4@proxy.test:1", "proxy.test:1", "it:ä".encode()),
    ],
)
def test_a_proxy_url_gives_its_address_and_credentials(url, address, credentials):
    proxy = parse_proxy(url)
    assert repr(proxy) == f"Proxy(address={address!r})"
    assert (
        base64.b64decode(proxy.headers.get("Proxy-Authorization", "").removeprefix("Basic ")) == credentials
    )


@pytest.mark.parametrize(
    "url",
    [
        "http://it:a@secret#b@proxy.test:3128",
        "http://it:a@secret/b@proxy.test:3128",
        "it:a@secret?b@proxy.test:3128",
        "http://it:1234#secret@proxy.test:3128",
        "http://it:secret",
        "http://it:secret@proxy.test:99999",
        "http://it:secret@proxy.test:0",
        "http://it:secret@proxy..test:3128",
        "http://it:secret@[:::]:3128",
        "https://it:secret@proxy.test:3128",
    ],
)
def test_a_malformed_proxy_url_is_refused_without_being_printed(url):
    with pytest.raises(ConfigurationError, match="percent-encoded") as raised:
        parse_proxy(url)
    assert "secret" not in str(raised.value) and raised.value.__context__ is None


@pytest.mark.parametrize(
    ("no_proxy", "direct_host", "proxied_host"),
    [
        ("localhost, 10.0.0.0/8", "10.2.3.4", "192.0.2.1"),
        ("10.1.2.3/16", "10.1.9.9", "[2001:db8::1]"),
        ("2001:db8::/48", "[2001:db8::1]", "[2001:db8:1::1]"),
        ("::1", "[::1]", "localhost"),
        ("*.Alliance.test", "a.b.alliance.test", "otheralliance.test"),
        ("*.alliance.test:8443", "a.alliance.test", "a.alliance.test.other.test"),
        ("192.168.*", "192.168.0.7", "192.0.2.1"),
        (".alliance.test", "a.alliance.test", "otheralliance.test"),
    ],
)
def test_no_proxy_is_honored(monkeypatch, no_proxy, direct_host, proxied_host):
    monkeypatch.setenv("NO_PROXY", no_proxy)
    assert select_proxy(f"https://{direct_host}:8443", None) is None
    assert select_proxy(f"https://{proxied_host}:8443", None).address == "proxy.test:3128"


def test_the_configured_proxy_overrides_the_environment(monkeypatch):
    assert select_proxy("https://replica.test", "") is None
    monkeypatch.setenv("NO_PROXY", "*")
    assert select_proxy("https://replica.test", "other.test:1").address == "other.test:1"


def test_an_address_range_that_cannot_match_a_host_name_is_listed(monkeypatch):
    monkeypatch.setenv("NO_PROXY", "localhost,10.0.0.0/8")
    assert select_proxy("https://replica.test:8443", None).ignored_networks == ("10.0.0.0/8",)
    assert select_proxy("https://192.0.2.1:8443", None).ignored_networks == ()
