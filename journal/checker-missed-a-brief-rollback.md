# The checker missed a brief rollback

**Found by** a mutant that installed the versions 3, 2, 3, and sent only a probe in between.

**Cause.** The checker saw a site's version only in its requests, and ordered those by the time at which they were written. A request that waits for a connection can be overtaken, so four kinds of request each had an allowance.
That of [probes](checker-blamed-an-overtaken-probe.md) was 30 s. A rollback without any request was never visible.

**Fix.** Two more facts are recorded in the site's process, and all four allowances are gone.

| Fact | Recorded by | Rule |
|---|---|---|
| Each installed version | Reading `version.msgpack` after each `os.replace` of it, and at each start | They never fall, and each is in the final chain |
| When each request was signed | Wrapping the function that creates its headers. The signature joins that time to the bytes on the wire | In that order the named versions never fall, and each was installed before |

Both fail strictly. If the file were written in another way, every request would name a version that was not installed. Headers that were not seen to be signed, or that a POST uses twice, count as signed when they were written.

| Option | Outcome |
|---|---|
| The `install` records of the egress log | Not built. They are the site's own account, and are lost with its state |
| An audit hook on the rename | Not built. It runs before the rename, so a kill in between would record a version that the site never had |
| Installations alone, and no bound for probes | Not built. It would miss a site that goes back only in memory, which the checker before the allowance caught |

**Still not seen.** A rollback only in memory, during which no request is signed and sent. A stale copy of a GET's headers, because aiohttp itself repeats a GET.

**Tests.** `test_a_brief_rollback_is_caught_whether_it_is_stored_or_sent` in `tests/cluster/test_checker.py`, and the first four of `tests/simulation/test_history.py`.
