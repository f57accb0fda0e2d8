# `admin apply` printed "Applied", and dropped its settings

**Found by** an independent test of the cluster, first in a random load and then with a script.

**How it showed.** A second `apply` planned the migration that the first had scheduled. If that migration committed meanwhile, the second exited with 0 and its settings were never stored.

**Cause.** The replica took a request for a retry if its migration had the hash of the committed one. A migration's bytes depend only on the two specifications.

**Fix.** The [command log](delayed-admin-commands.md) recognizes retries, so such a request now applies its settings to the model that it asked for. Whether a command has replaced or cancelled a pending migration is
reported from its own transaction, not from an earlier status. A migration whose step a recovery has lost was discarded with only a log line, and now raises an alert until the next `apply`.

**Cost.** None. **Test.** `test_a_pending_migration_can_be_cancelled_and_is_restored_if_intact`, which now sends other settings with the committed migration.
