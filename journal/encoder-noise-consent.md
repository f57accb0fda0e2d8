# The administrator could turn off a site's encoder noise

**Found by** a reading of the project's own records.

**How it showed.** With `training.encoder_noise = 0`, a default site added none.

**Cause.** The plan scaled the variances, and the site applied them.

**Fix.** The plan never scales them below 1. A site applies a lower setting itself, and only with `allows_reduced_encoder_noise`. A coordinator that lies about the variances or crafts the heads still removes the noise: only a privacy budget holds against it.

**Cost.** A federation that had set 0 loses about .002 of its mean score, by the earlier measurement, until its sites consent. The row budget's test now consents.

**Test.** `test_a_default_site_adds_encoder_noise_whatever_the_coordinator_asks`.
