# An export deleted a user's `rules.toml`

**Found by** an independent test of the clients.

**How it showed.** After `mtfed data prepare --output rules.toml`, `mtfed export --output-directory .` deleted that file. A site's adapted export overwrote it.

**Cause.** Every file with one of an export's optional names was taken for part of an earlier export.

**Fix.** `rules.toml` and `PRIVACY.txt` belong to an export only if its summary says so, or if its notice is there without a summary that explains it, as after damage or a copy. Otherwise a shared export leaves them, and one that needs their names is refused before it writes. Refusing every directory without a valid summary was rejected, because `serve` could then not replace a damaged export.

**Cost.** The other names, such as `manifest.json`, are still overwritten.

**Tests.** `test_a_users_file_with_the_name_of_an_exports_is_neither_removed_nor_replaced`, and for what must not change, `test_the_private_files_of_an_earlier_export_are_replaced`.
