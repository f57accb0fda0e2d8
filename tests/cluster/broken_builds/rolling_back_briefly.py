"""Two sites return to version 1 for a moment. One only stores it, and the other only names it in a probe."""

from mtfed.site.client import SiteClient
from mtfed.site.versions.store import VersionStore
from tests.cluster.broken_builds.patching import wrap_attribute


def prepare_fork():
    installations = {}

    @wrap_attribute(VersionStore, "install_version")
    async def install_version(original, store, record, model, source):
        egress = store._egress
        if record.version == 3 and egress.identity.site_id == "site-000":
            for version in (1, 2):
                store._state.write_file(store._state.installed_version_path, installations[version])
        elif record.version == 3 and egress.identity.site_id == "site-001":
            egress.known_version = installations[1].known_version
            await SiteClient(egress).probe_replica(egress.identity.urls[0], 10)
        await original(store, record, model, source)
        installations[record.version] = store.installed
