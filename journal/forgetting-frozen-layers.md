# `revoke --forget` kept the layers that a migration had frozen

**Found by** an independent test of large encoders. After such a migration, the promoted model's weights for the revoked site's own codes had a correlation of .9 with what it had taught.

**Cause.** The migration stores the trained values as constants of the specification, and a restart resets only the trainable vector. Unfreezing did not help: that step carries the same values, so they became "initial" weights.

**Fix.** `codec/untrained.py` follows version 0 through the migrations, and tracks the untrained value of each constant that was once trainable. A restart uses those for an unfrozen tensor. Before each round that is to forget a site, the leader compares them with the constants in force. If they differ, it commits a migration that gives them to a challenger only. `apply` refuses to freeze a layer during a forgetting, because the promotion could come between the plan and its commit.

| Option | Why not |
|---|---|
| Refuse to freeze trained layers | It removes a documented change, and helps no federation that has made it |
| Refuse `--forget` | The hospital's request stands |
| Send the migration from the administrator's command | A restore forgets again without that command, and a crash can separate the two requests |
| Store the untrained values in the freezing step | Stored steps lack them |

**Cost.** One more version. The layer stays frozen at its initial or pretrained values, so the new model can be worse until it is unfrozen. A step maps no entries of a constant, so one whose shape has changed gets random values with the same mean and variance, and a pretrained one does not follow reordered codes. A site downloads the initial weights once more after a layer was frozen and unfrozen.

**Tests.** `tests/cluster/test_frozen_layers.py`, and `tests/model/test_untrained_weights.py`, in which two histories with different updates must restart from equal weights.
