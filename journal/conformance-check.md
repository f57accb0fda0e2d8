# Conformance check

An independent review read the coordinator, the site, the etcd client and the MEDS readers and
writers against the sources below, and looked for races and untranslated errors. It found no violation of P1
to P5. Faults were reproduced on loopback, on one overloaded machine.

## Sources

| Subject | Source | Result |
|---|---|---|
| etcd transactions, watch, compaction | The v3.5 page "etcd API guarantees" (excerpt), `isTxnSerializable`, `v3rpc/interceptor.go` (a later branch), the 3.5 changelog from 3.5.16 to 3.5.36, `etcd --help` of 3.5.30 | No mismatch. A transaction without operations is serializable, as the client assumes. The fixes of watches at a compacted revision (3.5.18) and of stale reads (3.5.28) precede the required 3.5.30. The limit of 128 operations matches, and the 1 MiB request limit keeps a record below etcd's 1.5 MiB |
| etcd member API, omitted JSON fields | The client's code, and its tests against 3.5.30 | No mismatch. Not compared with etcd's `.proto` files |
| MEDS | `schema.py` and the validators of `meds` 0.4.1 | 94 event and label files from `data import`, `data synthesize` and `data partition` validate, as does their metadata. Events are sorted, no subject spans two shards, and `codes.parquet` has every code |
| meds-evaluation | `PredictionSchema` and the command line of 0.0.6 | 12 prediction files validate. For the one task compared, AUROC and average precision equal those of `mtfed evaluate`. The calibration errors differ (0.058 and 0.036) |
| aiohttp | `web_protocol.py`, `client.py`, `client_proto.py`, `streams.py` and `web_request.py` of 3.14.5, run on uvloop 0.24 | Two mismatches, below. A POST is never retried, and a disconnect cancels no handler, so an upload piece is never half appended |
| HTTP ranges, status 401 | RFC 9110 sections 13.1.5, 14.1.2 and 15.5.2, as quoted in other projects' source | Two mismatches, below |
| Python 3.12.15 | 303 tests of the protocol, codec, simulator, coordinator, site and stores | All pass |
| Python 3.13.16, PyTorch 2.14.1 | 867 tests, then 90 with the coordinator's and etcd's cold start | Strict X.509 accepts the certificates. Three of the 867 failed, and passed when repeated on a later commit with etcd beside the interpreter. One socket leak, below |
| Lower bounds | 903 tests with every dependency at its lower bound | Two bounds were false, below. With the new bounds two tests fail with Click 8.1, and one with Click 8.3: it finds an empty line on standard error |

## Faults that were fixed

| Fault | Observation | Fix |
|---|---|---|
| A corrupt `signing.key` on the leader | One flipped bit committed a version whose signature no site could verify, permanently | A replica compares its key with the definition before it serves |
| Each `Range` request hashed the whole blob | 43 ms of CPU for each 188 kB segment of a 160 MB file; calculated: 37 s for one download under a 1 Mbps cap | A blob is hashed only when a download starts at byte 0, where a site restarts after a hash mismatch |
| The replica kept the inherited `RLIMIT_NOFILE` | With a limit of 256, the macOS default, connection 232 was reset | The soft limit is raised to 10,240 |
| `OSError` was not translated | By reading: a retention job without a free descriptor ended the process, and a handler answered 500 | `StorageError`, and status 503 with a code |
| A corrupt `addresses.v1.msgpack` | The replica did not start, and the error named no file | The file is ignored. The errors for a corrupt seed or signing key name the file |
| Label counts of invented tasks were stored | 64 kB in the metadata store per request, at up to 200 requests a second | Only the federation's tasks are stored |
| The proxy's authority had to be a root | Enrollment failed with an intermediate in `--ca-certificate` | `VERIFY_X509_PARTIAL_CHAIN` |
| aiohttp's `sock_read` timer runs while the reader sleeps | A download timed out when `on_chunk` took longer than the timeout | Each read has its own timeout |
| `aiohttp>=3.12` | Up to 3.14.3 the server does not close a connection that sends no request | `>=3.14.4` |
| `typer>=0.15` | Up to 0.18 every command fails on the `Literal` options | `>=0.19` |
| `If-Range` was ignored, and status 401 had no `WWW-Authenticate` | By reading | The whole file is sent, and the header is set |
| The simulator's relays leaked a socket that was accepted just before they closed | A `ResourceWarning` failed an unrelated test. Reproduced on Python 3.11 and 3.13 | They stop accepting first |

## Suspicions that were wrong

- A site cannot make a plan or a manifest undecodable with extreme label counts or metrics. Both are capped.
- A large response does not leave a read timer on a pooled connection.

## Left as it is

- A replica exits when its data directory disappears. Continuing would keep its earlier acknowledgements
  valid, while a restart raises its incarnation and fetches the blobs.
- Connections are not limited per client. A client that sends a byte a minute, or never reads a large
  response that is not a download, keeps its connection.
- Administration requests have no sequence number. A request that timed out on a stalled replica could
  still take effect after a later one, such as an invitation after its revocation. This was not reproduced.
- The seed has no checksum, so a flipped bit that still decodes would enter a new cluster.
- `Range: bytes=-0` gets the whole file with status 206 instead of 416, because aiohttp parses it as
  `bytes=0-`. No mtfed client sends it.
- The changelog has two relevant fixes after 3.5.30: a received snapshot's directory was not flushed
  (3.5.35), and a leader that removed itself could serve a stale read (3.5.36), which could occur if a
  replica is replaced while it still leads. Neither was reproduced. Prefer 3.5.36 or newer.

## Second pass, after the work on speed

Another independent review read the changes since e87826e, and spot-checked the etcd gateway
and store, the MEDS reader and writer, and both sides of range requests. The spot checks were by reading, and
found nothing new. Nothing was run on macOS or musl.

| Subject | Source or experiment | Result |
|---|---|---|
| Duplicated listeners | `loop.pyx`, `server.pyx` and `streamserver.pyx` of uvloop 0.24, `web_runner.py` of aiohttp 3.14.5; loopback runs on libuv 1.53 | 16 connections are accepted per iteration. IPv6, two addresses and a port in use work. Clean-up leaves no listener open. All listeners survive `EMFILE`, without spinning. One mismatch, below |
| `mallopt`, `malloc_trim` | `malloc.h` of glibc 2.36, return values, `malloc_stats` | The constants match and each call succeeds. 20 threads share two arenas, also after a fork |
| `GOMAXPROCS` | The start-up log of etcd 3.5.30 | `max-cpu-set` is 2 |
| Numba's typing | The signatures before and after compressed and plain rounds | `compile_kernels` covers every signature, so nothing compiles after a seal |
| Longer upload pieces | By reading | The maximum is still 768 KiB, below the 1 MiB that the site guide requires of a proxy |
| The word kernels | A differential fuzz against 968053d, with random dictionaries, and truncated, extended and invalid words | The same verdicts, energies and sums on 192,939 streams, of which 24,800 were refused. Half ran with `NUMBA_BOUNDSCHECK=1`. That does not cover `_copy_bytes`: by reading, its last byte is at index 4,350 of 4,352 |
| The exact sum | Random early and sealed sets: norms from 0 and 1e-45 to 9e8, scales of ±3.4e38 on zero blocks, negative scales, weights down to 1e-10, plain deltas, layouts with one kind of tensor, clip factors from 1 to infinity | 35 of 2,562 means depended on what was added early. After the fix below, 0 of 4,120 did |

| Fault | Observation | Fix |
|---|---|---|
| A plain delta that was added and removed left its zeroed sum behind | Adding that sum turned -0 into +0. No replica could reach this, because an open round never loses a receipt | The sum counts its plain deltas. The reference in the tests had the same fault |
| uvloop discards an `OSError` of `listen` | If another process took the port between `bind` and `listen`, the replica ran without a listener and without an error | The replica calls `listen` itself, once for each distinct address |
| `os.preadv` is not in every build of Python for macOS | From the review of python/typeshed pull request 8743; not reproduced | `os.pread`. Reading 32 rows takes 66 µs instead of 63 at 40 codes, and 170 instead of 125 at 1,000 |

Left as it is:

- The sum is exact, but its terms are rounded before the division by the total weight. With a sealed weight of
  7e-10, which needed a `count_cap_factor` of 1e9, a whole mean was rounded away.
- aiohttp emits a `ResourceWarning`, hidden by default, for each piece above 1 MiB that is sent to a peer.
