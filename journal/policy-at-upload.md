# An update left after its task was forbidden

**Found by** an independent test of the site client. `allowed_tasks` was edited during an outage, and the stored update
was then applied to four forbidden heads.

**Cause.** The policy was compared only when a restarted site resumed an upload. The retry loop never read site.toml.
The registration of label counts had the same fault.

**Fix.** Each piece with data, and each attempt to register, first compares site.toml with the policy under which the
message was made. A request for an upload's status has no data and is still sent, so a receipt is not lost. The site
then answers the round again under the new policy. A first version declined the round instead, and a round that needed
this site then waited for its deadline.

**Cost.** One read of site.toml per piece.

**Test.** `test_nothing_of_a_task_leaves_after_it_is_forbidden_during_an_outage`, for an update and for counts.
