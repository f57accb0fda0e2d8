# The built-in encoders

**Partly replaced.** [training-round](training-round.md) gave "small" its gated block, and [wide-encoder](wide-encoder.md) has today's "40m". The temporal filter remains.

**Problem.** The encoder must use static features, time order and missingness, have about 100,000 parameters, and cost
about 10 ms per site and round, because every learning experiment pays that 240 times a round.

All figures are single tuning runs (cohort seed 100) with throw-away variants of the module; differences under 0.003 are noise.
"Mean" is the mean test AUROC or R² over the 14 tasks.

## Pooled training

AdamW, 2,000 steps of batch 256, averaged weights, `default` cohort. The first version (commit 48f4fb0) was a residual MLP
on all 14 channels of every code, with LayerNorm on its output.

| Variant | Mean at step 250 | At 2,000 | Rare task at 2,000 |
|---|---|---|---|
| First version | .756 | .819 | .837 |
| Without the output norm | .780 | .818 | .837 |
| ReLU for SiLU | .762 | .818 | .838 |
| Dropping 15% of the codes | .749 | .815 | .841 |
| A linear filter per code, 14 to 4 channels | .736 | .823 | .846 |
| One linear filter for all codes | .750 | .826 | .847 |
| The same plus a shared MLP | .756 | .828 | .847 |
| No norm, a fixed filter (level, change, trend, range, count, recency) | .761 | .815 | .838 |
| No norm, that filter plus a learned linear one | .784 | .822 | .844 |
| No norm, that filter plus the linear one and the MLP | .790 | .824 | .845 |
| No norm, no hidden layer | .734 | .764 | .794 |

GLU, two blocks, saturating the inputs and dropout on the hidden layer gained nothing.

## Federated training

40 sites, round 60, the aggregation defaults of commit c925dc5. Each row changes one thing from the row it is indented under.

| Variant, `default` cohort | Mean at round 20 | At 60 |
|---|---|---|
| First version | .693 | .769 |
| · Without the output norm | .748 | .788 |
| · · Fixed plus learned linear filter | .751 | .798 |
| · · · Width 64 and hidden width 512, for 96 and 256, and no output matrix | .762 | .803 |
| · · · · Plus the filter's MLP | .771 | .805 |
| · · · · Width 32, hidden width 1,024 | .735 | .793 |
| · · · · An output matrix again | .748 | .797 |

On the `sparse` cohort, where most bins are empty, the filter matters more: .750 without one, .757 with the linear one and
.764 with the MLP. The MLP makes a round about 25% slower.

**Chosen** (commit 9f5fe41): the fixed filter with both learned corrections, width 64, no output norm. One `train` call takes
9 to 11 ms, best of 30 on a busy machine.

**Wrong guess.** The output norm was meant to make the heads' rate independent of the encoder. It halved the early progress, and
normalizing the heads' step gives the same independence ([local-optimizer.md](local-optimizer.md)).

## PhysioNet 2012

Hospital mortality at round 60, 24 sites with 4,666 training labels, the defaults of commit 6fdd31f. The held-out set was
visible during these runs. The architecture hardly matters here; overfitting does.

| Variant | AUROC | Calibration error |
|---|---|---|
| No regularization besides weight decay | .864 | .015 |
| **Dropout 0.15 on the filter's output** | **.867** | **.011** |
| Dropout 0.3 | .865 | .018 |
| Dropping 10% of the codes | .867 | .017 |
| Dropout 0.3 on the hidden layer | .866 | .015 |
| Gaussian input noise of 0.2 | .863 | .013 |
| Inputs saturated by tanh | .865 | .019 |

Before the decay followed the label count, the same task peaked at .854 (half of the held-out set) and fell to .829 with a
calibration error of .068.

## Custom encoders

- Trainable parameters are views of one flat vector that exists only during a call, so an idle trainer holds no model.
- Data-derived buffers are found by running one training batch and comparing every buffer, not by layer type. That also
  catches a hand-written running maximum, and allows a BatchNorm that is frozen in evaluation mode.
- Constants could have been left to the factory and checked by hash alone. A sinusoidal table or a seeded normal draw can differ
  in the last bit between CPUs, which would lock a site out. So they travel in the definition up to 4 MiB.
- With PyTorch's default of one thread per core on a busy machine, scoring 5,000 rows took over 60 s instead of under 1 s.
  Inference now uses one thread per 5 million parameters.
