"""The dashboard in real browsers."""

import re
import shutil

import polars as pl
import pytest
from playwright.async_api import expect

from mtfed.admin.directory import AdminDirectory
from mtfed.protocol.endpoint import RELEASE
from mtfed.protocol.settings import SiteSettings
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.cluster import run_cluster
from tests.admin.browsers import open_in_chromium, open_in_firefox, sign_in, wait_for_text
from tests.admin.commands import run_command, wait_for_status
from tests.admin.federation import UNUSUAL_SITE, get_site_directories, write_federation
from tests.admin.large_history import MARKUP, TASKS, TOKEN
from tests.coordinator.clusters import apply_settings
from tests.site.federation import wait_until, write_dataset

pytestmark = pytest.mark.browser
expect.set_options(timeout=120_000)

BROWSERS = [open_in_chromium, pytest.param(open_in_firefox, marks=pytest.mark.firefox)]

READ_SELECTION_AND_VERSION = "[getSelection().toString(), document.querySelector('#version-title').innerText]"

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
        await expect(page.locator("#activity")).to_have_text("Finished1 stale head")
        await expect(page.locator(".task.stale")).to_contain_text("It has 1 of the 2 sites of its quorum")
        (validation,) = await cluster.admin.list_validation(2, 1)
        auroc_text = f"{validation.tasks['mortality'].auroc:.3f} ±"
        await expect(page.locator(".task", has_text="mortality")).to_contain_text(f"v2 {auroc_text}")
        await expect(page.get_by_text("Best: ")).to_have_text([f"Best: v2, AUROC {auroc_text[:-2]}"])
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


async def test_the_page_and_the_listings_mark_the_metrics_of_a_label_with_a_long_tail(tmp_path):
    write_dataset(tmp_path / "data", subject_count=800)
    labels = pl.read_parquet(tmp_path / "data" / "labels" / "sepsis" / "0.parquet")
    cost = pl.when(pl.col("subject_id") % 50 == 0).then(15.0).otherwise(pl.col("boolean_value") * 2.0)
    labels = labels.select("subject_id", "prediction_time", float_value=cost.cast(pl.Float32))
    labels.write_parquet(tmp_path / "data" / "labels" / "cost" / "0.parquet", mkdir=True)
    tasks = {"cost": {"type": "regression", "quorum": 1}}
    path = write_federation(tmp_path, last_version=3, minimum_site_count=1, tasks=tasks)
    async with (
        run_cluster(path, tmp_path / "run", replica_count=1) as cluster,
        open_in_chromium(cluster.replicas["replica-1"].url) as page,
    ):
        await cluster.add_sites({"alpha": tmp_path / "data"})
        await cluster.wait_for_version(3)
        (validation,) = await cluster.admin.list_validation(2, 1)
        assert validation.tasks["cost"].r2 is None
        score = f"{validation.tasks['cost'].clipped_r2:.3f}"
        for selection in ([], [2], ["--task", "cost"]):
            output = await run_command("versions", *selection, "--admin-directory", cluster.admin_directory)
            assert re.search(rf"clipped R² {score}|{score}\*? clipped", output) and "mtfed evaluate" in output
        await sign_in(page, read_token(cluster))
        await expect(page.locator(".task .figure")).to_have_text(f"{score}clipped R² at v2")
        await expect(page.get_by_text("Best: ")).to_contain_text("clipped R²")
        await select_version(page, 2)
        await expect(page.locator("#version-heads")).to_contain_text(re.compile(rf"{score} ± \S+ clipped"))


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
        await expect(page.locator(".task", has_text="constructor").locator(".badge")).to_have_text(
            "converged"
        )
        await expect(page.locator("#affinity td")).to_have_count(len(TASKS) ** 2)

        await expect(page.locator(".task .best")).to_have_count(len(TASKS))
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
        await expect(page.locator("figcaption", has_text="sites").first).to_contain_text(
            "v52558 0.800, 1,000 sites 15 Jan 2027"
        )
        await page.keyboard.press("Enter")
        await expect(page.locator("#version-title")).to_have_text("Version 52,558")
        await expect(page.locator("#version-section")).to_be_focused()


async def test_a_link_selects_its_task_and_moves_the_view_and_the_focus(large_history_url):
    async with open_in_chromium(large_history_url) as page:
        await sign_in(page, TOKEN)
        await page.locator(".task", has_text="constructor").get_by_text("Best: v12,345").press("Enter")
        for _ in ("before a reload", "after it"):
            await expect(page.locator("#version-title")).to_have_text("Version 12,345")
            await expect(page.locator("#version-summary")).to_contain_text("15 Jan 2027")
            await expect(page.locator("[aria-pressed=true]")).to_have_text("constructor")
            await expect(page.locator("#version-title")).to_be_in_viewport()
            await expect(page.locator("#version-section")).to_be_focused()
            await page.reload()

        await page.get_by_role("link", name="Affinity").press("Enter")
        await expect(page.locator("#affinity-section")).to_be_focused()
        await page.goto(f"{large_history_url}dashboard/#sites-section")
        await expect(page.locator("#site-filter")).to_be_in_viewport()
        await page.keyboard.press("Tab")
        await expect(page.locator("#site-filter")).to_be_focused()
        await page.locator("#sites").get_by_text("Show all").press("Enter")
        await expect(page.locator("#sites").get_by_text("Show the first")).to_be_focused()


@pytest.mark.parametrize("open_page", BROWSERS)
async def test_selected_text_stays_selected_while_versions_are_committed(
    tmp_path, sites_directory, open_page
):
    async with (
        run_cluster(write_federation(tmp_path), tmp_path / "run", replica_count=1) as cluster,
        open_page(cluster.replicas["replica-1"].url) as page,
    ):
        await sign_in(page, read_token(cluster))
        await cluster.add_sites(get_site_directories(sites_directory))
        await wait_for_text(page, "#tasks", "Best: ")
        for selector in ("#name", "#replicas td:nth-child(3)", ".task h3", "#sites tbody tr:last-child th"):
            await page.evaluate(f"getSelection().selectAllChildren(document.querySelector('{selector}'))")
            text, title = await page.evaluate(READ_SELECTION_AND_VERSION)

            async def is_redrawn(title=title):
                return (await page.evaluate(READ_SELECTION_AND_VERSION))[1] != title

            await wait_until(is_redrawn)
            assert text and (await page.evaluate(READ_SELECTION_AND_VERSION))[0] == text


async def test_the_page_and_status_name_the_sites_that_a_head_or_a_round_lacks(tmp_path):
    tasks = {"mortality": {"type": "binary", "quorum": 1}, "sepsis": {"type": "binary", "quorum": 4}}
    path = write_federation(tmp_path, tasks=tasks, last_version=1, encoder_quorum=1)
    site_ids = ("alpha", "beta", "gamma", "delta")
    for site_id in site_ids:
        write_dataset(tmp_path / site_id)
    async with (
        run_cluster(path, tmp_path / "run", replica_count=1) as cluster,
        open_in_chromium(cluster.replicas["replica-1"].url) as page,
    ):
        await sign_in(page, read_token(cluster))
        await cluster.add_sites({site_id: tmp_path / site_id for site_id in site_ids})
        await cluster.wait_for_version(1)
        await cluster.sites["alpha"].kill()
        await cluster.admin.revoke_site("alpha")
        await cluster.sites["beta"].kill()
        shutil.rmtree(cluster.sites["beta"].state.read_configuration().data_directory / "labels" / "sepsis")
        await cluster.sites["beta"].start()
        await wait_for_status(cluster.admin_directory, lambda status: status.tasks["sepsis"].site_count == 2)
        await apply_settings(cluster, last_version=2, sites={"gamma": SiteSettings(tasks=("mortality",))})

        card = page.locator(".task.stale")
        await expect(card).to_contain_text(re.compile(r"Unchanged since v1, \d+ \w+ 20\d\d"))
        expected_items = [
            "beta: withdrawn, since ",
            "alpha: revoked, since ",
            "gamma: restricted in federation",
        ]
        await expect(card.locator("li")).to_contain_text(expected_items)
        await expect(card.locator("footer")).to_contain_text("1 site")
        await expect(page.locator("#sites tr", has_text="gamma").locator("td").last).to_have_text("mortality")
        output = await run_command("status", "--admin-directory", cluster.admin_directory)
        assert re.search(r"sepsis +binary +1 .* stale", output) and re.search(
            r"gamma .* mortality *\n", output
        )
        assert re.search(r"version 1 \(20.*beta \(withdrawn since 20.*alpha \(revoked since 20", output)
        assert "set its `quorum` to 1" in output

        tasks["sepsis"]["quorum"] = 1
        write_federation(tmp_path, tasks=tasks, last_version=3, encoder_quorum=1)
        with cluster.breakpoints.arm_breakpoint(
            Failpoint.SITE_TRAINED, lambda arrival: arrival.name == "delta"
        ):
            await run_command("admin", "apply", path, "--admin-directory", cluster.admin_directory)
            await expect(page.locator("#round")).to_contain_text("Waiting for delta (training).")


@pytest.mark.parametrize("color_scheme", ["light", "dark"])
async def test_the_page_is_readable_on_a_phone(large_history_url, color_scheme):
    options = {"viewport": {"width": 390, "height": 800}, "has_touch": True, "color_scheme": color_scheme}
    async with open_in_chromium(large_history_url, **options) as page:
        await sign_in(page, TOKEN)
        await page.locator("#rounds .column").first.tap()
        await expect(page.locator("#rounds figcaption")).to_contain_text("v52502")
        assert await page.evaluate("document.documentElement.scrollWidth") <= 390
        for table in ("#replicas", "#affinity", "#sites", "#version-heads", "#version-updates"):
            row_name = page.locator(f"{table} [scope=row]").first
            await row_name.scroll_into_view_if_needed()
            await page.locator(table).evaluate("(table) => table.scrollTo(table.scrollWidth, 0)")
            await expect(row_name).to_be_in_viewport(ratio=0.95)
        assert await page.evaluate(MEASURE_SMALLEST_FONT) >= 11
        for tone in ("accent", "good", "warning", "critical", "neutral"):
            assert await page.evaluate(MEASURE_BADGE_CONTRAST, tone) >= 4.5


async def test_the_page_tells_validation_from_training_and_marks_an_outage_that_lasts(tmp_path):
    tasks = {"mortality": {"type": "binary", "quorum": 1}, "sepsis": {"type": "binary"}}
    path = write_federation(tmp_path, tasks=tasks, last_version=35, encoder_quorum=1)
    write_dataset(tmp_path / "data")
    async with (
        run_cluster(path, tmp_path / "run", replica_count=1) as cluster,
        open_in_chromium(cluster.replicas["replica-1"].url) as page,
    ):
        await sign_in(page, read_token(cluster))
        await cluster.add_sites(dict.fromkeys(("alpha", "beta"), tmp_path / "data"))
        await expect(page.locator("#version-title")).to_have_text("Version 35")
        await page.get_by_role("button", name="sepsis").click()
        trained_version = (await cluster.admin.get_manifest(35)).heads["sepsis"].changed_version
        await expect(page.locator("#version-updates-title")).to_have_text(
            "2 sites only validated the head of sepsis in this round. "
            f"It was last trained in v{trained_version}."
        )
        await expect(page.locator("#sites tr", has_text="beta")).to_contain_text(RELEASE.partition(".dev")[0])

        await cluster.sites["beta"].kill()
        card = page.locator(".task.blocked")
        await expect(card).to_contain_text("beta: absent")
        await apply_settings(cluster, last_version=40)
        await expect(card.locator(".stale-range")).to_have_count(5)
        await expect(card.locator("svg")).to_contain_text("v40")

        await apply_settings(cluster, last_version=None, pace="fixed", round_seconds=3600)
        await expect(page.locator("#activity .badge").first).to_have_text("1 of 2 heads converged")
        await expect(page.locator("#activity .good")).to_have_count(0)
        output = await run_command("status", "--admin-directory", cluster.admin_directory)
        assert "1 of 2 heads converged" in output and "Converged" not in output


async def test_the_page_says_that_a_challenger_does_not_predict_and_that_a_site_is_not_forgotten_yet(
    tmp_path,
):
    write_dataset(tmp_path / "data", tasks=["mortality"])
    path = write_federation(
        tmp_path, last_version=2, minimum_site_count=3, tasks={"mortality": {"type": "binary"}}
    )
    async with (
        run_cluster(path, tmp_path / "run", replica_count=1) as cluster,
        open_in_chromium(cluster.replicas["replica-1"].url) as page,
    ):
        await cluster.add_sites(dict.fromkeys(("alpha", "beta", "gamma"), tmp_path / "data"))
        await cluster.wait_for_version(2)
        await run_command(
            "admin", "revoke", "gamma", "--forget", "--admin-directory", cluster.admin_directory
        )
        await apply_settings(cluster, last_version=4, minimum_site_count=2)
        await cluster.wait_for_version(4)
        await sign_in(page, read_token(cluster))
        for text in (
            "Predictions unchanged: a challenger trains",
            "A revoked site is not forgotten yet",
            "1 stale head",
        ):
            await expect(page.locator("#activity")).to_contain_text(text)
        await expect(page.locator("#version-summary")).to_contain_text("still have the influence of a site")
        await expect(page.locator("#version-updates-title")).to_contain_text("2 updates to the challenger")
