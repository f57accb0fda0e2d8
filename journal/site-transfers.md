# Timeouts, link estimates and downloads at a site

**Partly replaced** by [additive-code](additive-code.md): an update has one size on any link, so a link estimate no longer selects a rate.

Figures are single runs on loopback through the simulator's link shaper, with 40 ms round trips, on a shared 32-core
machine under heavy load. The times are bound by the shaped link, not by the CPU. The large payload is 2.1 MB: a
0.53M-parameter encoder as float32.

## A moving upload must not time out, and a dead replica must be left quickly

The two conflict, because a client cannot see its request move. Socket buffers and proxies accept a whole piece at once,
and aiohttp's read timeout starts when the last byte has been handed to the kernel. A 768 KiB piece is then silent for a
calculated 0.06 s at 100 Mbps, 6 s at 1 Mbps and 25 s at 0.25 Mbps.

| Option | Result |
|---|---|
| One fixed timeout | Not built. It must exceed 25 s, which is half the sync-time budget, spent on every paused replica. |
| Pieces of 1.5 s at the estimated speed, with a timeout of a few times that | Not built alone. It covers a link that is slow from the start, but a fast link that degrades has a 768 KiB piece in flight, which is lost. |
| Read the kernel's send queue (`SIOCOUTQ`) | Not built. Linux only, and blind behind a proxy. |
| **Pieces of 1.5 s, and an empty probe on a second connection when a piece is 2 s overdue** | Chosen. The piece waits for as long as the replica answers, down to 100 kbit/s. |

| Measured | Result |
|---|---|
| 100 Mbps falls to 1 Mbps as the upload starts | 18.3 s, no byte sent twice (18.5 s on a link that was always 1 Mbps) |
| 100 Mbps falls to 0.25 Mbps | 73.4 s, no byte sent twice (74.6 s) |
| The replica goes silent during a piece | The next replica is asked after 6.1 s |

Pieces later grew to 5 s, because the link is idle for a round trip after each. The first piece after a failure still
lasts 1.5 s, so a link that breaks every few seconds makes progress, and the last ones shrink again, because the receipt
waits for their forwarding. A silent replica is now left after up to 11 s (calculated). [replica-cpu.md](replica-cpu.md)
has the gain.

Each attempt starts with an empty piece that asks for the offset. It costs one round trip, and it finds a receipt whose
acknowledgement was lost, a closed round and a silently dropped connection before any data moves.

A partial upload exists on one replica only. When the site's own link fails, every replica fails in turn, and the site
would resume at a random one from offset 0. It therefore goes back to the replica that holds its pieces, if that one answers
a probe within 2.5 s, up to five times without progress. With 0.5 s and two returns, a slow probe or two resets restarted the
upload elsewhere. The price is 2 s more when the replica is really silent (calculated). Skipping the probe while no piece
is confirmed failed a test: in an outage of the site's own link, the first piece arrives and only its confirmation is lost.

After any timeout the site probes the other replicas, 0.25 s apart, and takes the first that answers. Trying them in turn
cost a timeout for each silent one. A refused connection costs no time, and needs no probe.

**Wrong guess:** the first version treated a response without a higher offset as a failure. A replica that needs more
than 2 s to validate and replicate answers exactly that, so under load the site would have moved on and sent 3 MB again.
A code review found it before the first run.

**Idle polls** have the same conflict. A 3 s long poll notices a silent replica within 7 s, but costs 200 requests per
site in a 10-minute round. The wait is now a third of the time since the site last did anything, between 3 and 25 s:
a calculated 35 polls or so. A replica that goes silent after a long wait for the deadline costs up to 29 s.

## The link estimate

The estimate is bytes over seconds, both decayed by 0.6 per piece, less the replica's processing time. A sample thus
weighs as much as it lasted, and one slow piece outweighs many fast ones. The round trip is not subtracted, so the error
is toward a lower rate.

An update of the small model is about 9 KB, which measures latency and a shaper's burst allowance. Ignoring such samples
would leave every site at the 1 Mbps rate for ever. Such a site instead sends 64 KB of zeros while it trains, in its
rounds 1, 3, 11 and 43 and then in every 64th.

| Link (payload is 95.6% of it) | Estimate from a 2.1 MB upload | From the 64 KB probe |
|---|---|---|
| 250 kbit/s | 227 | 230 |
| 1,000 | 922 | 871 |
| 10,000 | 8,618 | 4,889 |
| 100,000 | 46,933 | 9,090 |

The underestimate on fast links is harmless, because the granted rate reaches its maximum at about 3,500 kbit/s.

## Downloads behind a proxy that buffers responses

A proxy that scans a whole response before forwarding it, with the slow link behind it, sends no byte for as long as
the download takes. The site takes that for a dead replica. Time to fetch and install 2.1 MB at 1 Mbps:

| Design | Streaming path | Buffering proxy | Bytes over the link, buffering |
|---|---|---|---|
| One request for the whole file (commit ebde94f) | 18.1 s | 80.0 s | 9.3 MB |
| Always ranges of 64 KiB (one changed constant, not committed) | 19.9 s | not measured | |
| **One request; after a timeout without a byte, ranges from 64 KiB that double while the first byte comes within 1 s** | 18.1 s | 23.6 s | 2.6 MB |

The first design succeeded only because the timeout grew to the length of the download. It is capped at 30 s, so a
160 MB snapshot would never have arrived. The range size is kept between downloads, so the timeout is paid once.

## Catching up

Steps differ a thousandfold in size between training rounds and the rounds between cycles. Taking unlisted steps to be as large
as the latest therefore chose the wrong route in both directions. The site now lists records backwards until the cheapest route,
with unlisted steps counted as empty, is fully listed. That route is then the cheapest.

Downloads run up to 8 steps ahead of the computation. Steps of over 16 KiB take turns, so that a heartbeat does not queue behind
them. A replay hashes and stores the model for its last 16 versions, and otherwise every 3 s. Each step is still checked against
its signed hash, and a wrong intermediate model fails the next check.

One run each, at 1 Mbps with 40 ms round trips, on a loaded machine:

| A real site replays | ec048c8 | Now |
|---|---|---|
| 400 steps of 170 bytes, "small", with snapshots disabled | 32.6 s | 6.4 s |
| Bytes received per version besides the step | 962 | 861 |
| 145 steps of 306 kB, "40m", after a day offline. The link alone needs 371 s | not measured | 382 s |
| 160 such steps from the seed, with an empty disk. The link alone needs 409 s | not measured | 420 s |

The last two rows are `python -m benchmarks.speed.catch_up` with `downlink_bits = 0.06`. Ten minutes at 1 Mbps carry 70 MB, which is
about 230 such steps, and a month of versions between cycles takes 70 s (both calculated).

### Taking part within 10 minutes

With those figures a new site's first update still came after 652 s. The download was within 3% of the link's limit, so **the gap was
the wait for a round.** A round sealed without a site that was catching up, and the next one opened 10 minutes later. The worst case
was therefore the catch-up plus a whole period: about 890 s with today's steps of 0.2 MB (calculated).

| Option | Result |
|---|---|
| Fewer bytes, by merging steps | Not built. Each step has its own subspace, and the wait for a round would remain |
| Every round waits for a catch-up | Not built. A hopeless link would hold every round until its deadline |
| Wait if the route's bytes fit the deadline | Not built. A site has not measured its link before its first round |
| **At the fixed pace, rounds wait during a catch-up's first 510 s, which is a round's deadline** | Chosen. It postpones one commit, and no round. A site that needs a snapshot delays that commit in vain |

| One run, at 1 Mbps on a loaded machine | The link's bound (calculated) | Current after | Receipt, for a start 20 s after a round opened | For a start 400 s after |
|---|---|---|---|---|
| A day offline: 144 steps | 243 s | 257 and 256 s | 588 s | 263 s |
| An empty disk: 159 steps, 32.0 MB | 268 s | 282 and 281 s | 586 s | 286 s |

Without the wait, the last column would be about 806 s (calculated; that build was not run). What remains is the pace itself: a site that starts just
as a round opens is too late for it, and has its receipt after about 607 s (calculated). The benchmark now restarts the cycle every 10 versions, so that no step is empty.

An endpoint for several steps at once was not built. It would save only the HTTP headers, and the records are about half of the overhead.

## A leak found by a test

aiohttp's message for a refused CONNECT contains the proxy's URL, with the password. It reached the terminal and the
egress log. The client now reports only the status and the reason. aiohttp's `trust_env` is not used either, because it
would send credentials from `~/.netrc` to the replica.
