# The encoder was withheld beside a large site, and the cycle converged

**Found by** an independent test of [the fix for sites of negligible weight](negligible-second-site.md).

**How it showed.** A large site also labelled five tasks that no other site had. All 14 rounds trained only the heads, with an AUROC of .82 against .85. The cycle then ended as `converged`, and the alert disappeared.

**Causes.** A task that never met its quorum had the loss weight 0, but counted toward its site's weight. Nothing kept a plan from giving one site a weight that the key holders refuse. A cycle did not record what was withheld.

**Fix.**

1. A site's weight omits its untrained tasks. A site that has only such tasks has the weight 0, and no longer dilutes the mean with zeros.
2. A masked plan caps the largest weight at 10 times the sum of the others, both among all sites that train and among those of the last round. That is the ratio that the count cap allows between two sites. The key holders still enforce 20. A capped site adds less noise, so the variances are raised to cover the others.
3. A cycle that had over a fifth of its summed rate in rounds without an encoder delta ends as `incomplete`, with a lasting alert. Once a round has enough sites that can train, a cycle starts at the former peak times that fraction, and at least at 0.25.

| For withheld rounds | Verdict |
|---|---|
| They do not age the cycle | Rejected. A federation that can never release the encoder would release its heads and reports without end, so that their noise averages out, and the heads' rate would never fall |
| **They age it, and a later cycle makes up for them** | Chosen |

An independent test found that these cycles never ended if one of five small sites missed every third round: one full round started the next, and each lost 52%. Only one cycle now makes up for an incomplete one, and the alert then asks for `admin retrain`.

**Result.** On three seeds of the test's federation, the AUROC is .761, .747 and .759, against .765, .760 and .765 without the five tasks. They still train the encoder in round 1 and count toward the schedule's events; the gap was not traced.

**Cost.** A dominant site counts for less than its data. After an absence that makes a site dominant, one round is withheld before the cap follows. Plans and cycles have a new field each.

**Tests.** `tests/masking/test_site_weights.py`.
