# A gestational age was refused as an outcome

**Found by** a review of [the check for static outcomes](static-outcomes.md). A gestational age selects the long stays of a neonatal
unit with a precision and recall above 90%, so the site was refused. Giving it the time of the birth did not help.

**Cause.** The check assumed that no fact from before a stay predicts that well, and that every event at a birth is a static one.

**First failed attempt.** This is open. A predictor has its errors next to the threshold, whereas a label that was computed from the value has a step there. A value was
refused only if 90% of the nearest subjects agreed too, and otherwise gave a warning.

| Refused, of 40 generated sites with 60, 200, 1,000 and 10,000 subjects | Without the attempt | With it |
|---|---|---|
| Gestational age in weeks, odds ratio 2.3 per week | 13, 10, 14, 35 | 7, 1, 0, 0 |
| Odds ratio 3.5 | 33, 35, 40, 40 | 23, 5, 0, 0 |
| Odds ratio 7.4 | 38, 39, 40, 40 | 33, 18, 7, 0 |
| Length of stay, under a label of over 7 days | 40, 40, 40, 40 | The same |
| In calendar days | 35, 34, 35, 35 | The same |
| With 8% wrong values | 24, 34, 40, 40 | 22, 32, 38, 40 |
| A flag, or a numeric discharge status, with 2% wrong values | 35 to 40 | The same |

An independent check showed that a numeric discharge status was then trained on, with an AUROC of .995 against .697 on stays without it. Five
survivors with a code above "expired", and one entry error, counted as a gradual rise. That leak is worse than a refusal, so it was undone. Tests:
`test_a_discharge_status_with_a_rare_code_and_an_entry_error_is_refused`, and the expected failure
`test_a_gestational_age_that_predicts_nearly_all_labels_is_a_feature`.

**Second failed attempt.** An event at an infant's birth counted as timed. An independent check showed that a discharge status that was dated at every birth then
leaked, from 18% infants on, with an AUROC of .995. That is worse than a refusal, so it was undone. Tests:
`test_an_outcome_that_is_dated_at_the_birth_is_refused_also_for_infants`, and the expected failure `test_a_preterm_birth_that_selects_the_positives_is_a_feature`.
