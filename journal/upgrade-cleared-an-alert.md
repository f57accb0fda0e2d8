# Beside a site without reports, the upgrade cleared a true alert

**Found by** an independent test of the fixes of the metrics.

**How it showed.** One of three sites had a privacy budget, and a cycle of 0.4.0 had lowered the score. After the upgrade, the best version had a true AUROC of .640 instead of .866, and the alert was gone.

**Cause.** 0.4.0 stored a `coverage` of 1 for the same reporting sites. The ranking took the difference from the corrected one for absences, which can explain any smaller lead.

**Fix.** Across that upgrade, only the subject counts and the sites' weights measure absences.

**Cost.** None. **Test.** `test_a_corrected_coverage_after_an_upgrade_is_no_absence`.
