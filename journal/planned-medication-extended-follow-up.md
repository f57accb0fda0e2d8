# One planned prescription moved the end of the data (partly open)

**Found by** an independent test of the clients. Release 0.5.0 had the same result.

**How it showed.** An export of 29 June had a prescription from 15 September, and was imported after that day. It gave 2,131 negative sepsis labels after the export's end, and 270 readmission labels with follow-up beyond it.

**Cause.** `_DATA_END` was the last event that is not in the future at the time of the derivation.

**Fix.** An OMOP drug, a MedicationRequest and a MedicationStatement do not count. An earlier end only shortens follow-up, so this makes no label wrong.

**Rejected.** Counting only events with a value would remove the labels of a site whose later data has none. Ignoring the last few subjects is a threshold that a few more prescriptions pass.

**Still open.** A table does not show which rows are planned, nor does a drug row without its identifier, as release 0.5.0 stored it. A mistyped date has the same effect.

**Test.** `test_a_planned_medication_does_not_extend_the_follow_up`, with the open case.
