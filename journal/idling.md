# Idling after convergence

## Problem

At continuous pace, a converged federation committed 2,588 validation versions in 15 minutes. Each is stored forever.

## Design

The leader still plans the next round. If that would be the fourth validation round since the last change of the settings or of a site's record, it writes `is_idle` instead. The label checks need the second and third.
Planning first means that no trigger of a cycle is repeated here, and none can be missed.

| What changes | How it wakes the federation |
|---|---|
| A command, a registration, a revocation | Its revision is above the one from which the last round was planned |
| A site's files, its start or its return | Its poll has `requested_round`, and the replica clears `is_idle` |
| Nothing | One round every 10 minutes shows absences, and ends deferrals, which count versions |

A site cannot say that its labels were revised: that flag is a masked sum, and a release under a budget. It says only that it has loaded its files again, whatever they contain.

| Option | Outcome |
|---|---|
| Only longer and longer intervals | Not built. A correction after a quiet hour would wait 10 minutes |
| Idle when two versions have the same learner state | Not built. Any absence changes that state, and most rounds have one |
| Requests in the liveness reports | Not built. The status and the polls of every replica need to know, and a record gives that |
| Idling at the fixed pace too | Not built. It would save 144 empty versions a day, and change what `round_seconds` promises |

A federation with a `last_version` does not idle, because its user waits for that version.

**Wrong guess:** a site first asked only once between two of its updates, so that a hopeless one could not keep the federation awake. A slow site that joined during its backoff then used its one request in vain, and stayed out for 10 minutes. It now asks again after 15 s, 30 s, 60 s and so on.
