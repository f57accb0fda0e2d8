"""Release 0.5.0 did not record where it wrote an operator's directory."""

import pytest

from mtfed.admin.directory import AdminDirectory
from tests.admin.commands import run_command
from tests.admin.test_revoked_credentials import cluster  # noqa: F401


@pytest.mark.parametrize("is_path_recorded", [True, False])
async def test_a_restore_names_the_operator_whose_directory_it_has_not_read(cluster, is_path_recorded):  # noqa: F811
    if not is_path_recorded:
        (marker_path,) = AdminDirectory(cluster.admin_directory).user_directory.glob("*.issued")
        marker_path.write_bytes(b"")
    await run_command("coordinator", "backup", "--output-directory", "backup")
    await cluster.replicas["replica-1"].kill()
    output = await run_command("coordinator", "restore", "backup", "--output-directory", "restored")
    assert ("No directory of these operators was read: staff." in output) != is_path_recorded
