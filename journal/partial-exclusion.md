# A failed `exclude-absent` can exclude some of over 120 sites (open)

**Found by** a reading of the code in an independent test of the core.

**How it showed.** With 300 absent sites and an injected failure of each batch after the first, the command raised an error that promises no effect. The task then had 180 sites instead of 300. Its quorum stayed 30.

**Cause.** A transaction holds 120 records, so `changes.exclude_sites` withdraws the label counts in batches, and only the last one fills the command's position in the log. A cancellation does not undo the earlier ones. The client retries, so the fault must outlast its timeout, or the command must be interrupted.

**Effect.** No quorum falls: those sites count until the generation rises with the last batch. They are shown as excluded, and each trains a trial round before it rejoins. Repeating the command completes it.

**Proposed fix.** Let the batches only mark each site's record with the command's ID. The last transaction lists that ID in the settings record, and a mark counts only if it is listed. Restoring the counts at the cancellation is no fix, since that takes batches too.

**Why it is open.** It was not built: it changes two stored records and every reader of the label counts, and no independent test could follow.

**Test.** `test_a_failed_exclude_absent_excludes_no_site` is expected to fail.
