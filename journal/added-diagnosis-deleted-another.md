# Adding the diagnosis 38.9 deleted 038.9

**Found by** an independent test of the clients, under `--dated-results add`. Without the option, it was deleted instead of the error.

**Cause.** The results of one date were compared by their numbers, because 0.4.0 stored no text for them.

**Fix.** The texts are compared, unless that subject, code and date also have the number without a text. The cost: under `add`, an export that has lost
a stored code's zeros adds a second result.

**Test.** `test_a_diagnosis_with_the_same_number_is_another_result`.
