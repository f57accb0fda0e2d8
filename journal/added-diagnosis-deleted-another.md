# Adding the diagnosis 38.9 deleted 038.9

**Found by** an independent test of the clients, under `--dated-results add`. Without the option, it was deleted instead of the error.

**Cause.** The results of one date were compared by their numbers, because 0.4.0 stored no text for them.

**Fix.** The texts are compared, unless that subject, code and date also have the number without a text. The cost: under `add`, an export that has lost
a stored code's zeros adds a second result.

**Test.** `test_a_diagnosis_with_the_same_number_is_another_result`.

**An independent check of the fix** found that a weight of 82.50 and its repeat as 82.5 were two results. Texts are now compared only for a code that
names a terminology: `test_a_respelled_measurement_of_a_date_is_the_same_result`.
