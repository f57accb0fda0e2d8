# The model card omitted the rows of frequent patients

**Found by** an independent test of the trained model.

**Symptom.** With 0.8% of the patients at 30 admissions, the card had 3,089 of 3,850 rows, and an AUPRC of .31 (.24 to .38) for an exact .51.

**Cause.** A stratum of subjects with many rows was dropped unless its total exceeded the noise, which takes about 26 subjects in one histogram. The intervals ignored the dropped rows.

| Option | Verdict |
|---|---|
| Keep every stratum | Its noise doubles with each, so no card would have a figure |
| Detect a stratum with a filter that is matched to the encoding | 24 subjects give about 4.5 standard errors (calculated), so one card in five would stay wrong |
| Send the exact number of held-out rows | It shows one patient's rows |
| Also count the subjects of each stratum directly | Chosen. 24 subjects give 6 to 10 standard errors. Each subject adds only what its histogram terms leave of the norm of √2, so a budget pays no more |

An occupied stratum with over 2% of the rows is kept in both histograms, with its noise. The exception is a class that ends well below the other, such as the positive hours of a stay, whose figures that noise would erase.

The table has 30 simulations of 3,000 subjects whose risk rises with their rows, before → after.

| Rows per subject | Cards without figures | The others' coverage of the AUPRC | Width of the AUROC's interval |
|---|---|---|---|
| 1 | 0 → 0 | 1.00 → 1.00 | .08 → .08 |
| Hourly | 0 → 0 | .97 → 1.00 | .18 → .18 |
| Geometric, mean 1.5 | 0 → 0 | .90 → .93 | .12 → .20 |
| 24 subjects have 30 | 0 → 18 | .03 → .83 | .08 → .59 |
| Zipf, up to 60 | 0 → 7 | .37 → .65 | .22 → .32 |
| 12 subjects have 60 | 0 → 18 | .00 → .00 | .08 → .13 |

**Open.** A stratum of up to 10 subjects is within the noise, which exists to hide them, and one of up to 20 if they have both classes and so leave less of the norm. Their rows are left out, as the card's method says, and can still decide the exact figure. Only figures that limit each subject's weight could avoid that.

**Cost.** 12 more values for each output, and the wider intervals above.

**Test.** `test_the_prevalence_includes_the_rows_of_frequent_patients` in `tests/tasks/test_card_figures.py`.
