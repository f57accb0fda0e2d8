# The model card omitted the rows of frequent patients

**Found by** an independent test of the trained model.

**Symptom.** With 0.8% of the patients at 30 admissions, the card had 3,089 of 3,850 rows, and an AUPRC of .31 (.24 to .38) for an exact .51.

**Cause.** A stratum of subjects with many rows was dropped unless its total exceeded the noise, which takes about 26 subjects in one histogram. The intervals ignored the dropped rows.

| Option | Verdict |
|---|---|
| Keep every stratum | Its noise doubles with each, so no card would have a figure |
| Detect a stratum with a filter that is matched to the encoding | 24 subjects give about 4.5 standard errors (calculated), so one card in five would stay wrong |
| Send the exact number of held-out rows | It shows one patient's rows |
| Also count the subjects of each stratum directly | Chosen. 24 subjects give about 10 standard errors. Each subject adds only what its histogram terms leave of the norm of √2, so a budget pays no more |

An occupied stratum with over 2% of the rows is kept in both histograms, with its noise. The exception is a class that ends well below the other, such as the positive hours of a stay, whose figures that noise would erase.

**What remains.** Fewer than about ten subjects are within the noise, which exists to hide them. The card's method says so.

**Cost.** 12 more values for each output. A card with a few frequent patients has much wider intervals, or no figures.

**Test.** `test_the_prevalence_includes_the_rows_of_frequent_patients` in `tests/tasks/test_card_figures.py`.
