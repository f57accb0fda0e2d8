# Correct sites were told that their labels are wrong

**Found by** the independent fault check: 1 of 1,663 pairs at 240 sites, and 5 of the 250 sites with a budget at 1,000. One was told that "about 100% of its labels are positive", and still was at the run's end.

**Cause.** Each pair of a site and an output repeated a 99.9% test in every round, and a restart began a new series with a single noisy release. The interval came from a posterior of clipped counts, whose tails
are too narrow where the noise exceeds the counts. A withheld task then needed only the sign of its estimate, and kept its first explanation.

**Fix.** `tasks/label_evidence.py` has score tests whose variance includes the noise, and `compute_critical_value` divides one level of 1% among all of them. `tasks/label_verdict.py` holds the state, and writes the explanation anew in each round.

**The bound.** In round r each of P pairs makes at most two tests that can start a withholding, each at the level 0.01 s(r) / 2P, with s(r) = 2/√(r+3) − 2/√(r+4). The shares s(r) sum to 1, so by the union bound all tests reject a true null with
a probability below 1%, up to the normal approximation. It needs no independence, and no state that a restart could lose. The plan carries P. The critical values are 3.9 (round 3, 7 pairs), 4.4 (5, 35), 5.2 (5, 1,663) and 7.2 (52,560, 1,663), against 3.1.
The nulls are in [referral-sites-withheld](referral-sites-withheld.md).

| Option | Result |
|---|---|
| A sequential test with a martingale | Not built. A restart would reset it, unless the evidence were stored and tied to the state of the data |
| One fixed level for any federation | Calculated: 1,663 pairs for a year need 6.4 standard errors in every round, which would miss most inverted sites of a small federation |
| Shares that fall as 1/(r log² r), and three tests a round | 4.2 in round 3 with 7 pairs. One of five inverted sites, with 264 subjects and a score of 4.0, was missed in `test_labels_that_a_majority_changes_become_the_reference`. Two of the three tests exclude each other, and the first cycle deserves the larger share. That site is still near the limit |
| A null on the population's odds (10 times the median's), and a limit on the estimate (40 times) | The simulation named a site with a budget and about 75% positives: noise carried its estimate over the limit. The null is now on the site's own counts, at 25 times |

**Simulation.** `tests/site/test_label_checker.py` runs the real checker and ledger on drawn tables: 1,000 sites with 3 tasks, 250 budgets of ε = 3, 20 rounds, and a tenth of the sites restarting in each. Every head is unrelated to every site's labels, and 20 sites have about 70% positives.
With seed 0, the old checker named 103 pairs, and the new one none. Seeds 1 to 10 named one of 30,000 pairs. That site had no budget, and had drawn 90% positives, so it was outside the null.

**Cost.** An inverted site needs about twice the subjects in a small federation, and three times among 1,000 sites (calculated). On 12 natural sites with seed 71, `benchmarks.wrong_labels` found all six inversions, and named no correct site:

| Task | Round, before and after | Loss, before and after |
|---|---|---|
| `aki_after_24h` | 2, 2 | .002, .000 |
| `peak_creatinine` | 4, 4 | .005, .005 |
| `record_over_48h` | 2, 4 | .018, .028 |
| `sepsis_after_24h` | 2, 2 | .037, .035 |
| `sepsis_hourly` | 2, 2 | .004, .006 |
| `sepsis_next_12h` | 2, 2 | .003, .023 |

The two runs also differ by other changes to learning, and in the last row the verdict is the same. The second predates the last two options above, and had other limits for a weak head. With the final rules and the earlier shares, all six tasks inverted at once were found at the largest sites (seed 72) and at the median ones (seed 73),
`record_over_48h` in rounds 6 and 4, and no verdict changed in 12 rounds.
