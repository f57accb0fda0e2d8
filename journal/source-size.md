# The size of the source

The source had 45,500 lines at e5f7c64, and the goal was to return below the 39,900 of ec048c8 without dropping a check,
a documented feature or a reader of stored data, and without reformatting. Counts are `wc -l` of the `.py` files.

## Data, commands, administration and storage

These five packages were to lose 2,500 lines. They lost 209.

| Package | At e5f7c64 | After these changes |
|---|---|---|
| `data` | 5,647 | 5,639 |
| `cli` | 2,595 | 2,521 |
| `admin` | 2,540 | 2,429 |
| `storage` | 2,913 | 2,897 |
| `runtime` | 351 | 351 |
| Total | 14,046 | 13,837 |

The guess that they held much repeated or dead code was wrong. Vulture found no function without a caller, and one
(`AdminClient.apply_settings`) that only benchmarks and tests call. Two parameters were never passed. The runs of five or
more repeated lines were imports, option lists, struct fields and the signature of `MetadataStore`. `data` consists of
rules for inputs that were once misread.

| Change | Why |
|---|---|
| An `Archive` holds the progress callback, and `map_items` reports to it | About twenty signatures passed the callback along, and five loops counted items |
| Commands may be coroutines (`make_synchronous`) | Several nested their body in a function, only to call `asyncio.run` |
| The site's commands are in three modules instead of eight, and `tags.py` and `maintenance.py` joined their command groups | Each repeated the same imports. This part removes no logic |
| `AdminDirectory` has plain attributes, `EtcdLauncher` has no factory, and `copy_blobs` takes one store | Layers and generality without a user |

## Rejected

The first was built and measured. The other figures are estimates.

| Option | Lines | Why not |
|---|---|---|
| One class for `EventProfiler` and `Profile` | 26 | A frozen result became a mutable object that is valid only after a certain call |
| Progress through a context variable | 80 | Training reports progress to the coordinator by callback, so there would be two mechanisms |
| Loading each command group on demand, with imports at the top | 35 | The loader and a second table of help texts cost almost as much |
| One resolver for date order and decimal marks | 25 | One date settles a column, but a list such as `1,2` must not settle another code's numbers |
| Deriving a schema only through summaries | 50 | It changes `data schema` for a dataset whose codes have 10 subjects or fewer |
| One loop that copies blobs, for backup and restore | 20 | A restore flushes once instead of twice for each file |
| Numba's own cache | 60 | It misses changes in inlined modules: see [kernel-cache](kernel-cache.md) |
| Fewer rules for a code's range and spelling | Up to 300 | Each decides whether a site is refused: see [data-inspection](data-inspection.md) and [stated-units](stated-units.md) |

## The whole source

**The goal is missed: the source has 45,700 lines.** The same reading removed 86 lines from the simulator, the model, the codec and the protocol, 102 from the site and 32 from the coordinator. It
found no dead code there either. Screening updates, the row budget, the white noise and the key holders' faults then added more than all of that. The growth since ec048c8 is masking, the input checks,
site adaptation and the readers of three generations of stored formats. Reaching 39,900 lines would take removing a feature, such as the simulator's 7,000 lines.

## Release 0.5

The goal was that the source without the new features be smaller than the 59,170 lines of 0.4.3 (5e7e6b94). **It is missed by 10,672 lines.** At 8b647146 the source has 86,509.
A file counts toward a feature if it is new and exists only for that feature, judged by its name and docstring.

| Feature since 0.4.3 | Files | Lines |
|---|---|---|
| Serving, explanations and monitoring | 16 | 1,939 |
| Many codes and large sites | 17 | 1,874 |
| Finishing rounds and linear paths | 12 | 1,707 |
| Batches, undo, erasure, corrected results and column roles | 14 | 1,603 |
| Derived labels | 16 | 1,510 |
| Stored rules, and the migration to them | 11 | 1,440 |
| OMOP and FHIR | 17 | 1,434 |
| Worker processes, early sealing and early uploads | 15 | 1,411 |
| Evaluations and model cards | 12 | 1,164 |
| Accounts, drains and manifest headers | 12 | 909 |
| Challengers and forgetting | 7 | 637 |
| The label check | 6 | 576 |
| Three task types | 8 | 463 |
| Total | 163 | 16,667 |

| The rest | 0.4.3 | Now | Change |
|---|---|---|---|
| `data` | 9,516 | 13,133 | +3,617 |
| `coordinator` | 7,862 | 9,629 | +1,767 |
| `model` | 6,533 | 7,863 | +1,330 |
| `aggregation`, `learning`, `updates`, `tasks` | 4,923 | 5,948 | +1,025 |
| `simulation` | 7,112 | 7,960 | +848 |
| `codec`, `masking` | 2,670 | 3,126 | +456 |
| `site` | 5,973 | 6,405 | +432 |
| `cli` and the top level | 2,739 | 3,156 | +417 |
| `storage` | 5,057 | 5,467 | +410 |
| `admin` | 3,138 | 3,345 | +207 |
| `protocol`, `runtime` | 3,647 | 3,810 | +163 |
| Total | 59,170 | 69,842 | +10,672 |

The rest is an upper bound. It has the features' lines in shared files, such as their commands, records and validation, which were not counted apart. It also has the rewritten import, whose files were too changed to attribute.
The design review expected to delete 2,355 lines of inference from `data`. Proposing rules and migrating stored directories still need such inference, so the package did not shrink.

The last clean-up did not shrink the rest, and added about 300 lines of interfaces and imports. No function or class was without a use, by a search for each name. The identical runs of six or more lines in `src/` are imports, option lists,
two messages' fields and the signature of `MetadataStore`. Five benchmarks that the manual no longer cites left the tree: `export.py`, `features.py`, `listings.py`, `rejoin.py` and `validation.py`. Commit b20ce847 has them.

### Readers of old data

| Option | Outcome |
|---|---|
| One package for all of them | Impossible under the import layers: `codec` would import it, and it would import PyTorch and `data` |
| **A `legacy` module in each layer that needs one** | Chosen. There are seven, which docs/architecture.md lists |
| Dropping ignored fields while decoding | Not done. Hashes and signatures are checked on records that are encoded again, so those must keep their fields |
| Moving each branch on a version number | Not done. A branch of a few lines, as in `sqlite.py`, `quorums.py` or `export.py`, would need its module's private names |
| Deleting `OLDEST_ADMIN_VERSION` | Kept. It is the documented range of the administration API: scripts that follow the manual of 0.4.3 send version 1. Refusing them would save five lines. No other code was found that only lets an old program run |

### Adding a part

Two trials in a copy of the source checked CONTRIBUTING.md. A JSON Lines source took a file of 11 lines, and a task type with two outputs one of 27, each with three changed lines elsewhere. Together they imported 2,000 subjects and trained in masked rounds in one process, to an AUROC of .94.
Prediction, serving and reports were not tried with that type, and `model/inference/prediction.py` and `site/commands/monitoring.py` each still compare a type's name once.
