"""The dashboard in headless Chromium, which is found through MTFED_CHROMIUM or on PATH."""

import contextlib
import os
import shutil

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from playwright.async_api import async_playwright, expect

from mtfed.admin.directory import AdminDirectory
from mtfed.coordinator.dashboard.routes import create_dashboard_routes
from mtfed.coordinator.dashboard.views import MAXIMUM_POINT_COUNT, HistoryViews, sample_versions
from mtfed.protocol.base import hash_bytes
from mtfed.simulation.cluster import run_cluster
from tests.admin.commands import run_command
from tests.admin.federation import UNUSUAL_SITE, get_site_directories, write_federation
from tests.admin.large_history import LATEST_VERSION, MARKUP, TASKS, LargeHistory

TOKEN = "token"
expect.set_options(timeout=120_000)


@contextlib.asynccontextmanager
async def open_dashboard(url, token):
    """Yield the page. Fail on a script error, a policy violation or a request to another origin."""
    executable = os.environ.get("MTFED_CHROMIUM") or shutil.which("chromium")
    assert executable, "install chromium, set MTFED_CHROMIUM, or run pytest with -m 'not browser'"
    problems = []
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=executable, args=["--disable-quic"])
        page = await browser.new_page(
            http_credentials={"username": "admin", "password": token}, ignore_https_errors=True
        )
        page.on("pageerror", problems.append)
        page.on("console", lambda item: "Failed to load resource" in item.text or problems.append(item.text))
        page.on("request", lambda request: request.url.startswith(url) or problems.append(request.url))
        await page.goto(url)
        yield page
        await expect(page.locator("main img")).to_have_count(0)
        await browser.close()
    assert problems == []


async def select_version(page, version):
    await page.fill("#version-input", str(version))
    await page.press("#version-input", "Enter")


@pytest.fixture
async def large_history_url():
    application = web.Application()
    application.add_routes(
        create_dashboard_routes(LargeHistory(), get_admin_token_hash=lambda: hash_bytes(TOKEN.encode()))
    )
    async with TestServer(application) as server:
        yield str(server.make_url("/"))


@pytest.mark.browser
async def test_dashboard_follows_a_running_replica(tmp_path, sites_directory):
    path = write_federation(tmp_path, last_version=3)
    async with run_cluster(path, tmp_path / "run", replica_count=1) as cluster:
        replica = cluster.replicas["replica-1"]
        async with open_dashboard(replica.url, AdminDirectory(cluster.admin_directory).read_token()) as page:
            await expect(page.locator("#activity")).to_have_text("Waiting for sites")
            await expect(page.locator("#version-title")).to_have_text("Version 0")
            await expect(page.locator("#replicas")).to_contain_text("leader")

            await cluster.add_sites(get_site_directories(sites_directory))
            await expect(page.locator("#version-title")).to_have_text("Version 3")
            await expect(page.locator("#activity")).to_have_text("Finished")
            await expect(page.locator(".task.stale")).to_contain_text("1 of the 2 required updates arrived")
            auroc = (await cluster.admin.get_manifest(3)).heads["mortality"].metrics["auroc"].mean
            await expect(page.locator(".task", has_text="mortality")).to_contain_text(f"{auroc:.3f}AUROC")
            await expect(page.locator("#sites")).to_contain_text(UNUSUAL_SITE)

            await page.locator("#rounds a").first.click()
            await expect(page.locator("#version-title")).to_have_text("Version 1")
            await expect(page.locator("#version-updates")).to_contain_text("mortality, sepsis (withheld)")
            await select_version(page, 99)
            await expect(page.locator("#version-summary")).to_have_text("there is no version 99")

            await cluster.sites["beta"].kill()
            write_federation(tmp_path, last_version=4)
            await run_command("admin", "apply", path, "--admin-directory", cluster.admin_directory)
            await expect(page.locator("#round")).to_contain_text("2of 3 updates")

            await replica.kill()
            await expect(page.locator("#error")).to_be_visible()
            await replica.start()
            await expect(page.locator("#error")).to_be_hidden()


@pytest.mark.browser
async def test_dashboard_shows_a_large_federation_with_names_as_text(large_history_url):
    async with open_dashboard(large_history_url, TOKEN) as page:
        await expect(page.locator("#version-title")).to_have_text("Version 52,560")
        await expect(page.locator("#name")).to_have_text(MARKUP)
        await expect(page.locator("#alerts")).to_contain_text(f"Round 52561 was refused: {MARKUP}")
        assert set(await page.locator(".task h3").all_inner_texts()) == set(TASKS)
        await expect(page.locator(".task .line")).to_have_count(len(TASKS))
        await expect(page.locator("#affinity rect")).to_have_count(len(TASKS) ** 2)
        await expect(page.locator("#site-map .swatch")).to_have_count(1000)
        await page.click("#sites button")
        await expect(page.locator("#sites tbody tr")).to_have_count(1000)
        await page.fill("#site-filter", "SITE-99")
        await expect(page.locator("#sites tbody tr")).to_have_count(9)
        await page.select_option("#range", "100")
        await expect(page.locator(".task svg").first).to_contain_text("v52,460")
        await page.select_option("#metric", "auprc")
        await expect(page.locator(".task").first).to_contain_text("No site has reported this metric")
        await select_version(page, 12_345)
        await expect(page.locator("#version-title")).to_have_text("Version 12,345")


@pytest.mark.parametrize(
    "path", ["", "main.js", "api/status", "api/versions/1", "api/rounds/9", "api/curves/9/9"]
)
async def test_every_route_needs_the_token(large_history_url, path):
    url = f"{large_history_url}dashboard/{path}"
    async with aiohttp.ClientSession() as session:
        for authorization in ("", "Bearer", "Bearer other", "Basic dG9rZW46", "Basic ü", f"Digest {TOKEN}"):
            async with session.get(url, headers={"Authorization": authorization}) as response:
                assert response.status == 401
        async with session.get(url, headers={"Authorization": f"Bearer {TOKEN}"}) as response:
            assert response.status == 200
            assert response.headers["Content-Security-Policy"].startswith("default-src 'none'")


async def test_curves_read_a_bounded_number_of_manifests():
    source = LargeHistory()
    views = HistoryViews(source)
    await views.list_curve_points(LATEST_VERSION - 1, LATEST_VERSION)
    first_read_count = source.manifest_read_count
    assert first_read_count <= MAXIMUM_POINT_COUNT + 2
    await views.list_curve_points(LATEST_VERSION, LATEST_VERSION)
    assert source.manifest_read_count == first_read_count + 1


@pytest.mark.parametrize("last_version", [1, 2, 128, 129, 130, 257, 1000, LATEST_VERSION])
@pytest.mark.parametrize("version_count", [1, 100, 1000, 10**12])
def test_sampled_versions_span_the_range(last_version, version_count):
    versions = sample_versions(last_version, version_count)
    total_count = min(last_version, version_count)
    assert (versions[0], versions[-1]) == (last_version - total_count + 1, last_version)
    assert min(total_count, MAXIMUM_POINT_COUNT // 2) <= len(versions) <= MAXIMUM_POINT_COUNT + 2
