# An interrupted export destroyed the export that it replaced

**Found by** an independent reading of the site client, and reproduced.

**How it showed.** `mtfed export` or `site export` wrote into a directory with an older export, and was killed or met a full disk. Neither version could then be loaded.
A `predict` beside a running export failed in the same way. An adapted head could also be there without `PRIVACY.txt`.

**Cause.** Each file was replaced atomically, but one after another, as it was written.

**Fix.** All files are written and flushed in a staging directory, whose rename to `.committed-export` commits them. They then replace the old files, with `export.json` last.
A reader whose directory does not verify takes the files that have not moved yet from there, and reads again if a file changed meanwhile. The next export completes the move first.

Exchanging the whole directory was not built: it can be a mount point or the working directory, and can hold the user's own files.

**Cost.** Space for both exports, where the two tensor files needed it before. A second export to one directory waits for the first, for up to a minute.
Another tool could still see two versions after a crash between the renames, until [a later fix](export-files-of-two-versions.md).

**The other writers.** `recalibrate`, `predict` and the generators need an empty directory, so they replace nothing. `data import` and `backup` have their own commit. Every other output is one file that is replaced atomically.

**Tests.** `tests/model/test_interrupted_export.py`: a crash after every rename, a full disk, and a concurrent reader.
