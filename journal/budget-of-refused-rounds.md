# Refused rounds spent a privacy budget

**Found by** a reading of the project's own records.

**How it showed.** Each refused round cost a site one of its 10 rounds. Rounds without a quorum could spend the whole budget without a version.

**Cause.** A repeated round computed the same sums again, and released them with new noise.

**Fix.** The site keeps its last noisy sums in memory. It builds the next round's update from them if the model and the directive are the same, and the plan says that the last round was refused unread. That is post-processing of a
release that is already charged, so the bound holds whatever the coordinator claims.

| Option | Verdict |
|---|---|
| Refund a refused round | Unsound. The update has left the site, and the refusal is only the coordinator's word |
| Repeat the noise after any refusal | The budget holds, but the masks do not. If both sums are unmasked, the repeated parts cancel, and a site that only one sum has is left alone in their difference |
| **Repeat it after a refusal in which the key holders give no share, or without masks** | Chosen: no quorum, the class minimum, a suspect update or a faulty site |

**What still spends.** An overflow is found in the unmasked sum, and a key holder that counts as lost can still answer, so those rounds are releases. So is a round after which the site restarts, misses a round or reloads its data. A site leaves
as soon as its budget is spent, so it does not repeat its last round.

**Tests.** `test_the_repeat_of_a_refused_round_spends_no_more_budget` and the three after it.
