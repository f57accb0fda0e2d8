# Replacing a majority locked out an intact replica

**Found by** an independent test of the operator's tools, which followed a misleading sentence of the README.

**How it showed.** Two of three replicas were down, and both were replaced. The cluster halted, as it must with two empty disks. One predecessor then returned intact, and exited as replaced.

**Cause.** A running successor confirms its generation before it has joined, so that a predecessor that still leads stops.

**Fix.** Once a supervisor has seen that no majority has the metadata, it prefers a predecessor with a log to a successor that has never joined. That ends when its member has caught up. The halt's message names this remedy.
Safety does not rest on those confirmations, which a restart also forgets: a successor that has joined has fenced its predecessor in etcd. `replace` itself cannot refuse, because it must work while no replica answers.

**Cost.** None. **Test.** `test_an_intact_predecessor_ends_the_halt_after_a_majority_was_replaced` in `tests/storage/test_cold_start.py`.
