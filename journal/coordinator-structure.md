# The coordinator's structure

**Partly replaced:** the two failover loops are now one, in `protocol/failover.py`.

**Problem.** The coordinator was one flat directory, and most handlers and jobs took a `Node` that held every component.
No signature said what a module used, and no rule could order the modules.

| Option | Result |
|---|---|
| One `Protocol` per consumer, all satisfied by `Node` | Not built: the same object would still travel everywhere |
| Only `api/`, `rounds/` and `blobs/` | The view, peers, election and credentials belong to none, and all three need them. They became `cluster/` |
| Constructor parameters, connected in `replica.py` | Chosen. The cost is constructors of up to 11 parameters |

The driver gave its commit to `RoundCommitter`, and maintenance gave its aggregation to `RoundFollower`. Two dependencies
pointed up the new layers: the peer API's liveness messages moved to the site monitor, and `create_rebuilder` moved from the
aggregator to the history. `lint-imports` checks the order.

**The two failover loops stay.** The administration client tries every replica at least once and reports each failure. A site
shares one current replica between its tasks, rotates its keys and grows its timeout. A common loop would change one of them.
