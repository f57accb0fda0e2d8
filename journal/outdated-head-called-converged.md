# A head from an earlier encoder was called `converged`

**Found by** an independent test of the model's answers, with the crash of a rare task's sites. Three of a task's seven sites crashed after version 4 and returned after the cycle. The head of version 4
then stayed under the encoder of version 14, was not marked stale, and predicted up to 2.8 times the true risk.

**Cause.** A validation round cleared the stale mark of any head that met its quorum, although it trains nothing. A `return` cycle needed twice the rate-weighted mean of the
delivered labels, and 4 of 14 rounds already have over half of the rate.

**Fix.** A head is *outdated* if it missed a cycle's last training round, or returned too late to follow the encoder. For the latter, the cycle keeps each head's *lag*: the sum of the
rates that it missed, which each later step reduces by the head's own rate. An outdated head stays stale in validation rounds, and the first one with its quorum starts a cycle.

A rule on the last round alone was not enough: a head that returns for it takes a fifth of one step. A cycle of 0.3.1 has no lags, so the first round after an upgrade starts a cycle
at a tenth of the full rate. That also covers 0.3.0, whose upgrade had started none although the changelog said so.

A test of that fix found the same fault at quorum. When the two largest of seven sites missed the cycle's end, the head followed the other five to 1.8 times the true risk, and their return started nothing. The
cycle now also averages the delivered labels with each round's share in the head, and a quarter more than that starts a cycle. A `return` cycle counts only labels that it has trained on, so a site that
validates but never finishes training causes one cycle, and not an endless series. Until the return, such a head has its quorum, and is `converged` for the sites that are left.

The first test also found that a site above the count cap could grow tenfold without a `growth` cycle. Cycles now compare uncapped counts.

**Cost.** A head that misses the last round by chance costs another cycle. With seven sites that are each absent a tenth of the time, that is 2.6% of the cycles for each such task (calculated).
A manifest's head has the new field `is_outdated`, and its cycle `head_lags` and `fitted_counts`.

**Tests.** `tests/learning/test_outages.py`, and in `tests/aggregation/test_schedule.py` an outage from every version, a late return, the return of large sites, a cycle of an earlier release, and growth above the cap.
