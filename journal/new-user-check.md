# The new-user check

**Method.** An independent review set up a federation from the README and `docs/`, in a fresh clone
and environment, on one heavily loaded machine. It opened no source until the walk-through ended.
`docs/models.md` did not exist yet, so the custom encoder came from `examples/`; that page was followed afterwards.

| Step | Result |
|---|---|
| 3 replicas and 3 sites. One site was behind mitmproxy. One started from GB18030 CSV files with a title, CRLF, `2024/3/4 8:05`, `TRUE` and text identifiers | Worked. Without the proxy's CA, `site check` named the issuer and the setting |
| The GRU example, an added task, certificate rotation, revocation, `versions --site`, the dashboard in Chromium | Worked |
| Export, prediction, `meds-evaluation-cli`, the Python API, starting weights from an export | Worked |
| Backup, audit, restore, `accept-epoch`, `site audit` | Worked |
| The offline install; `mtfed demo` without etcd from a wheel and from a git URL | Worked |
| PhysioNet 2012 and the MIMIC-IV demo through `schema`, `partition` and `simulate` | Worked. The demo's published root has no labels: `schema` and `predict` read it, and `partition` says why it cannot |
| The design's `federation.toml` and `scenario.toml`, as typed | Ran, and gave a useless model: see below |

Not exercised: a GPU, the systemd units, a reboot, the bandwidth cap, macOS, and separate hosts.

## A head without a quorum made the encoder diverge

The example sets `quorum = 30` for mortality. With 8 synthetic sites (2,000 subjects) it is never met, and length of
stay ended at R² -4.64 after 100 rounds, with no warning. A task that only one site labels never meets the default quorum either.

The first guess was overfitting on 500 labels. But removing the quorum, or the whole task, gave 0.36. The likely
mechanism: the head stays zero, so every round each site fits the same error again, and its gradient pushes the encoder
in the same direction without ever vanishing.

Such a task now has no weight in the encoder's loss (`RoundPlan.untrained_tasks`). Its head deltas are still sent, so it
starts to learn when its quorum arrives. R² of length of stay on 500 test subjects, measured in one process, seeds 1 and 2:

| Mortality's head | Round 50 | Round 100 | Round 200 |
|---|---|---|---|
| Never fresh, before | -5.60, -5.62 | -1.72, -2.26 | 0.16, 0.10 |
| **Never fresh, after** | 0.43, 0.40 | 0.42, 0.41 | 0.40, 0.40 |
| Fresh for 1 round, then stale | 0.36, 0.39 | 0.37, 0.37 | 0.36, 0.39 |
| Fresh for 3 rounds, then stale | 0.37, 0.38 | 0.37, 0.36 | 0.36, 0.37 |
| Always fresh | 0.39, 0.38 | 0.36, 0.38 | 0.37, 0.39 |

A head that was fresh even once does no harm, so the survivors of a stale task keep their weight. The fix changes no
run in which every head meets its quorum in the first round.

## The subject minimum applied to the dataset, not to the update

A coordinator could assign one step on one row, or a deadline that ends training after one step.

| Option | Verdict |
|---|---|
| A floor on `batch_size` | Rows are not subjects: one subject can fill a batch, and a task may label few of its rows |
| Decline a round whose sample is too small | A site with a high minimum, or with skewed rows per subject, would never take part |
| The minimum for every task in every batch | Changes default training: a batch of 16 rows serves up to 6 tasks |
| **Count each task's subjects in the drawn rows, add the missing ones, and train on them regardless of the deadline** | A sample that already has the minimum is unchanged, bit for bit |

Only the last was built. It does not stop a crafted model or the differencing of two updates, and `docs/privacy.md` says so.

## The slow-download test

The rewrite in 3cd8876 kept every assertion, and holds every resumed request instead of only the first. The original
failed here on correct code, because a retry ended the overlap early. So the rewrite is as strict. But neither hashed the
models that the site installed: the log's `model_hash` is copied from the signed record.

| Site code | Rewrite | Now |
|---|---|---|
| Correct | Passes | Passes |
| Resumes one snapshot's bytes into another's without verification; the next step detects it | **Passes** | Fails |
| The same, and steps are not verified | Fails | Fails |

The test now hashes each installed model, and requires that the resumed request finds the snapshot deleted.

## Revocation on three replicas

`tests/cluster/test_revocation.py` revokes a site mid-round while one replica is paused or down, and then sends eight
kinds of request to each replica. It passed at once. Reading the code showed a window that the test does not force: a
replica authenticated from its cached view, but read versions from the store. It now synchronizes before it serves a
version that its view lacks. A lagging replica can still briefly serve versions from before the revocation.

## Smaller findings

| Finding | Now |
|---|---|
| `site dry-run` previewed a custom encoder with all-zero weights: a gradient norm of 0. With any encoder, `correlations` was empty | It shows the second local round of an initialized model |
| A task with too few sites was stale, or scored 0.500, without a reason. `status` had no quorums between rounds | `status` and `simulate` name the task and the fix |
| `evaluate` included the train split silently: AUROC 0.83 where the held-out score was 0.48 | A warning |
| A misspelled TOML key or choice, or a top-level key typed at the end of the file | A suggestion |
| A misspelled task in `admin apply` ended its training silently; `--dry-run` did not say that nothing was applied | A warning, and a line |
| A missing CSV column did not mention `--rename` | It does |
| `site check` called every other label directory a spelling error, also one that matched in another letter case | It lists the federation's tasks |
| Two of three new replicas answered "catching up" while they waited for the third | The message and the docs say so |
| After Ctrl-C, `data synthesize` wrote every remaining site (14 s) | It waits only for the running jobs (7 s) |
| `coordinator run cluster` said only that a file was missing; there was no `--version` | Fixed |

## Left as it is

- An export stores its manifest as JSON and hashes the re-encoded value. An export from a build 25 minutes older, with
  other settings fields, was refused with "export the version again". A release that adds a setting must raise the
  format version, or keep the manifest's original bytes.
- A revoked site cannot run `site audit`, because it can no longer read manifests.
- Validation metrics are suppressed under 11 rows, not subjects.

# The second check: using and changing the model

**Method.** An independent review followed the README and `docs/` with the CLI, on one heavily loaded
machine: PhysioNet 2019 in 5 parts, 3 replicas, 4 running sites, 94 versions. It knew the earlier
faults, and opened source files only for a finding. Each step ran once.

| Step | Result |
|---|---|
| `data summarize`, `data schema`, `admin invite --sites-file` | 37 codes, with which no healthy site had a data fit warning |
| A site from CSV files, with creatinine in µmol/L and temperature in °F under a local code | Refused for creatinine until a two-line mapping converted both |
| `data import --append` beside the running site | Its registered count rose from 245 to 337 without a restart |
| `versions`, best versions, tags, a moved tag; `export` and `site export` by tag, also at a stopped site after three migrations | Worked, except for the first finding |
| `site compare` | 55 s for 5 tasks and 1,065 stays. Also with a tag from before the migrations, and with a custom encoder |
| `recalibrate`, `evaluate`, `predict` | Worked |
| Adding a code | Held-out AUROC .823 and R² .864, before and after |
| `small` to `40m`, then to a custom encoder | Worked. The sites declined the last with `policy` until they permitted it |
| SIGKILL of the leader directly after each of four changes | No version was lost, and `audit` rebuilt all 95. No kill is known to have preceded the migration's commit; the cluster tests force that case |
| The dashboard in Chromium: a killed replica, a paused serving replica, a halted federation, an absent site | The header showed each |

| Finding | Now |
|---|---|
| `mtfed export` wrote `validation.json` and `site export` did not | Neither does. The metrics are in the next version's manifest, which a site's newest version lacks, so the file also made two exports of one version differ. `mtfed versions` has them |
| On a new installation, `admin invite` directly after `coordinator run` failed. The replica compiled kernels for 18 s before it listened, and the command retries for 15 s. Every test had a warm cache | The replica waits 3 s, then serves while a thread compiles. More retries would have delayed every real error, and still depended on the machine's speed |
| After a migration that reset the heads, each had a green "fresh" badge, and the dashboard did not name the migration | "untrained", also in `versions N` and `evaluate`; the panel names the migration |
| After `exclude-absent` left one site, `status` said "Waiting for sites" while versions were committed. It and the dashboard each had a copy of the rule without "only before the first round" | The coordinator reports the count that it requires |
| The leader logged each task alert twice, and counted it twice in `mtfed_alerts` | Once |
| `enroll` showed 3,350 "Training labels" for a task with 145,101 rows | "Training subjects" |
| The site guide's `evaluate --split held_out` fails on data without that split | The guide says so |

Left as it is: `status` and `site check` still call a task's subject count its labels. A head that never met its quorum
raises the miscalibration alert, which is true of its constant prediction; the manual now names that cause.

## Again for 0.5.0

The manual's commands were run from an installed wheel, on three replicas and five sites, and none was wrong. Twenty sample files were each saved in the ways of spreadsheets, locales and editors, 854 files in all.

| Finding | Result |
|---|---|
| A wide table's total row became a patient | It is skipped |
| Two [misreads of an OMOP visit's dates](omop-and-fhir.md#two-misreads-of-a-visits-dates) | Fixed |
| A definition's name such as `high-lactate` was refused with a regular expression | The message says what a name may have |
| The shipped service cannot write derived labels, because of `ProtectSystem=strict` | The site guide has the setting. Read from the unit, not run |
| `predict --index` refuses a CSV file | Left: it would need the import's options for dates and identifiers. The manual says that it is Parquet |
| OMOP's `year_of_birth` as `1,981` is refused | Left: the error names the line and the value |
| Five formats had new fields, but the version numbers of 0.4.3 | Raised. Found by comparing the fields of every structure in both releases |

Raising the version of all of a site's files at once failed: a privacy ledger's encoding is part of its noise's key, so every seeded draw changed. Only the four changed files have a new version.

### An upgrade in the middle of a cycle

A 0.4.3 federation of 6 sites was upgraded by `benchmarks.upgrade`. Two of its tasks have about 155 labels. Each row is one run, with the mean test AUROC of 9 tasks.

| Upgraded at | The unfinished cycle | Before | After a further cycle |
|---|---|---|---|
| Version 14; 15 | Continues | .782; .786 | .737; .733. Both small tasks ended `no_evidence` |
| Version 6 | Is replaced by a challenger (chosen) | .764 | .764 |
| Version 17; 40; 43, converged | | .777; .781; .787 | .777; .781; .786 |

The continued cycle had trained no linear path, so only about 15 validation subjects judged those heads. With a challenger, no head fell by more than .001.
The challenger was not measured late in a cycle: in two attempts, the earlier release finished its cycle before it was stopped.
**The challenger was discarded in every one of these runs**, also against the model of version 6, which therefore stays about .02 below a converged one. On this cohort a task's gain has a standard error of 2 to 25%, or is unknown.
In process, with linear data, the challenger was promoted after upgrades at versions 2 and 3.
