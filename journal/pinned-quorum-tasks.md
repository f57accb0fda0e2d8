# One rule for quorums: a site's tasks are pinned

**Problem.** Revoking an absent site and enrolling it again lowered an added task's quorum from 5 to 4, and the rare head trained with 3 of 7 sites down. It was one more bug of its kind, after those in
[quorums without the administrator](quorums-without-the-administrator.md) and [the first quorum of an added task](first-quorum-of-an-added-task.md).

**Cause.** Whether a site counted was inferred from its key, its revocation, its label counts, its withdrawal times, its loss generations and its checked tasks. Each transition changed some of those, and had to compensate.
By reading, a revocation alone could do it too, for a site that had enrolled without a task, and so could a restore that clears a key.

**The rule.** A record stores the tasks toward whose quorums the site counts in the current generation of the settings. Every change first pins them, and then changes any other field freely.
One function removes a task, and only for the site's own statement. A new generation, which only `apply` and `exclude-absent` start, derives them anew.

| Option | Why not |
|---|---|
| Mark only a first enrollment as checked | It fixes this script, and leaves the kind |
| Never lower the number within a generation | A site that excludes a task by its policy would keep that head stale, and the earlier entry found an error in bounding the losses by it |
| A list of sites per task in the round's record | About 300 kB at 5,000 sites, written three times a round (calculated), and a revocation between an `apply` and the next round would escape it |
| That list in the settings' record | The quorums would then read no field that a transition changes, which is stronger. But `apply` would need a condition on every site's record |

**Stored state.** `loss_generations` is still read, and no longer written. A departure that an earlier release stored is not pinned, so that an undated one keeps its effect.

**Tests.** `tests/coordinator/test_quorum_rule.py` runs seeded sequences of 144 transitions on a real store. All three seeds fail on the former code. `tests/cluster/test_quorums.py` is unchanged.
