# A site's commands read its directory without its policy

**Found by** an independent test of privacy and access. `site monitor` quoted a subject from the labels of a task outside `allowed_tasks`. An evaluation at an upgraded site left a migrated copy in `$TMPDIR`, where `data remove` missed it.

**Cause.** Each caller chose its own policy, and its own place for a migrated copy. By reading, `export`, `compare`, `serve --tag` and a derivation also migrated an earlier directory with all of its labels, and the cache's copy was written without the cache's lock.

**Fix.** `site/data_access.py` gives every process and command of a site its directory and its policy. The only copy is in the cache, and is written under the lock that an erasure waits for. Labels are derived into that copy. A reader without a site deletes its temporary copy when it next finds the source migrated, which an erasure does.

**Not changed.** `serve` still reads a code that is named like a disallowed task, as `predict` does. It opens no labels for that.

**Tests.** `test_the_monitor_opens_no_labels_outside_of_the_allowed_tasks`, and the four tests of copies in `tests/site/test_erased_copies.py`. Two of them make the disallowed file unreadable.
