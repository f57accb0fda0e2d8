# Lending

**Replaced** by [training-round](training-round.md), and then by [summed-heads](summed-heads.md): related heads now shape a head's prior.

**Problem.** A task with a few hundred labels should gain 0.015 AUROC from related tasks, against no lending and against shuffled
affinity, without any delta crossing between heads. Prototype figures: a head prior, distillation and weight lending were all within
noise; lenders' logits as regressors gained .006 to .011 on a frozen encoder.

Two sources shaped the options. [MOCHA](https://ar5iv.labs.arxiv.org/html/1705.10467) learns related models jointly in a
federation. [Tripuraneni, Jin and Jordan](https://object.cloud.sdsc.edu/v1/AUTH_da4962d3368042ac8337e2dfdd3e7bf3/ml-papers-txt/ICML/2021/provable_metalearning_of_linear_representations__99870f6f.txt)
learn features from many tasks and then fit only a head for the new one. Only their abstracts were read.

The tables are single tuning runs at 40 sites, with noise of about .005. "PhysioNet" is hospital mortality cut to 300 labels at
5 sites. The other columns are the synthetic scarce task, with 300 labels. `docs/quality.md` at 63de519 has the final measurements.

## How much is there to gain?

A frozen encoder, trained without the task; exact logistic regression on random labels; the mean of 10 draws. The prior's
covariance is isotropic, plus one rank per other head, weighted by affinity⁴.

| Labels | Prior | `default` | `sparse` | `nonlinear` | PhysioNet |
|---|---|---|---|---|---|
| 100 | Isotropic | .786 | .745 | .702 | .817 |
| 100 | With lenders | .814 | .774 | .745 | .833 |
| 300 | Isotropic | .839 | .780 | .777 | .838 |
| 300 | With lenders | .842 | .790 | .793 | .843 |
| All | Only the span of the other heads | .833 | .797 | .789 | .843 |
| All | None | .873 | .842 | .829 | .871 |

So against a well-regularized head, knowing the related heads is worth about .03 at 100 labels and .009 at 300. The other heads'
span holds no more than 300 labels find by themselves. A whitened isotropic part, one mean direction for all lenders, and powers of
2 or 8 changed the mean by under .002.

## Designs in the federation

Before the server's step was whitened (round 72; PhysioNet round 36, the mean of two seeds):

| Design | `default` | PhysioNet |
|---|---|---|
| No lending | .805 | .751 |
| Head decay ∝ 1 / label count, no affinity | .814 | .723 |
| Lower encoder weight for scarce tasks, no affinity | .814 | |
| Both | .823 | .756 |
| Pull toward the affinity-weighted mean of the lenders | .802 (strong: .749) | .819 (strong, lower weight) |
| Pull toward the ridge projection on the lenders | .812 (strong: .794) | .823 (lower weight) |
| Gaussian prior with lenders, and the lower weight | .810 | .830 |

- Most of the loss without lending is the encoder memorizing the few labels. Head decay alone makes that worse on PhysioNet:
  the encoder fits what the head may not.
- A hard pull costs every task that has its own signal: up to .07 on the tasks with 3,800 labels.

With the whitened step (round 50, or 60 where marked \*):

| Design | Commit | `default` | `sparse` | `nonlinear` | PhysioNet |
|---|---|---|---|---|---|
| No lending \* | | .812 | .810 | .742 | .806 |
| Prior, precision 1 / (1 − affinity²) \* | 136f118 | .815 | .799 | .759 | .847 |
| The same, shuffled affinity \* | | .821 | .812 | .771 | .836 |
| Lower encoder weight only | | .805 | .818 | .760 | .822 |
| Prior only, precision 0.3 | | | .821 | .761 | .820 |
| Both, precision 0.5 | | .815 | .815 | .770 | .839 |
| Plus a head rate of 35% | 4e96d45 | .816 | .815 | .770 | .845 |
| The same, shuffled affinity | | .818 | .820 | .771 | .835 |
| **The prior's covariance as the step's preconditioner** | 291130e | .824 | .815 | .767 | .847 |
| The same, three times the lenders' variance | | .821 | .812 | .763 | .842 |

**Wrong guess.** A precision that grows with the affinity is what the Gaussian model prescribes, and it lost to shuffled affinity.
Lending makes the head more like its lenders, which raises the affinity, which raises the precision.

**Chosen:** the preconditioner. It ties with the separate step on the prior, needs no linear solve, and converges faster along the
lenders: the slow head of 4e96d45 gained nothing in a 15-round test with a perfect lender. Its fast steps raised the calibration error
of tasks with thousands of labels, so they now fade with the label count like the other parts.

**Why shuffled affinity is hard to beat.** Twelve of the 14 synthetic tasks share six factors, so a random row of the matrix still
names useful lenders. It also still lowers the encoder weight and regularizes the head, which need no correct affinity.

**After the final measurement.** The defaults gained head decay, dropout and a fading task balance after this tuning. They removed nearly all of
lending's gain on PhysioNet, from .04 to .001, by lifting the run without lending.
