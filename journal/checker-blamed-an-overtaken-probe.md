# The checker took an overtaken probe for a site that went back

**Found by** `test_partitions_violate_no_promise` on a machine with a load above 100: "site-000 went back from version 5 to 4".

**Cause.** The site installed its versions in order. As a key holder, it probed a partitioned replica beside its main loop. The replica refused one probe and
[closed the connection](gateway-pinned-to-an-unready-replica.md), so the next one, created at version 4, waited 1.7 s for a new connection. Meanwhile the main loop installed version 5 and polled another replica.
The checker knew that passive polls and manifest downloads can be overtaken, but not that probes can.

**Fix.** A probe must name at least the version that its site had 30 s earlier, which is its longest usual timeout. Several can be in flight at once, so the rule for requests that are sent one at a time does not apply.
A site that has really gone back still shows it in its next poll, and no later poll may name an older version than a probe.

**Review.** An independent reader confirmed the cause, and replayed the record. A first version gave probes no lower bound, and that reader proposed the timeout.
By reading, a list of tagged versions and two hedged copies of a background request could be blamed in the same way. No run has shown that.

**Later.** This allowance [hid a brief rollback](checker-missed-a-brief-rollback.md), and was replaced with its tests.
