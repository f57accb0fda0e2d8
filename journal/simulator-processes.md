# Running 1,000 real site processes on one machine

## Problem

A simulation is only evidence if it runs the deployed code in separate processes. A site imports PyTorch:
about 230 MB resident and seconds of CPU. A thousand of those do not start in a minute, and the target is
40 MB each. Faults also stop and kill these processes, and none may outlive the simulator.

## Options

| Option | Result |
|---|---|
| One interpreter per site | Not built. Each would pay the import and hold its own copy of the heap |
| `multiprocessing`'s fork server | Not built. It is one per process, while replicas must be forked from a parent without PyTorch, and it does not kill a stopped child or its etcd when the simulator is killed |
| A fork server without `gc.freeze` | 95 MB of private memory per site |
| **A fork server with `gc.freeze`** | **24 MB** |
| The same with `MALLOC_ARENA_MAX=1` | 24 MB: no gain, so it is not set |

Measured with 6 sites of the synthetic cohort after 30 rounds of the small model, twice each. The prototype
figure of 6 MB came from a toy training loop with no TLS, HTTP or thread.

There are two fork servers, one for replicas and one for sites. A replica therefore restarts without an
import, which makes fault campaigns faster. Enrollment and feature extraction run in short-lived children
of the site server, because Polars must not be imported before a fork. The site processes then map the
feature cache.

Each child leads a process group, which includes a replica's etcd, so one signal pauses or kills the whole
"machine". The server kills all groups when its standard input closes. A watchdog thread in each child
would not do: a paused child cannot run it.

## Starting and ending a run

`minimum_site_count` alone is not enough. The first round would open at the last enrollment, with its
deadline running while the processes start, and a site whose policy admits no task would block it for ever.
So the simulator pauses the federation, enrolls and starts every site, waits for each one's first poll, and
resumes. It ends with `last_version`, or with a second pause when faults make the length unknown.

A run that could not progress used to wait out five refused rounds: 90 minutes at the default deadline. The
simulator now stops as soon as the sites' error codes put the encoder quorum out of reach, and prints the
first such site's log.

## Failures and wrong guesses

- The first runs spent over a minute scoring 5,000 rows, against about 1 s now. PyTorch's default thread
  pool spins at each barrier, and the machine was busy. The simulator now uses one thread per 5M parameters.
- The first 1,000-site start took 63 s, on 14 cores at a load average of 80. The simulator waited for each
  fork before requesting the next, and every poll of every idle site connected to it. Forks are now pipelined
  and only the first poll is reported. The last section has the result.
- Finding a process's descendants scans the whole process table, which is quadratic when 1,000 sites are
  killed. Only replicas have descendants, so only they are searched.

## Ports

A replica must get the same ports after a restart, while other simulations run beside it. Ports from
`bind(0)` are in the ephemeral range, where any outgoing connection can take them while the replica is down.
The simulator takes blocks between 20,000 and 32,000 instead, and holds a bound socket on the port before
each block as a lock that the kernel releases.

## Times with the algorithm of release 0.1.0

Measured on an AMD EPYC virtual machine whose cores were running other work too.

`mtfed demo` took 1 min 48 s on 2 cores, and used 2.4 CPU-minutes.

`mtfed simulate scenarios/thousand_sites.toml --output-directory thousand` runs 1,000 site processes and
3 replicas for 20 rounds of the small model. The times are from two such runs on 32 cores with release 0.1.0's algorithm,
with every update included. The memory is from the second.

| | |
|---|---|
| Writing the cohort | 37 to 45 s |
| Enrolling the sites and extracting their features | 10 to 11 s |
| Starting the site processes, until each has polled | 16 to 17 s |
| A round | 8 to 11 s at the median |
| Checking the promises | 28 to 30 s |
| A site's proportional set size after the last round | 24 MB at the median, 29 MB at most |
| The same during the rounds, sampled at six of the largest sites in a run of 9 rounds | 35 MB at most |
| All sites together | 24 GB |

The sites' feature caches are in the kernel's page cache, and are not part of these sizes.
