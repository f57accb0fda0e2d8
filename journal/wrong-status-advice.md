# The status and the dashboard gave wrong states and advice

**Found by** an independent test of the dashboard in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| A suspended site was "active" | The outcome ignored the suspension | The outcome `suspended` |
| A revoked or restricted site had "too few subjects", with advice to lower the privacy minimum | Any masked-only task of a site that was no member got that reason | Only a task that the site could otherwise train gets it |
| An outage gave the same advice | The advice ignored absent members | It says to contact them |
| An excluded site had "withdrawn" at the time of the command | Exclusion and withdrawal leave the same record | A site with no task that cannot take part is "excluded until it returns", since it was last seen |
| A task whose sites were all down stayed unmarked | Only the latest version's head was read | Too few available members list the missing ones |
| After a restart of all replicas, running sites were "absent" | The tables were empty | The outcome `unknown`, for 13 s |
| A validation round showed "4 updates to the head" | The page did not tell the two kinds of round apart | It says so, and links the version that trained the head |
| The curve marked the wrong stale versions, and drew .50 at .83 | It marked only versions that have a metric, which stale ones lack, and clamped early values | It marks every sampled version, and omits values outside its range |
| A stall advised `exclude-absent` under a fixed `encoder_quorum`, and took declining sites for stopped ones (found by a second test) | The alerts read neither | They name the setting, or the reason for the declines |

**What remains.** A request does not say when it was sent, so a proxy that repeats one of a stopped process can raise the alert about two processes. That has an expected failure.

**Cost.** `status --json` has two more values of `outcome`. **Tests.** `tests/coordinator/test_status_advice.py`, and
`test_the_page_tells_validation_from_training_and_marks_an_outage_that_lasts`.
