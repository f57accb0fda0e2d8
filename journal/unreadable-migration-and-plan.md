# One replica dropped a migration after a read error, and halted on a lost plan

**Found by** an independent test of the core, which showed the first with an injected `EIO` and found the second by reading.

| How it showed | Cause | Fix |
|---|---|---|
| An acknowledged change of the model was discarded, although its file was intact | Without peers, one failed read counted as a loss | While the file exists, the leader reads it again for 60 s before it discards the migration |
| With the plan of an unfinished round corrupt, no round ever finished again | The leader waited for a copy that no replica had | A lost plan is refused like one of an earlier release, with `outdated_plan` |

**Cost.** A migration that is really corrupt delays the rounds by 60 s. A transient read error of a plan can cost its round. **Tests.** `tests/coordinator/test_unreadable_blobs.py`.
