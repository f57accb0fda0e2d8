# Corrected data started no cycle (partly open)

**Found by** an independent test of the clients, on PhysioNet 2012 at three sites.

**How it showed.** After convergence, a site corrected its inverted labels. For 200 versions no cycle started, and the mean risk stayed at .38 for a true .145. Codes that the sites mapped late stayed unused too, with an AUROC of .745 for .825.

**Cause.** A check looked only for a higher loss. A correction lowers the loss of a model that the other sites have kept partly right.

**Fix.** The check is two-sided. On real processes, a cycle now starts 4 versions after the correction, and the mean risk ends at .144.

**Cost.** A chance fall of the loss can start a cycle as a chance rise can, so needless cycles are about twice as likely (by symmetry, not measured).

**Open.** The same run with late codes still starts no cycle: the model has no trained weights for them, so its loss hardly moves. Shuffled labels that are corrected are alike. A fix needs a new statistic of the features from the sites, which was not built.

A change during a cycle is not seen either, because each round scores another model. An earlier version of that cycle can then stay the best, with its score on the former labels. A flag for any change of a site's data would be set in nearly every cycle where data is appended daily,
and so would turn the ranking off. Scoring the previous model again would double each site's reports. Neither was built.

**Tests.** `test_a_lasting_fall_of_the_loss_starts_one_cycle`. The open cases are expected failures in `tests/learning/test_reported_metrics.py`.
