# Promoting a challenger during its training

Figures are measured with "small" and the default noise, once each. Skill is the held-out fraction of a constant's squared error that a head removes.

## Problem

A [challenger](challenger-cycles.md) was served only after 21 to 36 rounds. After corrected labels, users kept a model that was known to be wrong for that long. Release 0.4.3 needed 4 to 12.

## Options

| Option | Rounds until served | Outcome |
|---|---|---|
| A short warm challenger with its finishing rounds, before the restart | 11 to 19 (calculated) | Not built. It delays the restart by as much, and doubles the cost under a budget |
| Refit the incumbent's scales and biases first | 5 | Not built. It learns no new code and no corrected label |
| Rounds that only compare, and a step that copies the challenger but keeps it | 8 to 14 | Not built. Each costs a round, the momentum and the measured range, and the audit needs an exception |
| **The comparison's sums in up to three training rounds; the promotion precedes that round's step** | 8 to 14 | Chosen. It costs no round, and the cycle continues like a first one |

An unfinished head is overconfident, and a rare task's comparison cannot show that. So the first comparison waits until the rate has fallen to 0.6, where a first cycle is near its target. One task must gain 2% by three standard errors, and any task that probably loses 2% is a veto.
The veto costs nothing for good, because the final comparison still follows. A new task is no reason: the others would be unfinished for its sake.

The versions after an early promotion change without a further comparison. That is the price: the model that they replace is clearly worse than the first of them.

## Results

| Data | Early promotions | Outcome |
|---|---|---|
| 7 sites, one of two tasks with corrected labels | Yes | R² above 0.75 from round 12 at the latest, and the other task never 0.02 below its former skill. This is the test |
| 22 random acceptance configurations | 1, in round 9 | That pilot's four tasks gained 0.01 to 0.15 at once, and no later version was below the incumbent. None of 5 requests on unchanged data was promoted early |
| `natural` with 12 sites, one task's labels corrected | In round 9 | Its skill went from 0.02 to 0.19, and another task's from 0.59 to 0.85. The other four tasks were at most 0.006 lower until the cycle's end |

Most of those configurations have too few validation subjects, or a task without a signal, whose unfinished head is a veto. One gained 0.16 from two new codes, and still waited 22 rounds.

## A migration in the first cycle

It restarted the schedule at the previous round's rate, 0.31 in place of 0.21. A weak task's head then overfitted: over 8 noise draws its skill fell from -0.004 to -0.020, against -0.008 without the migration. The first guess, a lost pending change, was wrong.
Even without a migration that head moves by 0.01 between versions, so no rate keeps it within 0.005. Once the rate has halved, a migration therefore starts a challenger, and the served model stays as it is.
Before, it extended the cycle and then started one, so the final model now also comes 19 or more rounds sooner (calculated).
