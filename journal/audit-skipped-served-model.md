# The audit accepted a changed served model beside a migration's challenger

**Found by** an independent review of the checkers, which mutated versions. No release has it.

**Cause.** `check_specification` compared only the specifications in force, and `check_unchanged_heads` skipped any version whose served specification differed. Nothing checked `served_version`.

**Fix.** The heads are skipped only in a migration that the served model takes. The served specification changes only there, in a promotion, or from unstated to that of version 0. `served_version` must be the parent's. An audit that starts at a later version does not check that for its first one.

**Tests.** The two `test_the_audit_detects_*` in `tests/learning/test_deferred_migrations.py`.
