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
