# One protocol version, and a status that is true during an upgrade

**Problem.** Capabilities, responses that skipped unknown fields, and a client that parsed the English of a refusal were meant to let releases work together. No two minor releases ever did, because each raised the plan's version.
During an upgrade of 9 sites, the alert said that 3 would suffice when 5 were needed, and nothing showed which release a site ran.

**Decision.** The `Mtfed-Protocol` header is the only check, and every message is closed. A refused site is still authenticated, from the three fields of `Caller` that no version may change, so the status can name it.
Its release is three integers, so that no free text leaves a site. Protocol version 1 has no such field, and shows as "0.4.3 or earlier". Its capability bits could tell the minor release, but each needs the same remedy.

The administration API still accepts version 1, because operators' scripts call it. A site that is refused at its enrollment has no key yet, so it stays `invited`; formerly it showed as `outdated`.

**Advice.** Two alerts had each known one requirement, the key holders or the quorum. One function now takes the larger. The remedy for a missing site comes from one table by its condition, which the alert and each task's advice share.
The verdict on a class minimum covers only the sites in that version, so the advice to lower the minimum needs all of a task's sites in it.

**Measured** with 9 site processes and 3 replicas of 0.4.3: no version with 4 sites upgraded, versions with 10 of 14 heads stale with 5, and none stale with 9. The alert named 5.

## A check of the history checker

The checker's new rule for a site's versions was run against 11 mutants on real processes, by someone who had not written it, beside the checker before 029e1c03.

| Mutant | Former | New |
|---|---|---|
| Reinstalls version 2 after 3, and probes; or rewrites the file in place, and probes | Both | Both |
| Reinstalls it, and sends nothing | Missed | Reported |
| Names version 2 in one probe, poll or download; or repeats an old probe | All 4 | All 4 |
| Names it in one heartbeat, or in one passive poll | Missed | Both |
| Signs a poll or a download at version 2, and first sends it at version 3 | Both | Neither. The site has not gone back |
