# A tagged version lost its evaluation after 64 later ones

**Found by** a design review and a stress test.

**Symptom.** After 64 evaluations of a moving tag, the card of `clinical` said that it had none, and `admin evaluate` spent the sites' budgets again.

**Cause.** Each manifest has an index of only the last 64 evaluations, and the readers looked no further.

**Fix.** The manifest of the oldest entry has the index of the 63 before it, so `find_evaluation_version` follows that chain. The command, the report and the dashboard use it. Keeping the tagged entries would have put the tags into the aggregation, and would not have restored those already dropped.

**Cost.** One more manifest is read for each 63 evaluations since the version.

**Test.** `tests/site/test_evaluation_retention.py`.
