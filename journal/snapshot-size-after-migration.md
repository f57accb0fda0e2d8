# A new site downloaded 159 MB for a model of 0.8 MB

**Found by** an independent test of the operator's tools. The federation had migrated from "40m" to "small".

**Cause.** The catch-up priced every snapshot at the latest version's size.

**Fix.** It fetches the record of the snapshot that it has chosen, and chooses again with the true size.

**Test.** `test_a_new_site_prices_a_snapshot_by_its_own_size`.
