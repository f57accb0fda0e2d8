# A wrong key holder that always answered last was never noticed

**Found by** an independent reading of the [fix of wrong answers](wrong-key-holder-stayed.md).

**How it showed.** Two answers commit a round, and the third was then `late`. A key holder whose answers were both wrong and last kept its role, so the loss of another one refused a round.

**Cause.** No round waited for a third answer.

**Fix.** If a key holder's answer was not checked in its first round, the next round waits for it. After that, a round waits if the last check or wait was 100 rounds ago.
The wait ends with the usual timeout of answers, or as soon as the process is disconnected, stalled or absent.

Accepting answers after the commit was not built. At the continuous pace a key holder has erased its seeds for the next round by then, and a late answer has no receipt, so each replica would judge alone.

**Cost.** About one round in 100, and the second under a new leader, takes as long as the slowest key holder. A key holder that turns faulty can stay unnoticed for 100 rounds.

**Tests.** `test_a_wrong_answer_after_the_aggregation_names_its_key_holder` and `test_one_round_in_a_hundred_waits_for_a_key_holder_that_is_always_last`.
