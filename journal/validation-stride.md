# A large site always validated on the same prediction time

**Found by** an independent test of the clients. With two rows per subject and over 4,096 validation rows, `mtfed versions` reported AUROC .61 for a true .80.

**Cause.** The site took every k-th row of rows that are sorted by subject and time. If k shares a factor with the rows per subject, some times are never scored. A site with over 4,096
validation subjects also counted as only that many.

**Fix.** Every subject keeps at least one row, chosen by a hash of the subject and the time, with the weight of all its rows. The local baseline of `site compare` had the same stride, and draws at random.

**Cost.** Validation takes time in proportion to the validation subjects beyond 4,096.

**Test.** `test_a_large_site_validates_on_every_subject_and_every_prediction_time`.
