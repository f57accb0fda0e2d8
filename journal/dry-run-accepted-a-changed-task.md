# `apply --dry-run` accepted a removed task with another type

**Found by** an independent reading of `admin apply`, and reproduced against a running replica.

**How it showed.** A task was removed, and added again as a regression. The dry run listed the change, and the real command refused it.

**Cause.** The client compared the file only with the tasks in force. Only the replica knew the removed ones.

**Fix.** The status has `removed_tasks`, and the client's check includes them. Both commands now name the key and its two values.

**Cost.** One field in the status. **Test.** `test_a_dry_run_refuses_a_removed_task_that_returns_with_another_type`.
