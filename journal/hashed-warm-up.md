# A warm-up of the hashed gain: not adopted

**Problem.** A hashed step is mostly noise, which never decays. On `default` 4 with 240 sites, the first two steps of "40m" moved its two matrices by 2.2 and 3.6 times their initial norm,
and the next three brought that only to 2.4 and 4.1. From the spread between samples of units ([integer-kernel](integer-kernel.md)), the noise is at most 0.14 of the logits' deviation at version 3,
and 0.22 at version 6. The first steps' signal is linear, so I expected that shorter ones would lose nothing.

All runs are in process at full size, at continuous pace, once each. Cells are the mean score.

| Factor on the gain, by round; `default` 4 | Version 4 | 6 | 8 |
|---|---|---|---|
| 1, in two draws | .803, .802 | .809, .806 | .809, .806 |
| 0.2, 0.4, then 1 | .791 | .812 | .817 |
| 0.35, 0.5, then 0.6 | .792 | .812 | .818 |
| 0.15, 0.3, 0.5, 0.7, 1, then 1.4 | .784 | .810 | .813 |

Commit f2e34288 limits the gain to 0.36 in a cycle's first round, and doubles that limit in each later one. Here that gives factors of 0.2, 0.4, 0.8 and 1. These are paired runs on other cohorts, without / with it:

| Cohort | Version 5 | 6 | 7 | 8 | 9 | The rarest task at 9 | `peak_lactate` at 6 |
|---|---|---|---|---|---|---|---|
| `default` 11 | .801 / .799 | .800 / .804 | .809 / .808 | .808 / .807 | .807 / .810 | .829 / .839 | .558 / .550 |
| `hospital` 12 | .778 / .777 | .791 / .790 | .796 / .795 | .798 / .798 | .800 / .799 | .825 / .833 | .458 / .452 |

On 120 real sites, whose gain is 0.6, halving the first step changed the mean by less than .001 at versions 6, 8 and 10. A pair at the fixed pace did not finish.

**The gain of .01 did not replicate, so the commit was reverted.** The rarest task gained in both cohorts, but `peak_lactate` was later, and the regressions are what the target waits for.
Without the limit, scores on `default` alternate between versions, and they rose steadily at 0.6 of the gain. A lower gain in all rounds is therefore the next thing to try.
