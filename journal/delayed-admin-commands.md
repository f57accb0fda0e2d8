# A delayed administrative request undid a later command

**Found by** an independent test of the cluster, which held one request past the command's timeout. The project's records had predicted the case of `invite`.

**How it showed.** The command succeeded at the next replica, and the held request was executed again later. A late `exclude-absent` let the rare head train on 4 of 7 sites, a late `invite` undid a revocation, and
`apply`, `revoke`, `resume` and `tag` behaved alike. After a lost response, `exclude-absent` said that it had excluded no site although it had excluded three. A request whose headers preceded `rotate-token` took effect after it.

**Cause.** Each request was idempotent only against itself. None had a precondition, and the token was checked only before the body was read.

**Fix.** All changes go through one log (`protocol/commands.py`). The client reads the log's length, and every attempt names that index and a random command ID. The change and its result commit in one
transaction that requires the index to be free and the trust chain to be unchanged. A copy of the request gets the stored result. If another command has the index, no copy can ever commit, and the client takes the next
index. After any error the client fills the index itself, which also tells it whether the command had taken effect. A round opens only if the log is unchanged since its plan was computed.

| Option | Outcome |
|---|---|
| A precondition for each record | Not built. `pause` and `resume` return to a former value, and `exclude-absent` has no record to compare |
| Request IDs without an index | Not built. They stop a second execution, but not a first one after the command has failed |
| An expiry time | Not built. Safety must not rest on a clock |

**What remains.** If no majority answers, or the command is killed, it cannot learn its outcome or cancel itself. The error says so, and the next change of any kind cancels it. `invite` saves its file after the change, and says so if that fails.

**Later.** [Conflicts by site](concurrent-commands.md) have replaced the index.

**Cost.** One more request for a client's first change, and one small key per change. Changes are sequential, so inviting a site takes a round trip and a commit. The administration tools of 0.3.1 cannot change a newer cluster.

**Tests.** `tests/coordinator/test_commands.py`; all ten cases fail on 0.3.1.
