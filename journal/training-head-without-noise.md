# The training head's bias left a site without noise

**Found by** an independent test of privacy on unchanged processes. A viewer exported version 1, and read one patient's label from the training head's bias with an AUROC of .96 to 1.00.
Two exports around `revoke --forget` gave the forgotten site's exact number of positives in 12 of 12 tasks.

**Cause.** The noise was added to `training_delta[:-1]`, in another function than the one that computed the value. In a head's first round the bias was the site's own log odds times its subject count, so a first positive moved it by more than that count.
The exposure benchmark skipped that round and that value.

## The test came first

`tests/model/test_released_values.py` takes a site through each kind of round of two cycles, with all five task types, with and without masks, and with both built-in encoders.
It replaces the normal numbers by 0 and by 1, which separates each value from its noise, and the secret batches by their mean. A field without a stated bound fails it. Under a budget, it checks that nothing bypasses the round's release.

On 0.5.0, one subject among 120 had these effects, in standard deviations of the sum's noise. The aim is 0.5.

| Value | Effect | Cause | Fix |
|---|---|---|---|
| The training head's bias, in every round | No noise | Above | Its output at the mean embedding has a bound and noise |
| Its weights | 1.35, and 19 for a long stay | The noise was once the effect of an error of 1. A regression's reaches 2.5, and a long stay weighed 3 | Twice the bound, which has the error limit. In a head's step no subject weighs over 1, and no embedding is beyond the RMS distance |
| The size of that noise, in a first round | A factor of 2.1 for a first positive | The rate followed the site's own label variance. The norm of the weights in an export thus showed the label too | A new head starts from constants |
| The head's terms, in a first round | 3.5 for a stay of 40 rows | All weights were divided by the site's own rows per subject | Every subject has the weight 1 there |
| A regression's squared errors, in a first round | 158 for that stay, and 0.8 for an outlier | The site's own mean and variance, by rows | The task's `mean` and `std`. Under the default ones, Huber's estimates by subject, with a margin |
| The heads' terms and the finishing sums, without masks | 1.1 for that stay | The correction for the class minimum read the labels by rows | It reads them by subject. Up to 2% of a bound remain |
| Whether a regression has a validation report | Exact, for that stay | The test of the labels' range counted rows | It counts subjects. It is still an exact test, which a subject decides at the threshold |

Without masks, a round that was refused and opened again also had new rows and noise, which the coordinator could average. Its key now follows the model and not the round's number. A task's head sample no longer depends on the other tasks, which
restores the deleted `test_the_terms_of_an_hourly_task_are_repeated_without_another_task` as a passing test.

## Options for the first round

| Option | Outcome |
|---|---|
| Noise on the site's own log odds | Rejected by calculation. A subject's effect is unbounded, and the other sites' shares do not cover a site without positives |
| Each site adds the whole noise to its count of positives first | Rejected by calculation. At ten subjects, a prevalence of 2% would start near 9%, and each site at another rate |
| **A logit of -3 and a squared error of 0.1 at every site** | The local steps and the second warm-up round reach the log odds. A site whose policy adds no noise still starts from its own labels |

The bias's noise is added to the output at the mean embedding. The weights' noise then no longer moves that output, as it did before.

**Cost.** On PhysioNet 2019 at 12 natural sites, seeds 61 to 63, the mean test score went from .7524, .7540 and .7561 to .7519, .7515 and .7530. `sepsis_next_12h` lost .012, and no other task over .002. Version 6 scored .740 against .739.
That run had a margin of 1 and not 1.5 on the bias, and the site's own row ratio.

**Result.** The two scripts now give an AUROC of .51, and 1 of 12 counts.

**What remains.** A site with fewer subjects than `batch_size` has a lower rate, and so a smaller share of this noise than a large site in the same sum needs.
The validation reports have the noise that the manual states, which is less than twice a subject's effect. An expected failure shows that.
