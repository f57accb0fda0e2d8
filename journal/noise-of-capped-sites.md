# A capped site lowered the encoder's noise

**Found by** a reading of the noise's shares, during the fix for [dominant sites](encoder-withheld-beside-a-large-site.md).

**How it showed.** With default settings, four sites of about 120 subjects and one of 12,000, the sum had the noise of 220 events where 600 are stated (calculated from the plan).

**Cause.** A site's noise is that of the mean over all of its subjects, but its weight follows its capped count. The plan credited it with the noise of that count.

**Fix.** The site scales its noise by its capped count.

**Failed attempt.** The plan raised every site's variance instead. An overstated count then changed the other sites' noise, which `test_an_overstated_count_is_capped` forbids. It also drew a mean gap of .017 in the
test of the large matrices, whose limit is .02. Over 12 seeds that gap was .031 with the attempt and .039 without, and one seed's standard deviation is .013.

**Cost.** More noise for a task with a site above 10 times its median, up to the stated amount.

**Test.** `test_a_capped_weight_does_not_lower_the_noise_that_covers_the_other_sites`.
