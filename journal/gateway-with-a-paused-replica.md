# One paused replica behind a gateway stopped the rounds

**Found by** an independent test of the sites' connections, as a lead.

**How it showed.** Six sites reached three replicas through nginx with its default round robin. After one replica was paused, no version followed for two minutes.

**Cause.** The gateway lost about a third of the requests, and a site cannot leave its only URL. It took each timeout for an overload, and doubled the next, up to 30 s. Running sites then counted as absent, and rounds were refused with `key_holders_lost`.

Each row is one run on a heavily loaded machine.

| Design | Longest time without a version | Refused rounds |
|---|---|---|
| Before | 124 s | 2 |
| Rejected: an operation's first timeout does not double the next, and a piece times out by the measured link | 63 s | 2 |
| Rejected: the same, and a sealed round waits for silent key holders | 107 s | 1 |
| That wait, and hedged calls | 44 s | 0 |
| **Also short first attempts of a download** | 16 s | 0 |

Two more runs of the last design refused no round. Their longest times without a version were 22 s, and the last 28 s of the run.
Shorter timeouts failed because losses often came in a row. In some runs the losses ended by themselves, in the last one after 48 s.

**Fix.** A site with one configured URL hedges for 120 s after a timeout or a lost request. It sends up to three copies of a call, each 1 s after the previous was due, and takes the first answer. Every call is idempotent.
A download starts again instead, after a silence of 1 s plus twice the recent time to a first byte. With a fixed 1 s, an independent test got 240 kbit/s of a 1 Mbps link behind a gateway that buffers responses; it now gets 931. While a replica is unreachable, a sealed round waits for silent key holders until its answer timeout.

**Cost.** After a timeout for another reason, such as an overload, those sites send up to four times the requests. With a replica and two key holders lost, the refusal takes at least 30 s.
Rounds are still slower behind such a gateway, and can miss a site's update, so it should check `/readyz`.

**Tests.** `test_a_request_that_a_gateway_loses_...` in `tests/site/test_gateway.py`, and `test_a_round_waits_for_silent_key_holders_...` in `tests/coordinator/test_key_holder_selection.py`.
