# Stale protection

**Problem.** A stale head is frozen while the encoder moves on. Prototype figures: with all 7 rare-task sites away for 40 rounds,
the head fell from .809 to .781. It held .809 when the other sites distilled toward the last version at which it was fresh, and
distilling toward each round's base version was harmful, presumably because that target drifts too.

**Design.** The prototype's winner. Before its steps, a site runs the anchor version on the round's rows, once for all heads that went
stale at that version. Their outputs become soft labels in a loss of their own, which moves only the encoder. It costs one more
forward pass and one more version in memory per anchor.

The weight is `2 × training.anchor_strength` / the task count. The figures below are from release 0.1.0, which had half of that.
The first draft (commit 48f4fb0) used the task's share of the root label counts if that was larger; it was dropped unmeasured, because
the simpler weight was enough.

| The rare task's AUROC, 40 sites, tuning seed | Before | After 40 rounds, protected | Unprotected |
|---|---|---|---|
| `default` | .832 | .831 | .820 |
| `sparse` | .819 | .815 | .780 |

A site that lacks the anchor version skips the protection rather than the round.
