# Wrong answers of one key holder

**Found by** a reading of the project's own records (the first row), and by an independent test of the cluster with a faulty key holder.

| How it showed | Cause | Fix |
|---|---|---|
| A wrong `tasks_below_minimum` kept a head stale or refused its rounds, and nobody was named. A wrong `robust_tasks` kept small sites out of the encoder | The lists of two answers were united or intersected | The two answers must agree on every verdict. Otherwise the third decides, and the wrong one is named |
| An answer with two swapped pages was committed, and took a task's squared error from 0.45 to 2,200 | The checksum was 8 plain sums, which any reordering by a multiple of 8 preserves | It is 32 sums with pseudorandom weights. A first version had odd weights in 8 lanes, and an independent check passed it with an even number of flipped top bits |
| An answer of the wrong size was rejected, but its key holder was never named or avoided | The replica that received it rejected it, and told no other | It is stored, and fails each pair that has it |
| A new leader named an avoided key holder at once | Only the old leader's memory had the wrong answer | The round's record has it |

Wrong samples could also cost a round. Answers [no longer have any](correct-sites-named-as-faulty.md#the-proof).

**What cannot be decided.** If a site sends one key holder an invalid envelope, the coordinator sees the same messages as when that key holder lies about a valid one. Only its private key could tell them apart, and that opens every
site's envelope. The other two answers commit the round, the key holder is avoided, and the alert now names both sites and says that either may be faulty. Before, it blamed the key holder alone.

**Cost.** A site that gives all three key holders different class counts can get rounds refused. That is a crafted update.

**Tests.** `test_one_wrong_field_of_an_answer_fails_each_pair_that_has_it`, `test_a_wrong_share_gets_its_round_refused` and `test_a_new_leader_avoids_the_key_holder_of_a_wrong_answer`.
