# Later cycles as challengers

Figures are measured with the "small" encoder and the default noise, unless marked. Skill is the held-out fraction of a
constant's squared error that a head removes, in thousandths.

## Problem

A later cycle continued the served model at a quarter of the rate, and every version of it was what users got. Eight known
issues came from that and from the rules around it: the ranking of versions, return attempts, the shift test, the divergence
reset and the measurement rounds after an upgrade, 750 lines in all.

- A late task or a small pilot ended with as little as a third of a new federation's gain.
- A cycle on wrong data degraded the model for everybody, and the ranking compared scores of different data.
- Corrected labels started no cycle: the test of the validation loss had no power with 110 subjects. New codes hardly move that loss at all.
- After `revoke` and `retrain`, the encoder's weights correlated .991 with the former ones.

## Where the challenger lives

| Design | For | Against |
|---|---|---|
| The version chain is the training lineage, a restart is a version without updates, and each manifest names the served version | Snapshots keep their size | Every reader of "latest" must follow the pointer, and one that does not gets an untrained model. Sites must retain a second version for the comparison. A restart changes stale heads, against P4. After a loss the chain ends in the loser, which validation and the next anchored cycle then use |
| The version is the challenger, and holds the incumbent inside | No retention, and small steps for promotion and rollback | Readers still need the pointer, and P4 still has an exception |
| **The version is the served model, and holds the challenger as training state** | Exports, sites, tags, `predict`, P3 and P4 are unchanged. A discard restores the earlier model hash | Snapshots and exports double during a later cycle |

Only the third was built. At 40M parameters, hashing a version takes 0.11 s of CPU in place of 0.055 s during a later cycle. A site also
writes 320 MB in place of 160 MB per version (calculated). A built-in encoder's restart is a step of a few bytes. Any other one's has the
initial weights, which are those of version 0 after all migrations, so that no update has affected them.

The first cycle trains in place, and its rounds are those of before. A trigger during it still extends it.

## Restart or warm start

`benchmarks.challengers --warm` trains a first cycle on earlier data, and then one on all of it.

| Data | Heads | New federation | Incumbent | Restart | Warm start |
|---|---|---|---|---|---|
| 40 random configurations | 95 | 102 | 81 | 109 | 112 |
| 16 with ε = 8 | 33 | 94 | 55 | 92 | 89 |
| `natural-12`, from a quarter and from three quarters of the subjects | 12 | 189 | 178 | 187 | 186 |
| An interaction, after a pilot of 200 subjects; three seeds | 3 | 210 | | 214 | 118 |
| An interaction, as a late task; three seeds | 3 | 210 | | 208 | 76 |

These ran on a draft of the finishing rounds. The first row's means are above a new federation's because of two heads that
collapsed in that draft. I expected the restart to win broadly, and a warm start to win under a budget. Neither holds: with
mostly linear signals they tie. The restart wins where the encoder must find a new nonlinear feature, and it also replaces a diverged
model, an earlier release's and a forgotten site's without any rule for those.

It costs time. A warm cycle reached a new target in 4 to 12 rounds, and a challenger is served only after 21 to 36 (calculated from the phases).
Promoting earlier would serve heads without their finishing rounds, which are overconfident.

The warm start remains for one case. A head below its quorum must stay bit-identical, so no restart can be promoted while its sites are away.

## The decision

A task's gain has a standard error of .007 to .017 for common tasks and of .11 to .28 for rare ones, at 9 synthetic sites. Most of the latter is the privacy noise.
A lower bound on a subject's term would lower that, but it clips mostly positives: calculated for a prevalence of 8% and a bound of .16, an informative head then ties with a constant.

The table has the simulated promotion rates with those 14 errors, and with a fifth of them in brackets.

| True gains | Sum of the raw gains | One prior: 0 or 5% ± 5% | **0 ± 1.5%, or 3% ± 3% if changed; wider beyond 3 errors** |
|---|---|---|---|
| One changed rare task gains 10% | .51 (.67) | .80 (.53) | .97 (.98) |
| All changed, and gain 1% | .53 (.70) | 1.00 (1.00) | .99 (.98) |
| All unchanged, and lose 5% | .29 (0) | 0 (0) | 0 (0) |
| All changed, and one precise task loses 10% | .49 (.35) | .87 (.01) | .03 (0) |

The middle rule was the first, in the commit "Train later cycles as challengers". On real processes it discarded the challenger that
followed corrected labels. Widening beyond 2 errors gave only .81 in the first row. On the 40 random configurations, all rules with a prior
serve the same mean skill as always promoting, and the raw sum serves 4 less, with 4 heads in place of 1 over 20 below a new federation.
So there the comparison gains nothing: it only protects against a harmful cycle.

A veto by any task with a significant loss was considered. It would block a large gain elsewhere for good, so such a loss counts five times instead.

A count of subjects within five standard deviations of its noise makes the gain unknown. With three, a federation without validation
subjects discarded a challenger on pure noise. With all gains unknown the challenger is promoted, because otherwise sites without
`reports_metrics` could never retrain. With ε = 8, that let 5 of 33 heads fall by over 20, as a new federation's would.

## Finding changed data

The site has the exact data, so it needs no statistical test. It keeps each sampled subject's last prediction time, mean label up to
that time, and a hash of the features then. Appends change none of those. The flag reveals less than the one it replaces, which showed
any change of the loss, and the sums of the loss's change are gone. A site with a budget sends no flag, since that would be a release.

A drift that only new subjects have is seen at 20% of growth, where the loss test could see it earlier.

## Returns

The first version had one exponential backoff per task. It made sites that crash twice wait, and gave sites that only validate several
futile cycles, so eight scenario tests failed. The kept rule needs two sets per cycle: the members that were down, and those that missed
every training round without being down.

A load test once saw a head stay outdated at its quorum for six versions. In 900 simulated rounds of release 0.4.3 with random outages, each of the
24 rounds that continued such a stretch was in the backoff, which has its alert. That run itself was not repeated. A test now requires that such a head starts a cycle
in the next round or has a retry version.

## Forgetting

Two federations whose revoked site had different labels end with bit-identical models and task states, once the sites' noise is
keyed alike. The incumbent still serves the sites' label check during that cycle, so it can affect whether a site withholds a task.

A head without its quorum cannot be kept, since it has the site's influence, nor be replaced, by P4. It is removed, which is the one
exception that the audit makes.

## Stale heads and linear paths

Once heads had linear paths, a warm challenger lowered a stale head's skill from 147 to 123, and four times the anchor's weight did not
help. The anchor's targets included the path and its outputs did not, so the encoder learned the path again. Without it the head keeps 144.
No comparison can show such a loss, because a head below its quorum has no sum.

## On real processes

Three replicas and 9 masked sites, two of them with ε = 8. Three of the rare task's 7 sites were killed during a challenger's training.

| Version | Event | Rare head | Its test AUROC |
|---|---|---|---|
| 23 | The first cycle has ended | | .780 |
| 58 | The challenger was discarded as incomplete | Identical, stale | .780 |
| 80 | A warm challenger was promoted, with a new encoder | Identical, stale | .787 |
| 110 | The sites returned, and a restart was promoted | New | .765 |

The mean score of all tasks was .776, .776, .773 and .777. That run preceded the finishing rounds and the final prior. The last row shows the limit: a rare task's
comparison cannot see a loss of .015.

## Release 0.5.0

At commit 3b21d3ca, 40 new configurations from seed 6000 have 95 heads. They end .001 below a new federation on average, 5 of them by over .01, and 3 end over .01 above it. At 4f9915aa, the 106 heads from seed 5000 had 2 and 9. The runs are not paired.
