# The coordinator saw single sites under masks

**Found by** an independent test of the masked round on release 0.3.1, and by a reading of the project's own records. These are three bugs.

## Samples of correct sites

**How it showed.** Each cycle's first round opened 16 exact coordinates of every site's encoder delta, and every other round 16 with noise of only 2.3 times their size. After an overflow, 64 exact coordinates of two correct sites were
opened. They exposed a site's only positive with an AUROC of .64 to .92.

**Cause and fix.** The coordinator needed the size of a site's residues, and read it from their values. A [zero-knowledge proof](correct-sites-named-as-faulty.md#the-proof) now shows it to the key holders, and the answers hold only sums.

**Tests.** `test_the_opened_values_are_uniform_whatever_the_residues` and `test_the_answers_hold_nothing_of_a_single_site`. They replace a test that measured the noise of two answers, although the coordinator can have three.

## A sum that was one site's update

**How it showed.** With one large site and four that had 3 positives each, the released sum of the encoder equalled the large site's delta bit for bit. With four sites that had a privacy budget, so did every tensor but the first.

**Cause.** A site sends zeros if none of its tasks may train the encoder, and a budget trains only `input_weight`. Both counted toward the encoder's quorum.

**Fix.** Each envelope says which part of the encoder its update trains. The key holders withhold the encoder's share unless the updates that train it meet the quorum, are at least two, and include no lone site that trains all tensors.
The heads still learn, and the manifest gives every update the weight 0. If the plan shows a lone site among sites with a budget, that site trains only `input_weight` too, so that the federation keeps training together. A site that missed the last round does not count: without that, an independent check
found that one absence withheld every round while five budgets ran out.

| Quorum for the updates that train | Verdict |
|---|---|
| The round's encoder quorum | Two sites with 1,000 positives each, and three with 3, would never train the encoder |
| Refusing the round | No head would learn either, and only a committed round can pool a task |
| **That quorum, less a half for each idle update** | Chosen. It is the default quorum of the federation without its idle sites |

**Cost.** An encoder that only one site could train stays as it is, and `mtfed status` says so. In a sum of two sites, each can still derive the other's delta, as in a head of two.

## Missing noise

**How it showed.** With five of six sites at `minimum_subject_count = 0`, the head's sum had noise of 1.1, where 2.2 covers one subject. Likewise, sites with a budget or without metrics add no noise to the validation sums, and idle ones none to the encoder.

**Cause.** Each noise was divided among all sites of a task.

**Fix.** A site registers which noise it adds (`aggregation/protection.py`). The shares are sized so that any sites that meet a task's quorum add all of it, and the encoder's noise is divided among the sites that train it with noise.

**Cost.** More noise in mixed federations, and for a task whose quorum is under two thirds of its sites. That is the default above 45 sites: at 150, a head's noise with all of them is 4.9, not 2.7 (calculated).
Before, such a sum could be released with 30% of the variance.

Lowering the encoder's noise [needs the site's consent](encoder-noise-consent.md).

**Tests** of the last two: `tests/masking/test_shared_protection.py`, and `test_only_updates_that_train_the_encoder_count_toward_its_release`.
