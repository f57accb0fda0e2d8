# Judging the promises from the clients' side

## Problem

A coordinator that is wrong about its state writes logs that are wrong in the same way. The checker needs
what each client sent and received, with times that can be compared, and for P5 all outbound plaintext.

## Where to record

| Option | For | Against |
|---|---|---|
| The site's egress log | It exists | It is the site's own account: traffic that bypasses the egress module, which is the bug that P5 is about, is not in it. A site that loses its state loses the log |
| A TLS-terminating proxy | Outside the process | Every byte is encrypted twice more in Python, so it would be switched off for large runs, and the checker would need a second source |
| **A subclass of `ssl.SSLObject` in each site process** | Sees every TLS byte below the site's code. Its cost is spread over the sites | Native code could bypass it |

Only the last was built. It parses the plaintext with h11, so the history does not depend on the site's HTTP
library either. An audit hook reports any connection to an address other than a replica's. A site's CPU time
per round was 77 and 70 ms with the wiretap, and 67 and 70 ms without (6 sites, small model, a busy machine):
within the noise. So it is always on, and every simulation checks P5. If a library ever bypassed it, the
checker would fail loudly, because each manifest would list updates that were never seen to be sent.

All processes share the monotonic clock, so "this answer was received before that request was sent" needs no
clock agreement, and the clock-skew fault does not disturb it.

## When to read the versions

The observer reads manifests and steps once, after all faults have healed. A live observer would add load to
the measurements, and would hide the very loss that P1 is about by having its own copy. The cost is that
update payloads have expired by then, so only the last two versions are recomputed from their updates. The
tests close that gap another way: a run with faults must have the same hash, at every version, as a run on
one replica without faults. For that the upload rate is pinned, because it otherwise follows the measured link.

## Markers

A planted patient catches identifiers and text, for instance in an error message. It does not catch a leak of
features, because that patient has no label and so no feature row; giving it one would change the training.
So three runs of 16 bytes from real feature rows are markers too. A run needs 12 distinct byte values, since
rows of zeros and masks would match ordinary traffic. Markers only find what they match, and so the structure
is checked as well: known headers, closed message types, and no bytes beyond the decoded fields.

## False alarms

Both came from the checker, and each rule was at first narrowed. The next section has the final rules.

- "A body must equal the re-encoding of its fields" failed on a poll whose `wait_seconds` was the integer 0,
  which is shorter than the float. The rule became that a body is no longer than its re-encoding, which still
  rejects repeated keys.
- "The version in a site's request headers never decreases" failed when the leader was paused. A background
  poll had built its header at version 3, waited in a TLS handshake with the paused replica, and was written
  after the main loop's requests at version 4. The rule was limited to uploads, which are sequential. That
  answers never go backwards is checked separately, across all sites.

## Review of the changed tests

An independent review compared each change with its original.

| Change | Verdict | Action |
|---|---|---|
| Re-encoding compared by length | Slightly weaker. A repeated key costs more than the 8 bytes that the integer saved, so no value could pass, but the order of the keys went unchecked | The site sends `0.0`, and the bytes must be equal again |
| Version order checked on uploads only | **Weaker.** A site always catches up before it uploads, so the rule could hardly fail. A build that returns to version 0 at each start passed it | Every request is checked again, except the poll that does not wait, which alone can be overtaken. That build is now a test |
| The P2 test accepts `late` for the second invalid update (`59ec4b0`) | Weaker. The race is real, but when the round seals first, the truncated update is never validated | A second test holds the round open with an encoder quorum of all sites, and requires the original three answers |
| The P3 test uses a 2-bit downlink (`59ec4b0`) | As strict. No assertion changed, and the rate only makes certain that a site downloads a snapshot | None |
| The slow-download test (`605c8d8`) | Stricter. It keeps every assertion, hashes each installed model, and requires that the snapshot was deleted | None |
| The replacement test (`cf01ffb`) | Stricter. It keeps every assertion, and replaces a leader and a follower instead of whichever replica was first | None |

The restored rules raised no false alarm in the promise and replica-fault tests, which pause the leader at each step.
The random-fault campaign and the long run in `docs/guarantees.md` at 63de519 were judged by the narrowed rules. The re-encoding
rule covers request bodies only: the `Mtfed-Caller` header and an assembled `Update` are decoded and searched for markers.

## Broken builds

| Promise | The break | Caught by |
|---|---|---|
| P1 | An old step is deleted; a version is announced and then committed differently | The observer's rebuild; the final chain |
| P2 | An acknowledged update is left out of the sealed set | Receipts against manifests |
| P2 | An update is added twice and listed once | Recomputation only: the history looks right |
| P3 | An old version is served as the latest; a step is mixed with its predecessor | Real-time order; download digests |
| P3 | A site forgets its version at a restart | The versions in its request headers |
| P4 | Every head quorum is 1; a stale head moves by 1e-6 | The quorum derived from assignments; the head's bytes |
| P5 | Features in a head delta; a patient in a header; free text in a header; another connection | Markers; the header list; the audit hook |

## What the checker requires

| | The checker requires |
|---|---|
| P1 | Every version that any site was told of is in the final chain, unchanged. All replicas list the same rounds. Every version is signed, names its parent, and is rebuilt by its step to its model hash |
| P2 | Every receipt that a site received is in exactly one manifest or refusal record, that of its round. Every listed update was sent by its site, and is not one that was refused as late, conflicting or invalid. Each head lists exactly the updates for its task. The last two versions are recomputed from their listed updates |
| P3 | Every completed download has the bytes of the version that it names. No answer to "latest" is older than one that any site had received before the request. No site installs an older version than it had. Each request names an installed version, and none older than a request that was [signed earlier](checker-missed-a-brief-rollback.md) |
| P4 | A head is stale exactly if the key holders withheld it or it has fewer updates than its quorum, which is also derived independently from the sites' assignments. An outdated head is stale too, but only in a version that changes nothing, and if it has missed one that did. A stale head has its parent's bytes, in the challenger too. The served model does not change beside a challenger. Each version has its encoder quorum |
| P5 | No outbound byte string contains a marker: the identifier and text of a patient planted in each site's data, and bytes of three of its feature rows. Every request has only known headers and decodes as a closed message, every update as an `Update`, and no connection goes elsewhere than to a replica |
| P6 | In a round with 5 sites, the bytes of every segment are uniform, and no bound is in plaintext. Every answer that left a key holder is for exactly the updates that its round lists, and has no segment below its quorum |
