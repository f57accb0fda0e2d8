# Recorded weaknesses that stay

A reading of this journal listed these as open. Each was compared with today's code. None was run again, and the reasons below are arguments, not measurements.

| Weakness | Why it stays |
|---|---|
| `exclude-absent` takes a site for absent whose gateway is over 60 s slower than another's | The replicas receive the same requests whether that site runs or not, and the command exists to go on without sites that do not. Any longer time moves the fault to a slower gateway. The command names the sites, and each returns by itself |
| A fault that only real rounds show ends an exclusion | Only a real round can show it, and the site must be a member for that. [A member that does not count](declining-site-undid-exclusion.md) let a rare head train on 4 of 7 sites |
| The loss of a random third of the sites refuses 26% of the rounds that it hits | Two of three key holders must answer, and [more hardly help](key-holder-regions.md) |
| A power loss of all sites refused two rounds | The keys are only in memory, so the first is inevitable. A silent site counts as running until its timeout, and waiting that out would take longer than the second refusal's 7 s |
| `below_class_minimum` refuses one round, also without a fault | Only the key holders can add the class counts, and only once the updates exist. [Both remedies](independent-fault-check.md) expose labels, or keep small sites out of the encoder |
| No round opens with under three sites after five invitations | [The masks must not turn off](masks-turned-off.md), and they need three key holders |
| An added task waits for absent sites | [They may have its labels](first-quorum-of-an-added-task.md), and `exclude-absent` ends the wait |
| A head waits for up to 6 hours after a fourth crash, and for a week beside a site that misses every training deadline | Training can itself cause both, and then [each attempt is futile](return-attempts.md). A longer deadline for one site is one for the round, because no late update is rebased. An alert names the site, and a longer `round_seconds` ends the wait |
| A round at continuous pace leaves out one straggler in 100 | [By design](early-sealing.md), and never a site that a head needs |
| The audit compares no heads across a migration, and recomputes only recent versions | A migration's step has no values for heads, but for the means of removed outputs, and the audit rebuilds its result. Older updates are deleted |
| Replicas trust their peers' partial sums | A malicious replica is outside the fault model, and the audit recomputes from the updates |
| The history checker misses a rollback in memory without a request | Nothing outside the process [can observe it](checker-missed-a-brief-rollback.md) |
| After a kill during an import's moves, a reader without write access waits for the next command | It reads nothing wrong. [An overlay](import-batches.md) could avoid the wait, and was not built |
| Another program can read an export's files from two versions after a crash | No rename replaces two files, and [the directory cannot be exchanged](interrupted-export.md) |
| A site that is stopped just after an installation exports the previous version, with a warning | [Each round would have to wait](site-export-order.md) for the manifest and a flush |

Three others were already fixed: [a reload that missed rounds](working-site-starved.md), [a wrong list of tasks below the minimum](wrong-answers.md) and [the loss of a worker](lost-worker-halted-a-bare-majority.md).
