# What a restore must not undo or touch

## Replaced site keys

**Problem.** After a restore of an older backup, a leaked key worked again, and the site's new key did not.

The administrator never learns the new key, only the invitation's token hash, which `admin/invitations/` now records.
That suffices to drop the old key. For readmitting the new one:

| Option | Outcome |
|---|---|
| A new invitation | Safe, but the site stays locked out until someone sends it |
| Make the used invitation valid again, or a secret derived from it | Whoever kept the invitation file could take the site's identity |
| **An enrollment proof** | The coordinator signs (site, key, token hash), and the site presents it in `accept-epoch`. It is no secret, and fits only the newest invitation |

Only the current signing key's proofs count, because a retired key may be stolen. A running site renews its proof.
Invitations that 0.1.0 issued after the backup are unrecorded, so take a backup after upgrading.

## Drills

**Problem.** A test restore moved `admin.toml` to epoch 2, and the next replacement replica could not join.

An option alone leaves the default harmful. Switching `admin.toml` when the new cluster first answers would adopt a drill
during a short outage of the real cluster. A real restore already requires the old replicas to be stopped, so a ready
cluster implies a drill. `replace` also takes the epoch from the running cluster.
