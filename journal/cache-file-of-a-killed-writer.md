# A killed site left patient data in `cache/`

**Found by** an independent test of the clients. Nothing removed the temporary file.

**Cause.** Only an exception removed it.

**Fix.** The next writer removes it, under a lock, because `site check` may write beside the site.

**Test.** `test_the_next_cache_removes_the_file_of_a_killed_writer`.
