# The administrator could turn off a site's encoder noise

**Found by** a reading of the project's own records.

**How it showed.** With `training.encoder_noise = 0`, a default site added none.

**Cause.** The plan scaled the variances, and the site applied them.

**Fix.** The plan never scales them below 1. A site applies a lower setting itself, and only with `allows_reduced_encoder_noise`. A coordinator that lies about the variances or crafts the heads still removes the noise: only a privacy budget holds against it.

**Cost.** A federation that had set 0 loses about .002 of its mean score, by the earlier measurement, until its sites consent. The row budget's test now consents.

**Test.** `test_a_default_site_adds_encoder_noise_whatever_the_coordinator_asks`.

## The consent lowered the other sites' noise

**Found by** an independent test of that fix.

**How it showed.** With `encoder_noise = 0`, five consenting sites and one default site, the sum had only the default site's share of the noise.

**Cause.** The consent was not registered, so the plan assigned shares to sites that omitted them.

**Fix.** A site registers its consent, and the plan raises each task's variance until the sum has the noise that its strictest site expects. Only a site whose consent is in the plan is sent a setting below 1.

**Cost.** One site without consent restores all of its tasks' noise.

**Tests.** `test_the_consent_of_other_sites_does_not_lower_the_noise_that_covers_a_default_site`, and the one after it.
