# A migration lowered a rare task's skill

**Found** from a tester's lead. On generated data, a migration at version 6 took a rare task's skill from .019 to as low as .000 for some versions, and a weak task's from .014 to -.004. Both had recovered by the cycle's end.
A migration after a cycle's end did not show it.

**Cause.** A migration dropped every `TaskState`. A head without its rows per subject cannot step, and at a high rate it is replaced by its training head, which for such a task is mostly noise.

**Fix.** A head that the migration keeps also keeps its state. Only the signal is measured again, because new features can change it.

**Cost.** None was measured. The experiments of docs/quality.md have no migration.

**Test.** `test_a_migration_during_the_first_cycle_keeps_the_skill_of_a_rare_and_a_weak_task`.
