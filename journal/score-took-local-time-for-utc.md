# `score` took `datetime.now()` for UTC

**Found by** an independent test of the clients, with the manual's own example.

**How it showed.** With the rows of a FHIR import, a host in New York lost the last five hours: a risk of .09 for .31.

**Cause.** Imported times in UTC have no zone in their type, so a prediction time without one was taken to be on their clock.

**Fix.** Rows with offsets refuse such a time. It may be the host's, the hospital's or UTC, as a row of `predict` is, and any guess is silently wrong for two of those.

**Cost.** A program that passed UTC without a zone must add it. `test_a_patient_has_the_rows_of_predict` did so for FHIR, and now adds the zone, with the same expected rows.

**Test.** `test_imported_times_in_utc_refuse_a_prediction_time_without_a_zone`.
