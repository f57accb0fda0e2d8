# A migration's version dropped a head's mismatches

**Found by** an independent retest of migrations. No release has it.

**How it showed.** After a task's definition had changed, `site export` of a migration's version adapted the head to the other definition's labels. The versions before and after it refused.

**Cause and fix.** `aggregation/migration.py` built a kept head's record without `mismatches`, `is_outdated` and `lacks_evidence`. It now copies them.

**Test.** `test_a_migration_keeps_the_mismatches_of_a_head`.
