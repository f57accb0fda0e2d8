# A running site stored an erased patient again

**Found by** an independent test of the clients. After `data remove --state-directory` during a cycle's first round, `baselines.msgpack` had 3 of 5 erased identifiers.

**Cause.** The round wrote baselines of data that it had loaded before. By reading, `activity.msgpack` also kept error texts that name a subject, with the mode 0644, and an erasure by root left baselines that the site's user could not read.

**Fix.** An erasure replaces a random token, and cleans the files, under one lock. The site stores baselines only under that lock, and only if the token is the one from before its load. A new token makes it load again, and take the baselines in its next round. The erasure and the running site both redact the error texts, and root gives the files to the directory's owner.

| Option | Why not |
|---|---|
| Skip the write if the data's fingerprint has changed | A site whose files change in every round would never have baselines |
| Filter by the directory's list of erased subjects | It lacks a subject that another tool has deleted, as from a Delta Lake table |

**Cost.** One read of a small file per poll, and a revision in the very round of an erasure can go unnoticed.

**The list of erased subjects** keeps its key. An import must test identifiers with nothing but the directory, so whoever can read the directory can run the same test. A key elsewhere would let the erased patient return when it is lost.

**Tests.** `tests/site/test_erased_copies.py`: the running round, the stored error, and the erasure by root.
