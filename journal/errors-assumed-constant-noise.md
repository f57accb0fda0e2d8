# Standard errors assumed a constant shared noise

**Found by** a reading of the fix for [missing noise](single-sites-under-masks.md#missing-noise).

**How it showed.** With 24 sites and a quorum of 1, the shared noise gave R² a variance of 2.5e-4, and the standard error allowed 2.3e-5 for it.

**Cause.** The shares are sized for a sum that just meets its quorum, but the errors counted one set of shares however many sites reported.

**Fix.** They count the shares of the sites that reported.

**Test.** `test_a_standard_error_covers_the_shared_noise_of_more_sites_than_the_quorum`.
