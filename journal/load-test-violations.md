# Two violations of an independent load test were its own errors

An independent test runs a masked federation under random faults and commands, and judges the clients' record. On release 0.4.3, two of its runs each reported one violation. Their records were not kept, and a seed does not fix the interleaving.
Four new runs of 480 s on that release gave both kinds again. The first two had no partitions, like the original ones.

| Report | Runs | Cause | In |
|---|---|---|---|
| A round lowers a quorum without a cause | 2 | A task had been removed and added again. Every site counts toward an added task until it has looked for the labels. Sites that were slow or down reported that they had none after the first round, and the quorum fell, from 6 to 3 in one run. The manual says so | The test, which did not list that cause |
| After the last fault, no version has every site | 1 | A site had a privacy budget, and later lost its state with `site.toml`. The new file had neither the budget nor `allows_updates_without_budget`, so the site declined every round, and the status said so | The test, which did not consent again |

The first report could also come from a site that is revoked and enrolled again, which was a fault of the product. In both records the registrations alone explain the fall.

One run also logged a traceback at two replicas: uvloop's "Fatal error on SSL protocol", for a connection that was already closed. Nothing failed.

## The gaps of that test

| Gap | In the project's checker |
|---|---|
| It trusts `is_outdated` | A head may be outdated only if it has missed a version that changed the model. The exact rule needs the learner's rates, and how soon a cycle follows is no promise |
| It lets a masked update state its bounds in plaintext | Reported as a violation of P6 |
| It never removes a budget without consent | Does not apply: a simulation never changes a policy. The sites' own tests cover the refusal |
| It injects no partition without `nft`, silently | Does not apply: partitions are relays, and a fault that did not fire is reported |

The checker also compares a stale head's bytes in the challenger, and requires that the served model does not change beside one.
