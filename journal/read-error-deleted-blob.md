# A transient read error deleted an intact blob

**Found by** reading the storage layer, and reproduced with injected errors.

**How it showed.** One `EIO` while a blob was read, or while its directory was flushed, removed the file. With one replica, that was the only copy of a step or a manifest.

**Cause.** A failed read and a wrong hash counted as proof of corruption, and removing the file was how a repair was requested.

**Fix.** The store remembers such a blob as damaged. It counts as missing, so a peer's verified copy replaces it as before, but the file stays until then, and the next read tries it
again. A site's models and a backup use the same store.

**Cost.** A corrupt file without another copy keeps its space, and is read again at each request. **Tests.** `tests/storage/test_read_errors.py`.
