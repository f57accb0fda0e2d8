# One set of round decisions for the leader and the in-process federation

## Problem

`RoundMachine` decided without I/O when to seal and finish a round. The other decisions were inside the leader's coroutines: what goes into a plan, when to idle, and what a refusal
passes to the next round. `InProcessFederation` had its own copy of most of them, and the copy had drifted:

| Decision | The leader | In one process |
|---|---|---|
| Suspensions in one round | At most 32 | Any number |
| A forgotten site's noisy counts | Leave the plan | Stayed in it |
| `settings.definitions` | Not in a plan | In every plan |
| Answers to a round without its quorum | None | Two |
| Idling | After three quiet rounds | Unknown |

## Options

| Option | Outcome |
|---|---|
| Run `RoundDriver` on a metadata store in memory | Not built. It needs an event loop, blobs and signatures, and experiments call `open_round`, `create_payload` and `commit_round` one by one |
| One class that owns the records and returns commands, like etcd's `Ready` | Not built. Any replica can take over at any step, so the state must be the stored `RoundRecord`, and the class would only wrap it |
| **Pure functions from records to records** (`transitions.py`), beside `RoundMachine` | Chosen. The leader writes each result with a compare-and-swap, and the in-process federation assigns it |

The in-process federation now describes its sites as `SiteRecord`s, and asks `RoundMachine` which sites and how many answers a round waits for. Its time stands still, so it exercises no timeout.
Three inputs are still its own: the key holders are the first three members, the quorums' floors are those of the last plan, and a site without an update in the last version counts as offline.
It also ignores `minimum_site_count` and `last_version`, because the caller decides whether a round runs.

## Result

Two federations of 3 and 7 sites ran 30 rounds each, with absences, a refusal, a retraining and a forgotten site. Their model hashes, learner states and head records equal those of b20ce847.
The change adds 141 lines: describing the sites and the stopped clock takes more than the copies did.

## Smaller changes

| Change | Effect |
|---|---|
| `SealedRound` indexes the subject counts, in place of a class variable that kept the last plan | At 5,000 sites with 7 of 14 tasks each, those look-ups take 15 to 20 ms of CPU, from 36 to 46 (the look-ups alone, three alternating runs, a loaded machine) |
| `compute_transfer_seconds` | It replaces four conversions of bytes and kilobits. Each caller keeps its own bounds on the rate, because they answer different questions |
| `mtfed status` prints the replicas' messages after its first failed pass | It still takes 15 s or more to fail on a halted cluster. A shorter timeout would also fail during an election, and a client cannot tell the two apart |
