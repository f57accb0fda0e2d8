"""A small federation whose `sepsis` head is always stale, because only one site labels it."""

import tomli_w

from mtfed.protocol.manifest import SNAPSHOT_INTERVAL
from tests.site.federation import CODES, write_dataset

BACKUP_VERSION = SNAPSHOT_INTERVAL + 2
UNUSUAL_SITE = "[bold]协和 <img src=x>"
SITE_TASKS = {
    "alpha": ("mortality", "sepsis"),
    "beta": ("mortality", "delirium"),
    UNUSUAL_SITE: ("mortality", "delirium"),
}
TASKS = {"mortality": {"type": "binary"}, "sepsis": {"type": "binary"}}


def write_federation(directory, **settings):
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "features.csv").write_text("code,mean,std\n" + "".join(f"{code},0,1\n" for code in CODES))
    defaults = {"name": "wuyan", "features": "features.csv", "pace": "continuous", "tasks": TASKS}
    defaults["last_version"] = 10**9  # Without one, a converged federation idles.
    path = directory / "federation.toml"
    path.write_text(tomli_w.dumps(defaults | settings), encoding="utf-8")
    return path


def get_site_directories(directory):
    return {site_id: directory / f"site-{index}" for index, site_id in enumerate(SITE_TASKS)}


def write_sites(directory):
    for index, (site_id, site_directory) in enumerate(get_site_directories(directory).items()):
        write_dataset(site_directory, tasks=SITE_TASKS[site_id], subject_count=300 + 100 * index)
    return directory
