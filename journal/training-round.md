# The training round

**Partly replaced:** its heads by [summed-heads](summed-heads.md), its cycles by [training-cycles](training-cycles.md), its step sizes by [small-sites](small-sites.md), and its "40m" by [wide-encoder](wide-encoder.md).

This entry replaces the designs of [local-optimizer](local-optimizer.md), [server-optimizer](server-optimizer.md) and
[schedule](schedule.md), and parts of [lending](lending.md) and [faulty-sites](faulty-sites.md).

**Problem.** Release 0.1.0 was fitted to synthetic cohorts with prevalences of 12 to 60%. On PhysioNet 2019 in 240 small
sites, a 0.9% outcome scored AUROC .59 against .73 for pooled logistic regression, at an eighth of the true risk. Each site
normalized its own Adam step, so a site without a positive pushed as hard as one with positives. Versions also got worse
with time, and sparse diagnosis codes were hardly learned.

**Method.** Tuning used seed 0 of `default`, `nonlinear`, `sparse` and `hospital`, and PhysioNet's training subjects, of
which 30% served as the test set. The reported PhysioNet test set scored only baselines during tuning. Every cell below is
one run. It is the mean score minus the pooled model's, ×1,000, at round 10; after a slash follows the worst task, scaled
so that -20 is the target. Differences under 3 are noise, and under 15 for PhysioNet's worst task. There were several hundred.
A planned search on a GPU did not take place, because none was available.

## What failed

Throw-away implementations, without the codec.

| Design | Result | Why |
|---|---|---|
| One gradient per round, whitened at the site, with normalized and orthogonalized server steps | `default` -53 to -169, about a linear model; 7 of 16 runs diverged | The linear part oscillates, and hides the nonlinear part's gradient |
| The same with separate linear and even branches, on pooled data with exact Newton heads | -30 at best | Nine gradients are too few to learn features |
| Local Gauss-Newton: steps on the linearized model, with function-space rates, exactly linear in the errors | `default` -18; 24 sites -13; `hospital` -167 to -221 at first; PhysioNet -14 to -60 | It has no bias, but needs a server gain at the edge of stability. One sweep diverged in about 50 of 60 runs. Rare outcomes overshoot in the logit |
| A case-control weighting of negatives in that design | Stable, but predicted over observed was .45 to .8 | |
| Weight decay inside the momentum | Better in the linearized design; -43 against -13 with ordinary local steps at 24 sites | |
| Labels shrunk toward the prediction, and the delta scaled up | -119 at 24 sites | |
| A fixed temporal filter only | Pooled -3 on `default`, -8 on `nonlinear`; a first form lost 14 to 22 | Sums over time bins weigh a level by its precision. That became the fixed part |
| Releasing the newest encoder with heads fitted to the previous one | Equal once the rate has decayed, but -30/-150 against -16/-42 at round 8, and predicted over observed .71 against .86 | The encoder's mean output moves in every round |

The first product code had that last fault by mistake: it fitted the heads to the released encoder. An independent review
found it, after several sweeps had been run on it.

## What was chosen

| Part | Evidence, each changed alone |
|---|---|
| Short local steps, relative to each tensor's initial RMS | 4% of the RMS: PhysioNet -6; 8%: -37; 15%: -47. `nonlinear` in the product: 4.4% -24, 2.4% -18, 1.4% -23 |
| A server rate of 1.4, not 2.4 | PhysioNet -8 against -61: a mode that the local steps fit completely oscillates above about 1.4 |
| The errors' ratio in the step size | No measurable effect at 42 sites (-37 with, -26 without, in a setting that overfitted). It is kept because it removes the known cause of the bias |
| Input whitening at the site | 24 sites: -23 with, -35 without. A damping of .002 for all matrices gave -12, and .02 gave -7 |
| A higher rate for inputs that are seldom nonzero | The rare task of `hospital`: -319 without (with another activation and decay), -22 to -46 with. Scaling those codes by 2.5 in the architecture gave -186 |
| Whitening at the coordinator | 24 sites: -13 with, -19 with little. A custom MLP on PhysioNet: -40 at a damping of .1, -10 at 3. So the damping falls with the event count |
| Gated units with random gate biases | `nonlinear`: -18; SwiGLU -19; twice the biases -22. SwiGLU was 3 to 5 worse on the other cohorts |
| Losses scaled by curvature, and faster training heads | PhysioNet's worst task: -18 became -8, and -2 with the heads' rate alone |
| Half weight at 30 events | The rare task of `hospital`: -14 at 60, better than -6 at 20 |
| Decay and cycle length from the event count | PhysioNet needs about .3 a round (falls of .010 against .036 at .16); 240 sites need about .1 |

**The lagging encoder.** An averaged second encoder, as in the prototype, would double every snapshot and a replica's
memory. The version holds the compressed step instead, and applies it one version later. Averaging itself gained nothing
once the rate decays fast.

**Cycles.** No constant rate had a good fixed point on both PhysioNet and the synthetic cohorts, so the encoder does stop
on unchanged data, and restarts on evidence. On a cohort of 2,000 subjects, the first schedule overfitted (R² .42 at version
10, .22 at 120), and then read its own rising loss as a shift. So the rate now scales with the event count, falls when
scores fall, and a shift is looked for only after the decay. A threshold of 0.1 standard errors lowered the rate on privacy
noise alone; it is 0.25.

"40m" at 8 sites lost up to .028 in 100 versions, with five tasks at their worst in versions 50 to 52. That suggests a cycle
started by a slowly rising loss; the run's rates were not inspected, and "small" on such a cohort started none. References now
follow a gradual rise for 70 rounds. The "40m" run was not repeated.

Doubling the cycle's length was worse at 240 sites: -11 against -6 on `default` at round 30, and 5 lower on `nonlinear`. A task
exponent of .6 or 1, more dropout, and a weaker prior did not help there either.

**Lending.** Narrowing a head's prior by its measured affinity fed back: the rare task at 24 sites fell to -40, against -10
without lending. Only declared relations narrow it now. A correlation measured on 100 labels cost an unrelated task .015, so
measurements are shrunk by their label count.

**Faulty sites.** Clipping against the median norm biases a rare outcome, whose positives are at the sites with the largest
norms, so the reference is an upper quantile. Weighting a head delta by the count that its norm implies took the cost of
overstated counts on the rare task from .020 to none. With two sites that rule locked in (-.066): the head moves toward
the favored site, whose norm then falls. It now needs four.

## Open

- `nonlinear` stays about 15 below pooled, and its worst task about 33, under every constant that was tried.
- A LayerNorm MLP overfits PhysioNet's rarest task within a few rounds, and weight decay does not regularize it. Dropping 20%
  of the codes (-7 against -40) or multiplicative input noise (-18) helps, but would change what a custom encoder is given.
- Wide custom encoders can have a very poor version 2, after the first and largest step.
- Tuned FedAvg with this local work and these Newton heads is nearly as good at 24 sites. Most of the gain is at the site.
