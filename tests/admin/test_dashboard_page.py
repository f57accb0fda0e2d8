"""The dashboard in real browsers."""

import re

import pytest
from playwright.async_api import expect

from mtfed.admin.directory import AdminDirectory
from mtfed.simulation.cluster import run_cluster
from tests.admin.browsers import open_in_chromium, open_in_firefox, sign_in, wait_for_text
from tests.admin.commands import run_command
from tests.admin.federation import UNUSUAL_SITE, get_site_directories, write_federation
from tests.admin.large_history import MARKUP, TASKS, TOKEN

pytestmark = pytest.mark.browser
expect.set_options(timeout=120_000)

BROWSERS = [open_in_chromium, pytest.param(open_in_firefox, marks=pytest.mark.firefox)]

MEASURE_SMALLEST_FONT = """() => Math.min(...[...document.querySelectorAll("body *")]
    .filter((element) => element.checkVisibility() && element.textContent.trim())
    .map((element) => parseFloat(getComputedStyle(element).fontSize) * (element.getScreenCTM?.().a ?? 1)))"""

MEASURE_BADGE_CONTRAST = """(tone) => {
    const badge = document.querySelector("header").appendChild(document.createElement("span"));
    badge.className = `badge ${tone}`;
    const canvas = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
    const luminances = ["color", "backgroundColor"].map((property) => {
        canvas.fillStyle = getComputedStyle(badge)[property];
        canvas.fillRect(0, 0, 1, 1);
        const [red, green, blue] = [...canvas.getImageData(0, 0, 1, 1).data]
            .map((value) => ((value / 255 + 0.055) / 1.055) ** 2.4);
        return 0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05;
    });
    return Math.max(...luminances) / Math.min(...luminances);
}"""


def read_token(cluster):
    return AdminDirectory(cluster.admin_directory).read_token()


async def select_version(page, version):
    await page.fill("#version-input", str(version))
    await page.press("#version-input", "Enter")


@pytest.mark.parametrize("open_page", BROWSERS)
async def test_signing_in_and_out(tmp_path, open_page):
    async with run_cluster(write_federation(tmp_path), tmp_path / "run", replica_count=1) as cluster:
        url = cluster.replicas["replica-1"].url
        async with open_page(url) as page:
            for wrong_token in ("incorrect", "密码"):
                await sign_in(page, wrong_token)
                await wait_for_text(page, "#sign-in", "That token is wrong.")
                await page.goto(url)
                assert "wrong" not in await wait_for_text(page, "#sign-in", "Sign in")
            await sign_in(page, f" {read_token(cluster)} ")
            await wait_for_text(page, "#name", "wuyan")
            await page.goto(url)
            await wait_for_text(page, "#tasks", "mortality")

            await page.click("#sign-out")
            await wait_for_text(page, "#sign-in", "You have signed out.")
            assert "mortality" not in await page.evaluate("document.body.textContent")
            assert (
                await page.evaluate("sessionStorage.length + localStorage.length + document.cookie.length")
                == 0
            )


@pytest.mark.parametrize("open_page", BROWSERS)
async def test_a_lost_replica_never_looks_live(tmp_path, open_page):
    async with run_cluster(write_federation(tmp_path), tmp_path / "run") as cluster:
        replica, *others = cluster.replicas.values()
        other_ports = [item.address.port for item in (await cluster.admin.get_status()).replicas[1:]]
        async with open_page(replica.url) as page:
            await sign_in(page, read_token(cluster))
            await wait_for_text(page, "#version-title", "Version 0")
            await page.evaluate("scrollTo(0, document.body.scrollHeight)")

            replica.pause()
            assert await wait_for_text(page, "#activity", "No connection") == "No connection"
            text = await wait_for_text(page, "#connection", "out of date")
            assert re.search(r"Last updated \d+ s ago", text) and all(
                f":{port}" in text for port in other_ports
            )
            assert await page.evaluate(
                "scrollY > 0 && document.querySelector('#connection').getBoundingClientRect().top >= 0"
            )
            replica.resume()
            await wait_for_text(page, "#activity", "Waiting for sites")

            await others[0].kill()
            await wait_for_text(page, "#activity", "1 replica not ready")
            await others[1].kill()
            await wait_for_text(page, "#connection", "cut off from the majority")
            await replica.kill()
            await wait_for_text(page, "#connection", "does not answer")


async def test_the_page_follows_training_and_shows_a_halted_federation(tmp_path, sites_directory):
    path = write_federation(tmp_path, last_version=3)
    async with (
        run_cluster(path, tmp_path / "run", replica_count=1) as cluster,
        open_in_chromium(cluster.replicas["replica-1"].url) as page,
    ):
        await sign_in(page, read_token(cluster))
        await expect(page.locator("#activity")).to_have_text("Waiting for sites")
        await expect(page.locator("#replicas")).to_contain_text("leader")
        await expect(page.locator("#version-heads .badge")).to_have_text(["untrained"] * 2)

        await cluster.add_sites(get_site_directories(sites_directory))
        await expect(page.locator("#version-title")).to_have_text("Version 3")
        await expect(page.locator("#activity")).to_have_text("Finished")
        await expect(page.locator(".task.stale")).to_contain_text("1 of the 2 required updates arrived")
        (validation,) = await cluster.admin.list_validation(2, 1)
        auroc_text = f"{validation.tasks['mortality'].auroc:.3f} ±"
        await expect(page.locator(".task", has_text="mortality")).to_contain_text(f"v2 {auroc_text}")
        await expect(page.locator("#sites")).to_contain_text(UNUSUAL_SITE)

        await page.locator("#rounds .column").first.click()
        await expect(page.locator("#version-title")).to_have_text("Version 1")
        await select_version(page, 2)
        await page.reload()
        await expect(page.locator("#version-title")).to_have_text("Version 2")
        await expect(page.locator("#version-heads")).to_contain_text(auroc_text)
        await page.get_by_role("button", name="sepsis").click()
        await expect(page.locator("#version-updates tbody tr")).to_have_text([re.compile("^alphawithheld")])
        await select_version(page, 99)
        await expect(page.locator("#version-summary")).to_have_text("there is no version 99")
        await page.go_back()
        await expect(page.locator("#version-input")).to_have_value("2")

        for site_id in ("alpha", "beta"):
            await cluster.sites[site_id].kill()
        write_federation(tmp_path, round_seconds=4)
        await run_command("admin", "apply", path, "--admin-directory", cluster.admin_directory)
        await expect(page.locator("#activity")).to_contain_text("Stalled")
        await expect(page.locator("#round")).to_contain_text("No quorum at the deadline; extended")
        await expect(page.locator("#sites tbody tr").first).to_have_text(
            re.compile(r"^alphaabsent \d+ s ago")
        )


async def test_a_large_federation_is_shown_with_names_as_text(large_history_url):
    async with open_in_chromium(large_history_url) as page:
        await sign_in(page, TOKEN)
        await expect(page.locator("#version-title")).to_have_text("Version 52,560")
        for selector in ("#name", "#alerts", "#rounds", "#tags", "#affinity", ".task.alerted .reason"):
            await expect(page.locator(selector)).to_contain_text(MARKUP)
        await expect(page.locator("#alerts")).to_contain_text("refused since version 52560: no encoder")
        await expect(page.locator("main img")).to_have_count(0)
        await expect(page.locator("#round")).to_contain_text("Next roundin 1:15")
        assert set(await page.locator(".task h3").all_inner_texts()) == set(TASKS)
        await expect(page.locator("#affinity td")).to_have_count(len(TASKS) ** 2)

        await expect(page.locator(".task .best")).to_have_count(len(TASKS))
        await page.get_by_text("Best: v12,345, AUROC 0.900").first.click()
        await expect(page.locator("#version-title")).to_have_text("Version 12,345")
        await page.select_option("#range", "100")
        await expect(page.locator(".task svg").first).to_contain_text("v52,460")
        await page.select_option("#metric", "loss")
        await expect(page.locator(".task").first).to_contain_text("No version in this range has this metric")

        rows = page.locator("#sites tbody tr")
        await expect(rows.first).to_have_text(
            re.compile(r"site-998late declined round 7: out of time.*9 kbit/s")
        )
        await page.locator("#sites").get_by_text("Show all").click()
        await expect(rows).to_have_count(1000)
        for expected_row in (rows.first, rows.last):
            await page.get_by_role("button", name="Uplink").click()
            await expect(expected_row).to_contain_text("9 kbit/s")
        await page.fill("#site-filter", "SITE-99")
        await expect(rows).to_have_count(9)


async def test_the_keyboard_reads_a_curve_and_keeps_its_focus_across_a_redraw(large_history_url):
    async with open_in_chromium(large_history_url) as page:
        await sign_in(page, TOKEN)
        await page.locator(".rounds").focus()
        await page.keyboard.press("Tab")
        assert not await page.evaluate("document.querySelector('#rounds').contains(document.activeElement)")

        curve = page.locator(".task svg").first
        await curve.focus()
        await page.locator("#range").evaluate(
            "(select) => { select.value = 100; select.dispatchEvent(new Event('change')); }"
        )
        await expect(curve).to_contain_text("v52,460")
        await page.keyboard.press("ArrowLeft")
        await expect(page.locator(".task .caption").first).to_have_text("v52558 0.800, 1,000 sites")
        await page.keyboard.press("Enter")
        await expect(page.locator("#version-title")).to_have_text("Version 52,558")


@pytest.mark.parametrize("color_scheme", ["light", "dark"])
async def test_the_page_is_readable_on_a_phone(large_history_url, color_scheme):
    options = {"viewport": {"width": 390, "height": 800}, "has_touch": True, "color_scheme": color_scheme}
    async with open_in_chromium(large_history_url, **options) as page:
        await sign_in(page, TOKEN)
        await page.locator("#rounds .column").first.tap()
        await expect(page.locator("#rounds .caption")).to_contain_text("v52502")
        assert await page.evaluate("document.documentElement.scrollWidth") <= 390
        assert await page.evaluate(MEASURE_SMALLEST_FONT) >= 11
        for tone in ("accent", "good", "warning", "critical", "neutral"):
            assert await page.evaluate(MEASURE_BADGE_CONTRAST, tone) >= 4.5
