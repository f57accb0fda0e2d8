"""The route of a new site after the model has become smaller."""

import pytest

from mtfed.protocol.cluster import ReplicaPaths
from mtfed.storage.blobs import get_blob_path
from mtfed.storage.records import get_snapshot_key
from tests.admin.commands import run_command
from tests.site.federation import wait_for_installation, wait_until


@pytest.mark.usefixtures("endless_cycle")
async def test_a_new_site_prices_a_snapshot_by_its_own_size(start_federation, tmp_path):
    federation = await start_federation(last_version=15)
    federation.start_site(site := await federation.enroll_site())
    await federation.wait_for_version(15)
    await federation.stop_site(site)
    path = tmp_path / "federation.toml"
    original = path.read_text()
    for version, encoder in ((16, "40m"), (17, "small")):
        path.write_text(original.replace('"small"', f'"{encoder}"'))
        await run_command("admin", "apply", path, "--admin-directory", tmp_path / "admin")
        await federation.wait_for_version(version)
    key = get_snapshot_key(await federation.admin.get_version(16))
    await wait_until(get_blob_path(ReplicaPaths(tmp_path / "replica").blob_directory, key).exists)

    federation.start_site(site := await federation.enroll_site("beta", tasks=()))
    await wait_for_installation(site, 17)
    assert not [item.path for item in federation.proxy.exchanges if item.path.endswith("/16/snapshot")]
