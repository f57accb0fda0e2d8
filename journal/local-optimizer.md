# The local optimizer

**Replaced** by [training-round](training-round.md), and then by [small-sites](small-sites.md).

**Problem.** The design started with Adam, reset each round. Its first steps are sign-like: every coordinate moves by the
full rate, however small and noisy its gradient. The mean of such steps is also not zero where the pooled gradient is zero.

Single tuning runs: 40 sites, cohort seed 100, round 60, the aggregation defaults of commit c925dc5. Cells are the mean test score over
14 tasks at rounds 10 and 60.

| Change, each by itself, `default` cohort | Round 10 | Round 60 |
|---|---|---|
| Adam, β₁ = 0.9, rate 2e-3, for encoder and heads | .708 | .803 |
| Rate 4e-3 | .713 | .791 |
| β₁ = 0.5 | .707 | .808 |
| β₁ = 0 | .699 | .807 |
| ε = 1e-3, rate 5e-3 | .728 | .804 |
| Head rate 6e-3 | .735 | .798 |
| Heads by normalized SGD, rate 1 | .743 | .802 |

SGD with momentum for the encoder was tried at one rate only, and lost .021. A fixed ε depends on the gradient's scale, so the
next runs set it to a multiple of the gradient's RMS.

| `sparse` cohort, β₁ = 0.5 | Round 10 | Round 60 |
|---|---|---|
| ε = 1e-8, rate 2e-3 | .706 | .764 |
| ε = 1 RMS, rate 5e-3 | .717 | .768 |
| ε = 3 RMS, rate 1e-2 | .720 | .766 |
| ε = 10 RMS, rate 3e-2 | .718 | .759 |
| **ε = 1 RMS, heads by normalized SGD at 0.5** | **.721** | **.775** |

**Chosen:** the last row (commit 9f5fe41). These did not help afterwards:

- Centering the embeddings in the heads' step: +.006 at round 12, and −.009 on the scarce task at round 72.
- Annealing the heads' rate with the encoder's: no change on the synthetic cohorts, and .855 for .864 on PhysioNet mortality.
- A head rate of 0.2 to 0.3 for every task: −.004 on PhysioNet mortality; a rate of 1: −.006.

## Cost

The heads' gradients and the reported gradient norms are in closed form, outside autograd. The encoder has one fused Adam
kernel. `torch.optim` imports `torch._dynamo`, and `backward(gradient)` imports SymPy; a test keeps both out of a site process.

## The rate of a large encoder

"40m" on CPUs, 8 sites, one run each, the aggregation defaults of commit 270a86a. "small" scores .744 at round 10.

| Local rate | Round 5 | Round 10 |
|---|---|---|
| 7.5e-4 | .551 | .519 |
| 2.5e-4 | .676 | .684 |
| 7.5e-5: the root of the parameter count (commit 291130e) | .710 | .724 |
| 2.5e-5 | .709 | .734 |
| Weights stored at the scale of "small", with multipliers of 1 / √width in the forward pass; 2e-4 | .715 | .737 |
| The same; 5e-4 | .714 | .732 |

**Wrong guess:** that the root of the count is enough. The exponent is now 0.75 (commit 95394da), which gives 4.5e-5. It also serves custom
encoders, which the multipliers would not.

Ten rounds were too few to choose on. Over 30 rounds (8 sites, 120,000 subjects, seed 100) that rate stalled:

| One rate for all tensors | Round 10 | Round 20 | Round 30 |
|---|---|---|---|
| "40m", default codec rates | .725 | .736 | .742 |
| "40m", uncompressed | .731 | .737 | .742 |
| "small" | .740 | .760 | .778 |

So the codec was not the cause: at round 30 it cost .001 on the mean and at most .003 on a task.

## A rate per tensor

The filter is the same in both encoders and the input layer has the same fan-in, yet in "40m" both had a ninetieth of the rate.
A round of "40m" takes 90 core-seconds at 24 sites, so the sweep used a proxy with its depth and its output matrix: 8 blocks of
192 × 448, 1.4M parameters. The proxy stalls in the same way.

The starting rule scales a matrix's rate by the fan-in of its counterpart in "small" over its own, and a projection's also by
1 / the block count. The table gives further factors on that rule. Single runs on `default24-0`, with a throw-away optimizer.

| Filter | Input | Expansion | Projection | Output | Round 5 | Round 10 | Round 20 |
|---|---|---|---|---|---|---|---|
| "small" | | | | | .734 | .767 | .788 |
| One rate, by the count | | | | | .715 | .738 | .749 |
| 1 | 1 | 1 | 1 | 1 | .725 | .750 | .779 |
| 1 | 1 | 0.35 | 0.35 | 0.35 | .737 | .762 | .784 |
| 1 | 1 | 0.12 | 0.12 | 0.12 | .736 | .759 | .778 |
| 1 | 0.35 | 0.35 | 0.35 | 0.1 | .733 | .760 | .783 |
| **1** | **1** | **1** | **0.35** | **0.03** | **.737** | **.769** | **.789** |
| 0.03 | 1 | 1 | 0.35 | 0.03 | .718 | .745 | .766 |
| 1 | 0.35 | 1 | 0.35 | 0.03 | .734 | .765 | .786 |
| 1 | 1 | 2.5 | 0.35 | 0.03 | .729 | .769 | .789 |
| 1 | 1 | 1 | 1 | 0.03 | .731 | .764 | .787 |
| 1 | 1 | 1 | 0.12 | 0.03 | .738 | .770 | .789 |
| 1 | 1 | 1 | 0.35 | 0.1 | .736 | .769 | .789 |
| 1 | 1 | 1 | 0.35 | 0.01 | .738 | .770 | .789 |

By itself, at round 20, the filter's full rate gains .023, a slow output matrix .008, the input layer's full rate .003 and
slower projections .002. The optimum is flat, so it was applied to "40m" without a sweep at that size.

**Chosen** (commit e6bcb9a): the bold row, which for "40m" is 0.125, 0.006 and 0.004 of the base rate. On seed 1 "40m" then
reached the target at round 23, like "small". On seed 2 it led "small" at rounds 5, 10, 15, 20 and 25, and was stopped at
round 26, short of the target; "small" needs 29 there (`docs/quality.md` at 63de519).

**Wrong guess:** that fan-in scaling is enough. It leaves the output matrix 10 times too fast.

**Open.** A third seed, 240 sites and long runs at "40m". Large custom encoders still have one rate, and may stall in the same
way. No GPU was available: `benchmarks.quality.devices` and the suite's `device` key have run only with the CPU as the device.
