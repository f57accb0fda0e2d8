# A weak task hardly learned the codes that a migration added

**Found by** an independent test of learning, also in release 0.4.2. After 190 diagnoses were added to PhysioNet 2012, two tasks that depend on them ended `converged` at skills of .03 and .01. With those codes from the start, they have .69 and .38.

**Cause.** A cycle after validation rounds starts each task with a signal of at least 1, so that it is not [limited as weak](weak-task-memorized.md). That rule looked for an ended cycle and a fresh head.
A migration's version already has the new cycle, and all of its heads are stale.

**Fix.** The rule also applies to a migration's cycle, unless that keeps the higher rate of a cycle that it interrupts. With real processes, the two tasks then ended at .66 and .33.

**Cost.** Such a cycle now trains like a requested one. Mortality, which the new codes do not predict, fell from .239 to .205 in that run, and to .120 in a further cycle.

**Test.** `test_a_weak_task_learns_the_codes_that_a_migration_adds`.
