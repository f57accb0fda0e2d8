# A key holder that always answered wrongly stayed a key holder

**Found by** a reading of the masked round, from an independent test's lead.

| How it showed | Cause | Fix |
|---|---|---|
| A round that overflowed was refused with "the answers do not remove the masks". Nobody was named, and the range did not widen | The correct pair's overflow counted as one more failed pair, and the first pair's error was kept | An overflow is found only after the checksums have matched, so it decides the round. A pair that agrees on a refusal also names the wrong answer |
| A wrong answer that arrived third was never noticed. The loss of either other key holder would then refuse the round | Only the first pair was read | Before it commits, the leader checks that a third answer gives the same sum of masks |
| At 5 sites, of which 2 had been lost as key holders twice, the wrong key holder was selected again | All of its wrong answers counted as one refusal | A wrong answer counts for more than any site's earlier refusals |

Ranking a wrong key holder last for good was not built. Beside two that never answer, one transient wrong answer would refuse 1,000 rounds.

**Cost.** The leader combines the shares twice more if it has a third answer. One that always arrives after the aggregation needed [another fix](late-wrong-key-holder.md).

**Tests.** `test_a_wrong_answer_does_not_hide_an_overflow`, `test_a_wrong_answer_that_the_round_does_not_need_names_its_key_holder` and `test_a_wrong_answer_outweighs_earlier_refusals_but_not_later_ones`.
