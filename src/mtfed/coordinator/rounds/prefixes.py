"""The first bytes of updates whose digest is not known yet. They are in memory, and may be lost."""

from mtfed.protocol.errors import ErrorCode, RequestError, UnavailableError

_MAXIMUM_TOTAL_SIZE = 256 * 1024**2


class PrefixStore:
    """Holds at most one prefix per site, and only those of the newest round."""

    def __init__(self) -> None:
        self._round_number = 0
        self._prefixes: dict[str, bytes] = {}
        self._total_size = 0

    def store_prefix(self, site_id: str, round_number: int, data: bytes, *, offset: int = 0) -> None:
        """Replace the site's prefix from `offset` on."""
        if round_number != self._round_number:
            self._round_number, self._prefixes, self._total_size = round_number, {}, 0
        stored = self._prefixes.pop(site_id, b"")
        self._total_size -= len(stored)
        if offset > len(stored):
            raise RequestError(
                ErrorCode.CONFLICT, f"offset {offset} is beyond the prefix of {len(stored)} bytes"
            )
        data = stored[:offset] + data
        if self._total_size + len(data) > _MAXIMUM_TOTAL_SIZE:
            raise UnavailableError(f"the prefixes of round {round_number} fill {_MAXIMUM_TOTAL_SIZE} bytes")
        self._prefixes[site_id] = data
        self._total_size += len(data)

    def take_prefix(self, site_id: str, round_number: int, size: int) -> bytes:
        """Remove the site's prefix, and return it if it has that round and size. The digest verifies it."""
        data = self._prefixes.pop(site_id, b"")
        self._total_size -= len(data)
        return data if (round_number, size) == (self._round_number, len(data)) else b""
