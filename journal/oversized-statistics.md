# One site's oversized statistic ruined its heads

**Found by** an independent test of the core, which multiplied one field of one site's result by 1,000. Release 0.5.0 has it too.

**How it showed.** With `row_count`, all six tasks of that site were lost, one with an R² of -78.9 and the mark `converged`. `clipped_sum` and the finishing sums did the same. No alert named the site.

**Cause.** A site compared five fields with their limits, and only in training rounds. The others had the limit of the encoding, 10⁵ per subject.

**Fix.** Every field has a limit on its norm: its subjects' bounds, plus its noise with a margin of 10 standard deviations. The code that computes a field states that limit, from the site's exact counts, its sample and the weight and noise of its budget. The site declines a result beyond one with `update_refused`, for which `mtfed status` already names it. After two such results it declines every round, until it restarts or reloads.

| Option | Outcome |
|---|---|
| Limits that the coordinator can derive from the plan | Not built. It knows neither a site's rows nor a budget's true count or noise, so they would be too wide, or [refuse correct sites](correct-sites-named-as-faulty.md) |
| Clipping to the limit | Not built. The limit of a sum is that of subjects who all err fully in one direction, which still ruins the head. Unlike a delta, a sum has no usual size from which to estimate the fault's factor |
| Zeros in place of the field | Not built. They would remove the site's share of the noise that covers the others |
| Declining only that round | With a fault in `finishing_curvature`, the site trained in every cycle and missed its finishing rounds, so cycles were still starting after 60 rounds. And a fault that passes in one round is applied |
| **Declining, and after the second time always** | Chosen. The site is then absent like any other, and its alert stays |

**Correct sites.** The limits are sums of proven bounds. Sites of 5 to 2,000 subjects whose terms were all alike and extreme, with and without a sample, noise and a budget, reached at most .95 of the limit of a sum. A count equals its limit, less the rounding margin of 1%.

**Result.** In the finder's case with `row_count`, the alert names the site, and mortality has an AUROC of .85 in place of .50. In process, with one of 6 sites faulty in one of the six finishing sums or of 11 training fields, the site was named and no score fell by more than .007.

**Cost.** The tasks of a faulty site lose its data: in that case they ended `stale`, and the three that needed the site for their quorum were not trained. A factor that keeps a field within its limit is still applied. That takes a smaller fault at a small site than at a large one, because a sum's limit grows with the subjects, and a correct gradient only with their root. A site without noise has no limit on its squared errors.

**Tests.** `tests/masking/test_field_limits.py`, which also fails for a field without a limit, and `test_an_oversized_statistic_is_flagged`. Two tests of `test_correct_sites.py` edit a correct result to a `row_count` or `norm_sum` that its data cannot give, to test other limits. They now lift that field's own limit too.
