"""Headless Chromium and Firefox, which are found through MTFED_CHROMIUM and MTFED_FIREFOX or on PATH."""

import asyncio
import contextlib
import itertools
import json
import os
import shutil
import tempfile
from pathlib import Path

import aiohttp
from playwright.async_api import Error, async_playwright

from tests.site.federation import wait_until

FIREFOX_PREFERENCES = 'user_pref("network.dns.disabled", true);'
"""Firefox then contacts none of its vendor's services."""


def find_browser(name):
    executable = os.environ.get(f"MTFED_{name.upper()}") or shutil.which(name)
    assert executable, f"install {name}, set MTFED_{name.upper()}, or run pytest with -m 'not browser'"
    return executable


@contextlib.asynccontextmanager
async def open_in_chromium(url, **options):
    """Yield the page. Fail on a script error, a policy violation or a request to another origin."""
    errors = []
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(
            executable_path=find_browser("chromium"), args=["--disable-quic"]
        )
        page = await browser.new_page(ignore_https_errors=True, **options)
        page.on("pageerror", errors.append)
        page.on("console", lambda item: "Failed to load resource" in item.text or errors.append(item.text))
        page.on("request", lambda request: request.url.startswith(url) or errors.append(request.url))
        await page.goto(url)
        yield page
        await browser.close()
    assert not errors, errors


class FirefoxPage:
    """Four methods of Playwright's `Page`, over WebDriver BiDi. Playwright needs a patched Firefox."""

    def __init__(self, socket):
        self._socket = socket
        self._command_ids = itertools.count()
        self._context = None

    async def start_session(self):
        await self._send_command("session.new", capabilities={"alwaysMatch": {"acceptInsecureCerts": True}})
        self._context = (await self._send_command("browsingContext.create", type="tab"))["context"]

    async def goto(self, url):
        await self._send_command("browsingContext.navigate", context=self._context, url=url, wait="complete")

    async def evaluate(self, expression):
        response = await self._send_command(
            "script.evaluate",
            expression=f"JSON.stringify({expression})",
            target={"context": self._context},
            awaitPromise=False,
        )
        assert response["type"] == "success", response
        return json.loads(response["result"].get("value", "null"))

    async def click(self, selector):
        box = await self.evaluate(f"document.querySelector({json.dumps(selector)}).getBoundingClientRect()")
        move = {
            "type": "pointerMove",
            "x": int(box["x"] + box["width"] / 2),
            "y": int(box["y"] + box["height"] / 2),
        }
        await self._perform_actions(
            "pointer", [move, *({"type": kind, "button": 0} for kind in ("pointerDown", "pointerUp"))]
        )

    async def fill(self, selector, text):
        await self.click(selector)
        await self._perform_actions(
            "key", [{"type": kind, "value": key} for key in text for kind in ("keyDown", "keyUp")]
        )

    async def _perform_actions(self, kind, actions):
        source = {"type": kind, "id": kind, "actions": actions}
        await self._send_command("input.performActions", context=self._context, actions=[source])

    async def _send_command(self, method, **parameters):
        await self._socket.send_json({"id": next(self._command_ids), "method": method, "params": parameters})
        response = await self._socket.receive_json()
        if response["type"] != "success":
            raise Error(f"{method} failed: {response}")
        return response["result"]


@contextlib.asynccontextmanager
async def open_in_firefox(url):
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as profile_directory:
        Path(profile_directory, "user.js").write_text(FIREFOX_PREFERENCES)
        process = await asyncio.create_subprocess_exec(
            find_browser("firefox"),
            "--headless",
            "--no-remote",
            "--profile",
            profile_directory,
            "--remote-debugging-port=0",
        )
        try:
            address_path = Path(profile_directory, "WebDriverBiDiServer.json")
            address = json.loads(await wait_until(lambda: address_path.exists() and address_path.read_text()))
            async with (
                aiohttp.ClientSession() as session,
                session.ws_connect(f"ws://{address['ws_host']}:{address['ws_port']}/session") as socket,
            ):
                page = FirefoxPage(socket)
                await page.start_session()
                await page.goto(url)
                yield page
        finally:
            process.terminate()
            await process.wait()


async def wait_for_text(page, selector, expected_text):
    """Return the element's text once it is visible and contains `expected_text`, in either browser."""

    async def find_text():
        with contextlib.suppress(Error):  # The page may be reloading.
            element = f"document.querySelector({json.dumps(selector)})"
            text = await page.evaluate(f"{element}?.checkVisibility() && {element}.innerText")
            return text and expected_text in text and text

    return await wait_until(find_text)


async def sign_in(page, token):
    await wait_for_text(page, "#sign-in", "Your token")
    await page.fill("#token", token)
    await page.click("#sign-in button")
