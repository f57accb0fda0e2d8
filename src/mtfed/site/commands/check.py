"""`mtfed site check`: tests everything that a site depends on, and names the fix for each failure."""

import asyncio
import shutil
import time
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

from msgspec.structs import replace

from mtfed.protocol import site_api
from mtfed.protocol.definition import Definition
from mtfed.protocol.endpoint import PROTOCOL_VERSION
from mtfed.protocol.errors import ErrorCode, MtfedError, RequestError
from mtfed.protocol.site_api import MAXIMUM_PIECE_SIZE, FederationResponse, ProbeRequest
from mtfed.site.client import SiteClient, connect_site
from mtfed.site.commands.check_result import CheckResult
from mtfed.site.commands.data_check import check_data
from mtfed.site.commands.status import SUSPENSION_MESSAGE
from mtfed.site.egress import Egress
from mtfed.site.state import SiteState, check_epoch, verify_definition
from mtfed.site.versions.anchors import MAXIMUM_ANCHOR_COUNT
from mtfed.site.versions.store import read_installed_version

_MAXIMUM_SKEW_SECONDS = 60
_RECOMMENDED_KILOBITS_PER_SECOND = 250
_REQUEST_TIMEOUT_SECONDS = 30.0
_IDENTITY_FIXES = {
    ErrorCode.UNAUTHORIZED: "run `mtfed site enroll`, with a new invitation if the last one is used up",
    ErrorCode.REVOKED: "ask the administrator for a new invitation, and run `mtfed site enroll` with it",
    ErrorCode.PROTOCOL_MISMATCH: "install the mtfed release that the coordinator runs",
}


async def check_site(state_directory: Path) -> AsyncIterator[CheckResult]:
    """Yield each result as it is known. A check whose precondition failed is left out."""
    state = SiteState(state_directory)
    async with connect_site(state) as client:
        by_replica = await asyncio.gather(
            *(asyncio.to_thread(list, _check_connection(client.egress, url)) for url in sorted(client.urls))
        )
        client.urls = [
            url
            for url, results in zip(sorted(client.urls), by_replica, strict=True)
            if results[-1].status == "ok"
        ]
        for results in by_replica:
            for result in results:
                is_tolerable = result.status == "failed" and client.urls
                yield replace(result, status="warning") if is_tolerable else result
        if not client.urls:
            return
        client.url = client.urls[0]
        try:
            federation = await client.get_federation()
        except MtfedError as error:
            code = error.code if isinstance(error, RequestError) else ErrorCode.UNAVAILABLE
            fix = _IDENTITY_FIXES.get(code, "ask the administrator to look at `mtfed status`")
            yield CheckResult(
                "versions" if code == ErrorCode.PROTOCOL_MISMATCH else "identity", "failed", str(error), fix
            )
            return
        yield CheckResult(
            "identity",
            "ok",
            f"site {client.egress.identity.site_id} of federation {federation.definition.name}",
        )
        if federation.is_suspended:
            yield CheckResult("identity", "failed", SUSPENSION_MESSAGE, "ask the administrator for one")
        yield _check_clock(federation)
        versions = await _check_versions(state, client, federation)
        yield versions
        yield await _check_link(client)
    if versions.status == "ok":
        yield _check_disk(state, federation.get_latest_definition())
        for result in await asyncio.to_thread(list, check_data(state, federation)):
            yield result
        for result in await asyncio.to_thread(list, _check_device(state)):
            yield result


def _check_connection(egress: Egress, url: str) -> Iterator[CheckResult]:
    try:
        proxy = egress.get_proxy(url)
    except MtfedError as error:
        yield CheckResult("proxy", "failed", f"{url}: the proxy's URL is malformed", str(error))
        return
    try:
        yield CheckResult("dns", "ok", f"{url}: {egress.resolve_first_hop(url)}")
    except MtfedError as error:
        fix = "correct the DNS server or /etc/hosts; behind a proxy, set HTTPS_PROXY or proxy under [network]"
        yield CheckResult("dns", "failed", f"{url}: {error}", fix + " in site.toml")
        return
    route = f"through the proxy {proxy.address}" if proxy else "without a proxy"
    if proxy and proxy.ignored_networks:
        route += f" ({', '.join(proxy.ignored_networks)} in NO_PROXY does not apply to host names)"
    address = url.removeprefix("https://")
    try:
        certificate, distrust_reason = egress.inspect_certificate(url)
    except MtfedError as error:
        fix = (
            f"have the proxy allow CONNECT to {address}, and check its address and credentials"
            if proxy
            else f"allow outbound TCP to {address}, or set HTTPS_PROXY or proxy under "
            "[network] in site.toml; otherwise ask the administrator whether the replica is running"
        )
        yield CheckResult("proxy" if proxy else "connection", "failed", f"{error}, {route}", fix)
        return
    yield CheckResult("proxy" if proxy else "connection", "ok", f"{url}: connected {route}")
    start, end = certificate.not_valid_before_utc, certificate.not_valid_after_utc
    subject = (
        f"{url}: the certificate is issued by {certificate.issuer.rfc4514_string()} and valid from "
        f"{start:%Y-%m-%d} to {end:%Y-%m-%d}"
    )
    if distrust_reason is None:
        yield CheckResult("tls", "ok", subject)
        return
    if not start.timestamp() <= time.time() <= end.timestamp():
        fix = "correct this machine's date; if it is right, the certificate's owner must renew it"
    elif "mismatch" in distrust_reason:
        fix = "use the replica's host name as it is in the invitation"
    else:
        fix = (
            "if that issuer is your TLS-inspecting proxy, set ca_certificate under [network] in site.toml to "
            "its PEM file, or enroll with --ca-certificate"
        )
    yield CheckResult("tls", "failed", f"{subject}, and is not trusted: {distrust_reason}", fix)


def _check_clock(federation: FederationResponse) -> CheckResult:
    skew_seconds = time.time() - federation.unix_time
    detail = f"{abs(skew_seconds):.0f} s {'ahead of' if skew_seconds > 0 else 'behind'} the coordinator"
    if abs(skew_seconds) <= _MAXIMUM_SKEW_SECONDS:
        return CheckResult("clock", "ok", detail)
    return CheckResult(
        "clock", "warning", detail, "enable NTP; rounds work regardless, but log times are off"
    )


async def _check_versions(
    state: SiteState, client: SiteClient, federation: FederationResponse
) -> CheckResult:
    try:
        verify_definition(client.egress.identity, federation.definition)
        check_epoch(state.read_epoch(), federation.epoch)
        latest = await client.get_latest(state.read_definition())
    except MtfedError as error:
        return CheckResult(
            "versions", "failed", str(error), "do as the message says, or ask the administrator"
        )
    installed = read_installed_version(state, federation.epoch)
    return CheckResult(
        "versions",
        "ok",
        f"protocol {PROTOCOL_VERSION}, epoch {federation.epoch}, latest model version {latest.version}, "
        f"installed {installed.record.version if installed else 'none'}",
    )


async def _check_link(client: SiteClient) -> CheckResult:
    try:
        uplink = await _measure_kilobits_per_second(client, is_uplink=True)
        downlink = await _measure_kilobits_per_second(client, is_uplink=False)
    except MtfedError as error:
        return CheckResult(
            "link", "failed", str(error), "have the proxy allow bodies of 1 MiB in both directions"
        )
    detail = f"{uplink / 1000:.2f} Mbit/s up, {downlink / 1000:.2f} Mbit/s down"
    cap = client.egress.network.maximum_kilobits_per_second
    if cap is not None:
        detail += f", capped at {cap / 1000:.2f} Mbit/s"
    if min(uplink, downlink, cap or uplink) >= _RECOMMENDED_KILOBITS_PER_SECOND:
        return CheckResult("link", "ok", detail)
    return CheckResult("link", "warning", detail, "provide 1 Mbit/s each way, or the site may miss deadlines")


async def _measure_kilobits_per_second(client: SiteClient, *, is_uplink: bool) -> float:
    """Time growing transfers until one takes a second or has the size of the largest piece."""
    for size in (MAXIMUM_PIECE_SIZE // 16, MAXIMUM_PIECE_SIZE // 4, MAXIMUM_PIECE_SIZE):
        request = ProbeRequest(
            padding=bytes(size if is_uplink else 0), response_size=0 if is_uplink else size
        )
        start_time = time.monotonic()
        await client.egress.call_endpoint(
            client.url, site_api.PROBE, request, timeout_seconds=_REQUEST_TIMEOUT_SECONDS
        )
        seconds = time.monotonic() - start_time
        if seconds >= 1:
            break
    return size / 125 / seconds


def _check_device(state: SiteState) -> Iterator[CheckResult]:
    from mtfed.model.encoders.device import get_cpu_fallback_reason  # Imports PyTorch.

    if state.read_configuration().resources.device == "auto" and (reason := get_cpu_fallback_reason()):
        fix = 'install a PyTorch build that supports the GPU, or set device = "cpu" in site.toml'
        yield CheckResult("device", "warning", f"the site trains on the CPU, because {reason}", fix)


def _check_disk(state: SiteState, definition: Definition) -> CheckResult:
    # The current model, its successor, a download and the anchors, and then the egress log.
    model_size = (3 + MAXIMUM_ANCHOR_COUNT) * 4 * definition.layout.parameter_count
    needed_size = model_size + state.read_configuration().network.egress_log_megabytes * 1024**2
    free_size = shutil.disk_usage(state.directory).free
    detail = f"{free_size / 1e9:.1f} GB free; the site can grow by up to {needed_size / 1e9:.1f} GB"
    if free_size >= needed_size:
        return CheckResult("disk", "ok", detail)
    fix = f"free space under {state.directory}, or lower egress_log_megabytes in site.toml"
    return CheckResult("disk", "warning" if free_size >= model_size else "failed", detail, fix)
