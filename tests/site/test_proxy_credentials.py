import base64
from urllib.parse import quote

import pytest
from msgspec.structs import replace

from mtfed.site.commands.check import check_site


@pytest.mark.parametrize("password", ["ä", "密码@#"])
async def test_every_connection_sends_the_same_credentials(start_federation, password):
    federation = await start_federation()
    proxy_url = federation.proxy.url.replace("//", f"//it:{quote(password)}@")
    state = await federation.enroll_site(network=replace(federation.network, proxy=proxy_url))
    results = {result.name: result.status async for result in check_site(state.directory)}
    assert results["proxy"] == results["identity"] == "ok"
    header = b"Proxy-Authorization: Basic " + base64.b64encode(f"it:{password}".encode()) + b"\r\n"
    assert {header in request for request in federation.proxy.tunnel_requests} == {True}
    assert not any("Proxy-Authorization" in exchange.headers for exchange in federation.proxy.exchanges)
