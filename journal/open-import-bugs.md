# Import bugs that stay open, and why

**Found by** reading the record. Each now has an expected failure.

| Bug | Why no fix was adopted | Test |
|---|---|---|
| A correction without a `known_time` applies to earlier prediction times | The exports bound its time only to a day, or to months after a missed one. Dating it at its export keeps a mistyped 50 in the features for that long, and makes appends differ from one import of the last export, which the order of imports relies on | `test_a_correction_is_not_known_before_the_export_that_lacked_it` |
| `observation_period` is not read | In the OMOP sample of MIMIC-IV, 51 of 60 periods end by the day on which the patient's last visit ends. Censoring there removes the follow-up of exactly those who do not return, so the risk of readmission would approach 1. Of its 159 inpatient and emergency visits, 34 have another within 30 days, and 43 of the other 125 would be censored early. Only an insurer's period is independent. Reading only periods of that type, 44814722, was considered next, but a public script that converts CDM 4 to 5 writes that type for every period | `test_follow_up_ends_with_the_observation_period` |
| In a table, overlapping stays that share dates can get a later admission | Two admissions and a discharge, an admission, and two discharges equal two stays with repeated rows. OMOP and FHIR have identifiers, and are exact | `test_overlapping_stays_that_share_their_dates_are_one_stay` |
| Merged FHIR patients stay two subjects | A resource that the server moves to the surviving patient is moved. Moving the others needs an alias that labels, erasure and the journals of earlier imports all follow, or else an erased patient returns under the other identifier. The summary now counts each replaced Patient | `test_merged_patients_are_one_subject` |
| A deleted FHIR Patient loses its death and keeps its stays, which then count as survived | Retracting all of its resources would remove a patient's history after a merge that deletes the replaced Patient, although the export deletes none of those resources. Erasing cannot be undone. The import warns, and names `data remove` | `test_a_deleted_patient_is_no_survivor` |
| In a table, a `result_id` that moves stays with the first patient | The rule for FHIR, an equal identifier, code and time, was calculated for identifiers that count each patient's results of a code. Of 300,000 rows of PhysioNet 2012, whose times are offsets from one date, 83,894 match another patient's, and 5,999 also in their value. None does in the MIMIC-IV demo, whose dates are shifted. A wrong match deletes a true result, and no table shows that its identifiers are global | `test_a_result_that_moves_to_another_subject_leaves_the_first` |
| `first_week_outcome` gives "died" to a stay whose patient returns and dies within that week | `first` puts a tie in the lower class, so it needs the classes in another order, which would swap the labels under an existing federation.toml. `censor_at: [admission]` removes every stay with an early readmission from one class, which is far more rows. A window that ends at the earlier of two times is a new key | `test_the_first_weeks_outcome_ignores_a_death_in_the_next_stay` |
| A factor that is edited before its migration can change an approved version's answers | [Its files equal a correction's](served-premature-factor.md) | `test_a_factor_that_precedes_its_migration_changes_no_value` |
| Without stated units, a factor of 2 passes for a code that varies much | It equals a sicker population | `test_a_factor_of_2_without_a_stated_unit_is_refused` |
| `6/15` and `6/30` both store 6 | Each is also a valid score, of coma and of cognition, and the text is stored beside the number. Other acuities, such as `6/9` and `6/60`, get no number. A derived schema reads them as categories, and a `measurement` as no value. Letting the file's other denominators decide would make one patient's features depend on the others | `test_two_visual_acuities_do_not_get_the_same_number` |
