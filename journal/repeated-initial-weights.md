# Each challenger sent the initial weights again

**Found by** an independent test of custom encoders on slow links.

**How it showed.** With a custom or pretrained encoder of 40M parameters, every restart began with a step of 160 MB, which takes 21 minutes at 1 Mbps. At continuous pace, a task whose sites had such links never got a head,
and `revoke --forget` removed one that it had. At the fixed pace those sites missed the first rounds of each challenger, and their return started the next: one `admin retrain` was followed by two more cycles in 300 s.

**Cause.** No seed determines such weights, so the step has their values. Each site had downloaded them as version 0, and deleted them.

**Fix.** A site keeps version 0 and the migrations' steps in `initial/`. For a step that has the size of a restart, it applies the migrations to version 0, encodes the step, and compares its hash with the signed one.
It downloads the step only if that fails, and then keeps it as the start of later derivations. After a snapshot it fetches the migrations that it skipped. The choice between steps and a snapshot counts a held step as free.
A replica stores equal steps as hard links, and acknowledges a step whose bytes it has at the first piece.

| Option | Result |
|---|---|
| Derive the step's bytes at the site | Chosen. No format changes, a step still defines its version by itself, and restarts of earlier releases are free too |
| A step that names the initial weights by their hash | Not built. Every reader of steps (sites, replicas, audits, exports, backups, checkers) would need a second input. It would save the first transfer between replicas, and 160 MB per restart in a backup |
| The initial weights as a part of every model | Not built. Every snapshot and export would grow by 160 MB |
| Create the weights at the site from the module and the seed | Not built. PyTorch does not promise the same bits on every CPU, and pretrained weights have no seed |

**Tests.** `tests/site/test_held_weights.py`. With an encoder of 8.2 MB and links scaled to match, the rare task gets its head in version 43, and again after `--forget`. One `admin retrain` is one cycle.

**Cost** (calculated). A site of such a federation stores the weights once more, and the steps of migrations. A site that started from a later snapshot, or under an earlier release, downloads the weights once, at its first restart.
[The cycle waits for it](cycle-without-a-downloading-site.md). A backup and an audit still read each restart's step.
