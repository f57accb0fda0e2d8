# Synthetic cohorts that resemble hospitals

**Problem.** The first four variants have prevalences of 12 to 60%, 32 dense codes and one row per subject. Defaults that
were fitted to them failed on PhysioNet 2019 and on sparse codes, and no benchmark showed it.

**Decision.** Two more variants, `hospital` and `hospital-holdout`, frozen by `test_cohorts_are_frozen` before any tuning.
The first parameters tried were kept. The other variants draw the same random numbers as before: their frozen totals hold,
and `default` at 24 sites with seed 1 has the same bytes as from 63de519.

These options were weighed on paper:

| Option | Verdict |
|---|---|
| Hourly rows for every subject | Too large: a row of 232 codes is 13 KB |
| **Hourly rows for 4,500 stays** | 35,000 rows. A cohort has about 230,000 rows, or 3.0 to 3.2 GiB of features |
| Keep 4,400 labels for each small task | About 150 training positives at 4%, for 232 codes |
| **6,000 to 10,000 labels for each** | The common tasks fall to 87% of the labelled subjects of `hospital`, seed 0 |
| Diagnoses that depend on the latents only | They would add nothing to the measurements |
| **Diagnoses that cause 15 or 25% of each risk score's variance** | The codes of the rare and unrelated tasks are independent of the latents, so no other input can replace them |

## The check before freezing

Test AUROC of untuned, pooled logistic regression, without and with the diagnosis codes. `hospital-holdout` was examined
only for this check.

| Task | `hospital`, seed 0 | `hospital-holdout`, seed 1 |
|---|---|---|
| mortality | .824, .868 | .832, .871 |
| sepsis | .795, .871 | .780, .847 |
| icu_transfer_hourly | .752, .765 | .710, .741 |
| hypoglycemia (unrelated) | .752, .832 | .680, .790 |
| pulmonary_embolism (rare) | .499, .794 | .524, .782 |
| septic_shock (scarce) | .656, .662 | .618, .634 |

The test set draws subjects from all sites, and sites differ in prevalence. A task with few sites can therefore be
miscalibrated on the test set with any method: the rare task of `hospital`, seed 0, has 3.3% positives at its sites and
4.3% in the test set.

## Differences from the other variants

- Ten binary tasks have prevalences of 1 to 5%. The uncommon, negative, unrelated and rare tasks label about
  6,000 to 10,000 subjects each, and `test/` has 48,000.
- The diagnosis codes have Zipf frequencies, from 25% of subjects down to about 0.3%.
- `pulmonary_embolism` depends only on 16 diagnosis codes, which affect no other task.
- `icu_transfer_hourly` replaces `icu_transfer`. It has up to 40 hourly rows for each of 4,500 stays, and of
  4,000 test stays. `cohort.json` counts its stays.
