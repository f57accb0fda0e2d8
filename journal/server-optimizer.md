# The server optimizer, and how hard the baseline is to beat

**Replaced** by [training-round](training-round.md). [summed-heads](summed-heads.md) has today's heads, and [training-cycles](training-cycles.md) today's rates.

**Problem.** Reach the target in a third of tuned FedAvg's rounds. The starting recipe (balanced weights,
local Adam, server Nesterov) did not come close. On the default cohort at round 30 its mean score was 0.789,
against 0.792 for FedAvg with server Adam. The prototype's gain came from a rare task that FedAvg neglected.
Here that task is 0.7% of the labels and mostly shares its factors, and pooled training scores *better* with
exponent 1 than with 0.5 (0.818 against 0.807).

The curves showed where the rounds go. The linear part of each task is learned in 10 rounds. Then the
regression tasks sit on a plateau (R² 0.48, pooled 0.65) until the nonlinear features emerge.

All figures are mean test scores over 14 tasks, from one run each on seed 0 of the tuning variants. The
encoder and the local trainer changed during the work, so compare only within a table. Differences under
0.002 are noise. "60 sites" is a cheaper cohort with the same 120,000 subjects.

## Options on the site (default cohort, 240 sites, round 20)

| Option | Score |
|---|---|
| Local Adam, 5 steps of 64 | 0.769 |
| Batch size in proportion to the site's weight (**kept**) | 0.777 |
| Adam without momentum | 0.751 |
| Plain SGD, two rates | 0.765, 0.762 |
| Gradients whitened by each layer's local input covariance, best of 4 | 0.787 |
| Heads whitened by the local embedding covariance | 0.766; diverged at 3 times the rate |

A few sites hold most of the weight, and with equal batches they read 6% of their rows while the small sites
read theirs four times. Input whitening gained most, but took 1.8 times the local CPU, needs a hook on every
layer and a matrix inverse as wide as the layer. It would not carry over to a user's encoder.

## Options on the coordinator (default cohort, 60 sites)

| Option | Round 10 | Round 20 | Round 40 |
|---|---|---|---|
| FedAvg, server Adam, best of 2 | 0.672 | 0.721 | 0.772 |
| Nesterov | 0.702 | 0.745 | 0.780 |
| Nesterov, twice the rate | 0.681 | 0.746 | 0.783 |
| Singular values equalized, 4 times the norm | 0.748 | 0.780 | 0.798 |
| The same with 1% damping (**kept**) | 0.750 | 0.782 | 0.800 |
| The same from a running Gram matrix, shorter side | 0.755 | 0.784 | 0.800 |
| Running Gram matrix, longer side | 0.749 | 0.780 | 0.798 |
| Running Gram matrices, both sides | 0.753 | 0.782 | 0.800 |
| Equalized, at a fixed step size | 0.742 | 0.782 | 0.800 |

Running matrices add optimizer state for 0.002. Taking the norm from the sites' own deltas needs no rate per
architecture. Failures: momentum on the heads lost 0.005 to 0.013 at 240 sites; a larger or whitened step for the
unquantized filter gave -0.010 to +0.002; preconditioning the longer side as well lost 0.001 to 0.004.

Whitening must be bit-exact, so it uses a Newton-Schulz iteration and a Numba matrix product instead of
LAPACK. It costs 1.2 CPU-seconds at 40M parameters and 6 ms at 100k.

## The wrong guess: a 2.5-fold gain

Commit `6fdd31f` whitened every round, and reached FedAvg's round-50 score at round 20. That FedAvg had been
tuned over about 20 runs, but all at a constant rate, and on 60 sites. Given the product's annealing and a higher
local rate, on 240 sites:

| Sparse cohort, 240 sites | Rounds to target | Round 20 | Round 36 to 40 |
|---|---|---|---|
| FedAvg, Adam 0.015, annealed | 40 | 0.750 | 0.777 |
| FedAvg, Adam 0.01, local rate 0.004, annealed | 44 | 0.761 | 0.778 |
| FedAvg, Nesterov 2.5, local rate 0.0015, annealed | 54 | 0.763 | 0.779 |
| FedAvg, Nesterov 1.0, local rate 0.008, annealed | 27 | 0.772 | 0.784 |
| FedAvg, Nesterov 1.5, local rate 0.004, annealed (**the baseline**) | 27 | 0.771 | 0.785 |
| Product, whitened for 25 rounds, local rate 0.0015 (`270a86a`) | 28 | 0.776 | 0.781 |
| Product, local rate 0.004, no whitening | 23 | 0.778 | 0.784 |
| Product, local rate 0.004, gain 1.5 for 15 rounds | 21 | 0.777 | 0.778 |
| Product, local rate 0.004, gain 2.5 for 12 rounds | 20 | 0.777 | 0.781 |

Ten larger local steps precondition the problem much as whitening does. We had lowered the local rate
because whitening preferred that, and so had hidden the simpler optimum from both methods. On the nonlinear
cohort at round 20, short whitening scores 0.764, none 0.756 and FedAvg 0.747.

**Decision.** Local rate 0.004, Nesterov 0.9 at rate 1.4, and whitening at gain 2 for 10 rounds, after which it
fades (`schedule.md`). The defaults interpolate the last two rows; they were not run before the final seeds.
Gains of 4, or server rates of 3.5, made the regression tasks oscillate in the first 10 rounds.

## Tuning effort

The baseline shares the product's trainer, dropout and batch scaling, so every gain there went to both. It had
28 runs of its own, against about 230 for the product, most of which tried mechanisms that were dropped.
Pooled training had 48 runs; a longer schedule (8,000 steps) and more decay were both worse.
