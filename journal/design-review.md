# Design review

An independent review read `src/`, `tests/` and `benchmarks/` for layout, names, duplicated logic,
dead code and stored formats. No change alters a computed bit or a command line. Each change ran the tests
that it affects, not the whole suite. A [second review](#second-review) covers the later speed work, and a
[third](#third-review) the learning code and the codec of release 0.2.0.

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

Another independent review read the changes to `src/` and `benchmarks/` from `968053d` to `bf763c9`:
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

## Third review

An independent review read `aggregation/` without `ranking.py`, the training files of `model/`,
`site/rounds/training.py` and `codec/`. It did not read the codec's Numba kernels, `hash_stream.py`, `migration.py` or
`delta_version_2.py`. It compared `docs/algorithm.md` and `docs/codec.md` with that code.

The final measurements were running, so no change could alter a bit on ordinary data. The check was the last model hash and
manifest hash of two `InProcessFederation` runs, with and without the subject minimum: 5 sites, 6,000 subjects and 6 rounds,
with a stale head, a declared lender, a clipped delta and an overstated count. They stayed identical.

### Faults

Each has a test. The tests of the first four were run before the fix, and failed.

| Fault | Cause | Fix |
|---|---|---|
| Aggregation raised `FormatError` for a custom encoder with `nn.Linear(14, 2)` on 500 subjects | Newton-Schulz converges for eigenvalues below 3. The schedule's damping reaches 11.7 on little data, and adds `damping / width` to each. The tests used a damping of at most 0.1 | The matrix is rescaled if its bound exceeds 2.5, which no side of 8 or more reaches. The test takes its dampings from the schedule |
| An encoder with a learned query or a low-rank adapter failed with `training_error` | The preconditioner recorded a view of a parameter, which requires a gradient even under `no_grad` | The inputs are detached |
| A progress callback's result replaced the embeddings | It was the result of a forward hook | The hook returns None |
| A negative mean target made `fit_constant` take the logarithm of a negative number | The subject minimum changes the targets, and only the upper bound was enforced. No dataset is known to reach it | A lower bound |
| With the default `mean` and `std`, every regression label above 20 trained as 20, without a message | The clipping that guards against sentinels. Release 0.1.0 did the same | A site leaves out a task if over a quarter of its labels are clipped, with the reason `wrong_label_scale` |

For the last, declining the round with `wrong_unit` would also have stopped the site's other tasks. The quarter is a
judgement, not a measurement. A site with a privacy budget only warns, because the exclusion would be an exact test of its labels.

### Clarity

One round takes nine files, three for each step. `docs/algorithm.md` now names their entry points, and
`InProcessFederation.run_round` as the place to start.

| Finding | Change |
|---|---|
| Most constants of the schedule, the heads and the prior did not say what they are relative to, and some were literals | Named and documented |
| The condition for an untrained head was written twice | `HeadRecord.is_untrained` |
| Whitening had its own thread pool, and two defaults that only tests used | `run_tasks`, and no defaults |
| A docstring said that an outlier is scaled to the median | It is scaled to the reference norm |
| `docs/codec.md` gave 420,000 masked rows, and a slow link at least a quarter of the nominal size | 390,000, and 0.25 bits if that is lower |
| `docs/algorithm.md` omitted the first head rate, the limits of the event count and the error ratio, the outlier thresholds, and that whitening stops | Added |
| Other pages described float32 biases, entropy coding, one delta per task, and a federation seed for local training | Corrected |

### Left as it is

| Finding | Reason |
|---|---|
| A pair's affinity moves while one of its heads is stale | It belongs to the pair, is measured on the current encoder, and is in no model hash. Release 0.1.0 did the same. The manual says so |
| Sites that join a federation with `initial_weights` late start a cycle with peak 0.5, five times its first | A change needs measurements |
| A site all of whose tasks are untrained sends a zero delta, which keeps its weight in the mean | It only shortens the step, and a change would alter hashes |
| The first manifest can list a declared lender that has no head yet | The site ignores such a lender |
| `codec/delta.py` and `codec/low_rank.py` both define `decode_delta` and `measure_delta_norm` | The second wraps the first, and the package exports only the second |
| A delta whose values are about 1e-38 or less decodes as nearly zero | It is far below the rounding of any weight. At 1e-30 the relative error is the ordinary one |
