"""A site that goes back to version 0 at each start, and catches up before it uploads again."""

from mtfed.site.versions import store as versions


def prepare_fork():
    versions.read_installed_version = lambda state, epoch: None
    versions.VersionStore._load_newest_model = lambda store: None
