# Sites without a report added no share of the noise

**Found by** an independent test of the masked round.

**How it showed.** Six of seven sites had 5% of a regression label out of range, and so sent no report. The sum was the seventh site's report, with .40 to .48 of the stated noise.

**Cause.** A site added its share only to a report that it made, but the plan counts on every site whose policy reports.

**Fix.** Such a site adds its share to each of its tasks. The standard errors count the shares from the plan.

**Test.** `test_a_site_without_a_report_adds_its_share_of_the_noise`.
