# A running site never recovered from a deleted `models/` or `retained/`

**Found by** an independent test of the site client.

**Cause.** Their subdirectories were created only at the start, and the retainer compared the tags with its copy in
memory. A starting site could also exit because `site status` held the directory's lock for a moment.

**Fix.** Each write creates its directories. At each poll the retainer checks that its files exist, and fetches or
writes the missing ones. `site run` waits up to 2 s for the lock.

**Test.** `test_a_running_site_fills_a_deleted_directory_again` and `test_a_site_starts_while_its_status_is_read`.
