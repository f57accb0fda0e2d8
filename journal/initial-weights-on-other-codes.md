# An export's weights were loaded onto other codes

**Found by** an independent test of the operator's tools. After a reorder, returning to an earlier encoder lowered all 11
tasks by .04 on average.

**Cause.** `initial_weights` were loaded by shape.

**Fix.** The codes are compared with the export's definition.json, and a difference is refused. Loading in the export's order
and then reordering gives the intended model through the migration's own checks.

**Test.** `test_an_exports_weights_are_refused_for_reordered_codes`.
