# Rounds ended before their sites could reconnect

**How it showed.** After a restart of all replicas behind a gateway, a sealed round was refused with `key_holders_lost` although its key holders ran, and an open one omitted a running site.
Once, after a partition, a round named keys that its holders had deleted, waited 48 s, and was refused.

## The timeouts started too early

They counted from the end of the replicas' outage. For the sites, the outage ends when the gateway notices, which took 29 to 35 s with a check every 15 s.

**Fix.** A round's timeouts count from the first site's return, as [`exclude-absent`](exclusion-before-reconnection.md) already did. Until then no next round could open anyway. A member that has been silent only since the outage is awaited
for 13 s more, and a key holder for the answer timeout. If no site returns within 5 minutes, the round ends, so that `pause` and migrations do not wait forever.

| Option | Outcome |
|---|---|
| A longer fixed recovery | Not built. It moves the fault to a slower gateway |
| Extend the outage itself until the first site returns | Not built. The status would call every site `unknown` for minutes when none runs |
| The 60 s of `exclude-absent` | Not built. Every outage in which a site really fails would cost a minute |

**Cost (calculated).** If two key holders fail during an outage of the leader, the refusal takes 30 s instead of 13 s. A site whose own gateway is slower than another's by more than these times cannot be told from one that is down.

## Old key offers

This was seen once, and its logs are lost, so the causes are from reading, and were reproduced only on the liveness table.
A site deletes a key once one round has named it and the next has not.

- Merging took the offer from the record with the newer request. A heartbeat has no offer, so one at a replica with an old table brought the old offer back. The newer *offer* now wins.
- A replica that was cut off counts its sites as running while they reconnect, with the offers from before. An offer is now named only if it is from the last two rounds, or the previous plan named it.

An offer from the second last round can still be deleted, if the leader has missed exactly one round of polls. Requiring the last round would close that, but after a migration the first three sites to poll would become key holders,
whatever their links. Keeping keys longer at the sites would expose more rounds to a later compromise.

**Tests.** The two gateway tests of `tests/coordinator/test_reconnection.py`; `test_a_key_that_its_site_may_have_deleted_is_not_named` and the test after it in `test_key_holder_selection.py`.
