"""Deciding which keys may have signed a backup's versions. The backup's own word does not count."""

from pathlib import Path

from mtfed.admin.backup import OfflineArchive
from mtfed.admin.directory import AdminDirectory
from mtfed.protocol.errors import ConfigurationError, VerificationError
from mtfed.protocol.trust import RetiredKey, TrustRecord
from mtfed.storage import seed


async def authenticate_backup(archive: OfflineArchive, admin_directory: Path) -> None:
    """Raise unless `admin_directory` vouches for the backup's definition and rotations.

    Without that directory, only the signing key in the definition is accepted.
    """
    admin, chain = AdminDirectory(admin_directory), seed.get_trust_chain(archive.dump)
    if admin.configuration.exists():
        if archive.definition_hash != admin.read_configuration().definition_hash:
            raise VerificationError(
                f"the backup is not of the federation of {admin_directory}; set --admin-directory to its own"
            )
        admin.merge_trust_chain(chain)
        return
    keys: list[TrustRecord | RetiredKey] = [chain.latest, *chain.latest.retired_keys] if chain.latest else []
    definition = await archive.get_definition()
    if any(key.public_key != definition.public_key for key in keys):
        raise ConfigurationError(
            "the backup's signing key has been rotated, which only the certificate authority can confirm; "
            "set --admin-directory to the federation's `admin` directory"
        )
