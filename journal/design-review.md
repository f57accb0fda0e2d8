# Design review

A model that wrote none of the code read `src/`, `tests/` and `benchmarks/` for layout, names, duplicated logic,
dead code and stored formats. No change alters a computed bit or a command line. Each change ran the tests
that it affects, not the whole suite. A [second review](#second-review) covers the later speed work.

## Tools

| Tool | Result |
|---|---|
| A token-based duplicate finder | 101 pairs before, 96 after. Those left are import lists, the signatures of one interface's implementations, and code of the same shape with a different purpose. It found few of the duplicates below |
| vulture | No dead code. It reports only names that are reached by reflection or by Numba |
| ruff `SLF` | Private access across modules in the simulator. The rule is now on outside `tests/` |

## Changes

| Finding | Change |
|---|---|
| The progress callback type was in six modules | `protocol/progress.py` |
| Task cancellation was written three times; CPU counting and the thread pool map had copies too | `protocol/concurrency.py` |
| The admin token check, the majority, file hashing and JSON output each had more than one implementation | One of each |
| Error messages passed through Rich's emoji codes, which replaced `:name:` | One error console, without them |
| Callers derived a manifest's receipts, and its applied, stale and withheld tasks, themselves | Methods of `Manifest` |
| Key loading, revocation, listen addresses and the snapshot size were computed away from their types | Moved to `Credential`, `Identity`, `SiteRecord` and the codec |
| The load generator copied the site's identity handling and the simulator's measures | It imports them, the measures from `simulation/measures.py` |
| Test packages each had their own command runner, record builders and system probes | `tests/support/` |
| Everyday words, and one name for different records | For example `take_part` is `answer_assignment`, `Greeting` is `PeerState`, `_tidy_blobs` is `_maintain_blobs`, and the site's report is `SiteAuditReport` |
| Unnamed page sizes, repeated `Literal` types, long conditions, two wrong docstrings, two `type: ignore` | Named, corrected or removed |
| `federation.toml` and the workload file had no format version | Both have `format_version` |
| No test opened data that an earlier build had stored | `tests/formats/`, and [the table of formats](../docs/protocol.md#format-versions). While it was being written, the test detected the change of the delta format to version 2 |

## Risks to stored data

| Risk | State |
|---|---|
| Hashes and signatures of `Definition` and `VersionRecord` are checked on the re-encoded record | A new field must default to `msgspec.UNSET`. The sample fails otherwise |
| An export hashes the bytes of its JSON files | It survives a new setting. A reformatted file is refused, and `manifest_hash` is not checked when a model is loaded |
| Aggregation arithmetic and the feature channels have no version of their own | A change must raise the plan's or the definition's version, as the exact sum did. The sample recomputes one round and repeats one export's predictions |
| The sample has one SQLite replica | It covers neither etcd's directory and the supervisor's records, nor a site's pending update |
| `features.csv` has no version | It has three named columns |

## Left as it is

| Finding | Reason |
|---|---|
| The coordinator, the audit and the site each rebuild a version from a snapshot and steps | They fetch, cache and fail differently. The verified step is shared: `apply_verified_step` |
| The administration client and the site each have a failover loop | One gives up at a timeout, the other retries without end. Both use `call_endpoint` |
| Two fuzzers have their own mutators | A merge would change the seeded inputs |
| Test packages have their own federations and `wait_until` | They run different parts of the system, with and without an event loop |
| "Step" means a model update, an optimizer iteration and a point of fault injection | The scenario file's key is part of the interface |
| `link_kilobits` omits "per second", and two reports have their own `Distribution` | They are keys of input and output files |
| `Link.is_down` and `get_byte_counts` have only tests as callers | The tests observe the relay through them, and `is_down` is stored in `run.json` |
| Three `type: ignore` | Two are for Numba in `codec/word_kernels.py`, and one replaces a method in a benchmark |
| `torch._fused_adam_` is private | The PyTorch version is pinned |
| General utilities are in `protocol/` | It is the one package that every other may import |

## Second review

Another model that wrote none of the code read the changes to `src/` and `benchmarks/` from `968053d` to `bf763c9`:
the exact sum, early summing, the sizes of pieces, the rates per tensor and the drivers of Flower and FLARE. It then
read README.md and `docs/`. The duplicate finder lists 93 pairs. Only two involve lines newer than `e87826e`, and
both are code of the same shape with a different purpose. vulture finds nothing new.

| Finding | Change |
|---|---|
| Ingest checks an update's signature only at its last byte, and no test sent a wrong one | `tests/coordinator/test_ingest.py`. The code was right. The test fails without the check |
| No test restarted a replica in a round that was large enough for early summing | A test restarts all three in turn, one with an empty disk, and audits the version. The code was right. The test fails if a restarted replica does not sum again |
| A `count_cap_factor` of 2 rounded the cap of a task with a median of one label to 0, and no round opened. The conformance check found it | The cap is at least 1. Only plans that raised `KeyError` change |
| The upload limit and the largest forwarded piece shared a name; one constant was public without a user | Renamed |
| A replica of `968053d` exits at a plan of version 2, and that build's audit fails | [Upgrading](../docs/operations.md#upgrading). Run once on 3 replicas: after a pause and a rolling upgrade, 3 old sites trained 3 more versions, and the audit passed |
| The site guide's failover time assumed pieces of 1.5 s | Calculated again: 4 s in a download, and in an upload 6 s plus the piece's time of up to 5 s |
| The quality page did not say that its runs precede the exact sum | It does. They were not repeated |

One change was wrong. I removed `Link.is_down`, which only a test sets. But `Link` is part of a load test's
`run.json`, and a closed record refuses an unknown field, so existing files no longer opened. The affected tests
passed, and `tests/formats/` has no sample of that file. The removal was reverted before it was committed.

| Left as it is | Reason |
|---|---|
| The manifest's weights and those of `UpdateSum` are computed separately | Both come from `compute_site_weight` and `compute_clip_factors`. The sum needs them before the seal, and so without normalization |
| The downloads of sites and of the administrator verify a blob in two ways | A site's must not wait for a flush after a commit |
| `benchmarks/peers/harness.py` has its own relay and `wait_until` | It runs in the environments of Flower and FLARE, where `mtfed` is not installed |
| `map_ahead` is written by hand | `Executor.map` has `buffersize` only from Python 3.14 |
| aiohttp emits a `ResourceWarning`, hidden by default, for a forwarded piece above 1 MiB | It recommends a file object, which would change a measured path |
| The three rebuild loops and the two failover loops | The reasons above still hold |
