# A restore revived a key that an operator had replaced

**Found by** independent tests of the operator's tools and of access control. The case after the backup was a recorded limit.

**How it showed.** The administrator invited a site, and an operator replaced its leaked key or revoked it. After a restore, the leaked key worked and the current one did not.
That happened if the change came after the backup, or before it and without a round since the first invitation. A site that an operator had invited after the backup was forgotten, which could turn the masks off.

**Cause.** A restore ordered the records of `admin/` against the backup by round number, which stands still during set-up and pauses. And it read only `admin/`, although an operator's commands write their records to the operator's directory.

**Fix.** The cluster stamps a site's record with the log position of its last invitation or revocation. The client records the position in the command's header. That follows every earlier command for the site and is at most the command's own stamp, so one comparison decides whether a backup has the change.
The same positions order the records of several directories. A restore reads those that `--operator-directory` names, and each that is still where `user add` wrote it. A revoked operator's records can only revoke, because that person can edit them.

A record of an earlier release has no position. If it ties with the backup's round and the backup has another directory's token, neither key stays valid.

| Alternative | Why not |
|---|---|
| The position of the response, against the backup's revision | It can be later than another user's next command |
| Refuse every key after a restore, if there are operators | Every site would need a new invitation after every restore |
| Refuse a restore without every operator's directory | It blocks the recovery from a disaster on a laptop, and an outdated original passes for the directory |
| The sites keep a signed log of revocations, and present it in the new epoch (on paper) | It needs no operator, but tells every site about the others, and a revoked key works until an honest site returns |

**What remains.** If an operator on another host made the change after the backup and the restore does not get that directory, nothing that the restore reads differs from a run without the change. The restore names those operators.
`test_a_restore_orders_the_later_changes_of_an_operator_on_another_host` is expected to fail without the option.

**Cost.** Records of revocations have version 5, and those of invitations 4. A site's record grows by about 35 bytes, and `revoke` makes one more request.

**Tests.** `tests/admin/test_revoked_credentials.py` and `tests/admin/test_restore_of_operator_invitations.py`.
