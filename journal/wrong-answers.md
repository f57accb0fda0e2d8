# Wrong answers of one key holder

**Found by** a reading of the project's own records (the first row), and by an independent test of the cluster with a faulty key holder.

| How it showed | Cause | Fix |
|---|---|---|
| A wrong `tasks_below_minimum` kept a head stale or refused its rounds, and nobody was named. A wrong `robust_tasks` kept small sites out of the encoder | The lists of two answers were united or intersected | The two answers must agree on every verdict. Otherwise the third decides, and the wrong one is named |
| An answer with two swapped pages was committed, and took a task's squared error from 0.45 to 2,200 | The checksum was 8 plain sums, which any reordering by a multiple of 8 preserves | It is 32 sums with pseudorandom weights. A first version had odd weights in 8 lanes, and an independent check passed it with an even number of flipped top bits |
| An answer of the wrong size was rejected, but its key holder was never named or avoided | The replica that received it rejected it, and told no other | It is stored, and fails each pair that has it |
| Nor was the key holder of an undecodable answer, or of one for another sealed set. An independent test of the core found that on release 0.4.0 | The same | Every signed answer is stored, and aggregation validates it |
| A new leader named an avoided key holder at once | Only the old leader's memory had the wrong answer | The round's record has it |

Wrong samples could also cost a round. Answers [no longer have any](correct-sites-named-as-faulty.md#the-proof).

An envelope that only one key holder finds invalid takes [several rounds to decide](disputed-envelopes.md).

**Cost.** A site that gives all three key holders different class counts can get rounds refused. That is a crafted update.

**Tests.** `test_a_wrong_answer_refuses_no_round_and_names_its_key_holder`, `test_one_wrong_field_of_an_answer_fails_each_pair_that_has_it`, `test_a_wrong_share_gets_its_round_refused` and `test_a_new_leader_avoids_the_key_holder_of_a_wrong_answer`.
