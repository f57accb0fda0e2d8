# Four sizes that grew past a fixed limit

**Found by** an independent test at the stated limits, as leads: the first three by calculation, the fourth in one run. Each has a size that grows with the sites or the names, under a limit that does not.

| How it showed | Fix | Test |
|---|---|---|
| All live metadata was read in one request with a timeout of 5 s, at a replica's start and for a backup. With 4,000 and 8,000 records of 105 kB, the size of a site with 256 long task names, a real etcd member timed out | `EtcdStore.get_range` reads 500 entries per request, all at the first one's revision. 8,000 such records then load: in 16 s at 250 per request, on two busy cores | `test_etcd_reads_a_long_range_in_bounded_requests_at_one_revision` |
| A batch of envelopes was bounded in count, and a response at 64 MiB. About 760 sites with 256 long task names exceed that (calculated). With a scaled limit on real processes, the round was refused | A batch ends at 32 MiB. The key holder asks for the rest, as after any short batch | `test_a_batch_of_envelopes_stays_within_the_size_limit_of_a_response` |
| `mtfed versions --json` and `--site` had 8 requests of 256 manifests in flight, which a replica scans in turn. At 17 ms for a manifest of 2,500 sites that is 35 s, and the timeout is 10 s (calculated, not run) | A page has at most 32,768 updates: 13 versions at 2,500 sites, or 1.8 s for all 8 requests (calculated) | `test_a_listing_of_many_sites_asks_for_few_manifests_at_a_time` |
| `admin invite` of a site ID of 60 or more four-byte characters could not save its file, whose name had over 255 bytes | Only such a name is shortened, to 48 characters and a hash of the ID | `test_the_longest_site_ids_get_distinct_invitation_files` |

## Entries per request

etcd counts the remaining keys of a range in every request, so short requests cost time with a long history. These are two runs each of reading 105,000 small records, a year's history, in pages of 2,000.

| Entries per request | Time |
|---|---|
| 2,000, as before | 3.9 and 4.4 s |
| **500** | 6.9 and 7.4 s |
| 250 | 10.5 and 11.0 s |

A length that adapts to the last response was not built: the large records follow the small ones in one range.

**Cost.** About 3 s for each pass over a year's metadata. A read that outlasts the 30 to 60 s of etcd's retained revisions fails and is repeated. At 240 sites a listing makes twice as many requests.
