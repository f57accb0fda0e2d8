# One record of what is served

**Problem.** `serve`, `approve`, `export`, `compare` and `monitor` each combined a stored export with today's data directory. Independent tests of the clients, an end-to-end use and a design review found seven faults in those five places: [units](served-unit-migration.md), [rules](served-former-rules.md), [labels](served-other-labels.md), [copies](served-copied-export.md), [the monitor](monitor-checked-unapproved-version.md), [epochs](served-after-restore.md) and [the state directory's rules](site-ignored-state-rules.md).

**Design.** `resolve_served_model` gives one `ServedModel`: the export, the site's current rules, the mapping that fits the version's schema, and the labels that do not fit its tasks. The rules are only those of the current files.

The difficulty is that a mapping converts to one schema, and its file does not say to which. The same edit, a factor of 9, may correct a typing error or prepare a migration, and it may come before or after the site hears of that migration.

| Option | Outcome |
|---|---|
| Freeze the mapping at the approval | Not built. A renamed laboratory code would need a new approval, and a version that is tagged after the migration has no earlier export |
| Convert back by the ratio of the two schemas' means | Not built. The ratio is the factor only if the schema was not derived again |
| Refuse each changed code | Not built. The approved version would stop at the migration, which approval exists to bridge |
| Keep the former lines once the site has the new schema | Not enough. A stopped site, or an edit before `admin apply`, gives the new factor to the old schema |
| **Record the mapping with which the data has passed its inspection under each schema** | Chosen. `schemas.msgpack` has one entry per schema |

`pin_site_lines` then decides for each local code:

| Case | Lines |
|---|---|
| Its codes mean the same in both schemas, and no factor has changed | The current ones, at once |
| A factor has changed | The accepted ones, with a warning, until the data passes with the edit. The server runs that check itself, so that it works beside a stopped site |
| A code has another unit, or was renamed, split or removed | The last accepted ones of a schema in which it meant the same |
| There are none, or the same lines have also fitted the new unit, so that the source must have changed | Values that state the version's unit are read as they are, and others are refused |

A model directory has no history. Its own mapping is the reference, and a factor that differs from it is refused. `site export` stores the pinned lines, so an export that is written after the migration reads the migrated directory.

**Wrong guesses.**

- Any successful load counted as an acceptance. The process test's restore left the site without an accepted definition, so it inspected no row, and accepted a factor of 88 for the old schema. A load now needs rows.
- Two schemas without units first counted as different units from 0.2 std. An ordinary new derivation would then have made the approved version refuse every request. The limit is now the inspection's own factor of 1.5.

**Limits.** Both are inherent, because the files are the same as in a valid case. A factor that [looks like a correction](served-premature-factor.md) applies to the old version from its edit until the site hears of the migration. And an export of `mtfed export` has no mapping to compare with, so for one patient it takes a line without a unit as it is. A cohort's range refuses that line.

**Cost.** A changed factor applies after one read of the site's data, and not within a second. A site's export refuses a directory whose factor differs until it is exported again, also after a mere correction. Loading an export holds its tensor file in memory once more. An import reloads the served model.
