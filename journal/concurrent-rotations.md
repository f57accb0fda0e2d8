# The loser of two concurrent rotations overwrote the winner's files

**Found by** an independent test of the core.

**How it showed.** Two copies of `admin/` ran `rotate-signing-key` at once. One succeeded, but up to three replicas lacked its key. A test then showed the same for `rotate-authority`, after which no client could connect.

**Cause.** A rotation installs its files before it publishes its record, and only the publication was exclusive.

**Fix.** Each pending signing key has a file of its own. After a new CA is published, which fences the other rotation, each replica reports whether its certificate is valid under it, and gets another if not.

**Cost.** One field in a response. An abandoned key stays in `tls/` until the next rotation.

**Test.** `test_the_files_of_a_concurrent_rotation_do_not_replace_the_published_ones` in `tests/admin/test_rotation.py`.
