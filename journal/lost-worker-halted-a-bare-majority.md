# The loss of a worker process halted a bare majority

**Found by** a reading of the [worker processes' design](worker-processes.md), and reproduced by the test below.

**How it showed.** One of three replicas had crashed, and a frontend or job process of another was killed. That replica exited with its etcd, and the cluster halted until the crashed one returned.

**Cause.** A replica cannot fork a replacement, so it left that to its service manager. But a [cold start](safe-rejoin.md) needs every replica.

**Fix.** The replica first asks its peers. While it is needed for the quorum and a replica that is not drained is down, it kills the lost worker, fails that worker's jobs, and goes on with the remaining ones, or in its own process. It exits once the others have a quorum.
Always continuing would leave a replica slow for good, and a process that forks replacements would add a third kind of worker.

**Cost.** The exit waits for the peers' answers, at most 3 s. A replica without workers answers fewer sites in time.

**Test.** `test_a_bare_majority_continues_after_the_loss_of_its_workers`.

The exit of etcd itself [still halts](full-disk-in-a-bare-majority.md#open-etcd-exits-while-its-replica-runs) a bare majority. Two more designs failed on paper. The other replica's term cannot show that the missing one has not led since, because that one can commit with the restarted member alone.
And a log that is shorter than its preallocated segment reveals a truncation, but not a lost write, which leaves zeros.
