# Import bugs that stay open, and why

**Found by** reading the record. Each now has an expected failure.

| Bug | Why no fix was adopted | Test |
|---|---|---|
| A correction without a `known_time` applies to earlier prediction times | The exports bound its time only to a day, or to months after a missed one. Dating it at its export keeps a mistyped 50 in the features for that long, and makes appends differ from one import of the last export, which the order of imports relies on | `test_a_correction_is_not_known_before_the_export_that_lacked_it` |
| `observation_period` is not read | In the OMOP sample of MIMIC-IV, 51 of 60 periods end by the day on which the patient's last visit ends. Censoring there removes the follow-up of exactly those who do not return, so the risk of readmission would approach 1. Only an insurer's period is independent, and the table does not show which kind it has | `test_follow_up_ends_with_the_observation_period` |
| In a table, overlapping stays that share dates can get a later admission | Two admissions and a discharge, an admission, and two discharges equal two stays with repeated rows. OMOP and FHIR have identifiers, and are exact | `test_overlapping_stays_that_share_their_dates_are_one_stay` |
| Merged FHIR patients stay two subjects | A resource that the server moves to the surviving patient is moved. Moving the others needs an alias that labels, erasure and the journals of earlier imports all follow, or else an erased patient returns under the other identifier. The summary now counts each replaced Patient | `test_merged_patients_are_one_subject` |
| A factor that is edited before its migration can change an approved version's answers | [Its files equal a correction's](served-premature-factor.md) | `test_a_factor_that_precedes_its_migration_changes_no_value` |
| Without stated units, a factor of 2 passes for a code that varies much | It equals a sicker population | `test_a_factor_of_2_without_a_stated_unit_is_refused` |
| `6/15` and `6/30` both store 6 | A derived schema reads them as categories, and a `measurement` as no value. Letting the file's other denominators decide would make one patient's features depend on the others | `test_two_visual_acuities_do_not_get_the_same_number` |
