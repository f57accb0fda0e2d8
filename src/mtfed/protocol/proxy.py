"""Selecting the HTTP proxy for a URL. No message or `repr` here contains the proxy's credentials."""

import base64
import contextlib
import fnmatch
import ipaddress
import re
import urllib.request
from dataclasses import dataclass, field, replace
from urllib.parse import unquote_to_bytes, urlsplit

import aiohttp
from multidict import CIMultiDict

from mtfed.protocol.errors import ConfigurationError

# `urlsplit` would end the authority at a password's "/", "?" or "#", and return a part of it as the host.
_PROXY_URL = re.compile(
    r"(?:http://)?(?:(?P<credentials>[^/?#]*)@)?"
    r"(?P<host>(?:[\w-]{1,63}\.)*[\w-]{1,63}\.?|\[[0-9a-f:.]+\])(?::(?P<port>[0-9]{1,5}))?/?",
    re.IGNORECASE,
)


@dataclass(frozen=True)
class Proxy:
    address: str
    """The proxy's "host:port"."""
    headers: dict[str, str] = field(repr=False)
    """The headers of a CONNECT request."""
    ignored_networks: tuple[str, ...] = field(default=(), repr=False)
    """The address ranges of NO_PROXY that could not match, because the URL has a host name."""

    @property
    def url(self) -> str:
        return f"http://{self.address}"

    async def add_credentials(
        self, request: aiohttp.ClientRequest, handler: aiohttp.ClientHandlerType
    ) -> aiohttp.ClientResponse:
        """Act as a client middleware, because aiohttp encodes the credentials of a URL as Latin-1."""
        request.proxy_headers = CIMultiDict(self.headers)
        return await handler(request)


def select_proxy(url: str, configured_url: str | None) -> Proxy | None:
    """Return the proxy for `url`. A `configured_url` of None follows the environment, and "" is no proxy."""
    # aiohttp's `trust_env` is not used, because it would also send credentials from ~/.netrc.
    if configured_url is not None:
        return parse_proxy(configured_url) if configured_url else None
    environment_url = urllib.request.getproxies().get("https")
    if not environment_url or _matches_no_proxy(url):
        return None
    proxy = parse_proxy(environment_url)
    if _parse_network(urlsplit(url).hostname or ""):
        return proxy
    return replace(proxy, ignored_networks=tuple(entry for entry in _read_no_proxy() if "/" in entry))


def parse_proxy(proxy_url: str) -> Proxy:
    """Parse a proxy's URL. In its credentials, characters are UTF-8 and percent escapes are bytes."""
    if match := _PROXY_URL.fullmatch(proxy_url.strip()):
        proxy = Proxy(f"{match['host']}:{match['port'] or 80}", _create_headers(match["credentials"]))
        with contextlib.suppress(ValueError):  # The port or the IPv6 address is invalid.
            if urlsplit(proxy.url).port:
                return proxy
    raise ConfigurationError(
        "the proxy in site.toml or HTTPS_PROXY must have the form http://[user:password@]host:port, "
        "with special characters percent-encoded (@ is %40, # is %23, / is %2F and ? is %3F)"
    )


def _create_headers(credentials: str | None) -> dict[str, str]:
    if not credentials:
        return {}
    user, _, password = credentials.partition(":")
    # The environment yields surrogates for bytes that the locale cannot decode.
    encoded = unquote_to_bytes(f"{user}:{password}".encode(errors="surrogateescape"))
    return {"Proxy-Authorization": f"Basic {base64.b64encode(encoded).decode()}"}


def _matches_no_proxy(url: str) -> bool:
    """Add wildcards and address ranges to the host names and domains that urllib understands."""
    parts = urlsplit(url)
    host = parts.hostname or ""
    address = _parse_network(host)
    for entry in _read_no_proxy():
        network = _parse_network(entry)
        if address and network and address.network_address in network:
            return True
        if "*" in entry and fnmatch.filter([host, parts.netloc.lower()], entry):
            return True
    return bool(urllib.request.proxy_bypass(parts.netloc))


def _read_no_proxy() -> list[str]:
    return [entry.strip().lower() for entry in urllib.request.getproxies().get("no", "").split(",")]


def _parse_network(text: str) -> ipaddress.IPv4Network | ipaddress.IPv6Network | None:
    try:
        return ipaddress.ip_network(text, strict=False)
    except ValueError:
        return None
