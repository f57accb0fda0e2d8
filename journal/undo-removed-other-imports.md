# `undo` removed the rows of other imports, and kept an answer

**Found by** an independent test of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| After a batch's directory was lost, or `batches/` was not copied, an append and its undo left 1,241 or 824 of 2,065 events | The next number came from the records alone, and `undo` deletes by number | It also exceeds that of every stored row, which the index now caches, and of every proposal. `undo` deletes only among the batch's own subjects, and refuses if a later import has lost its record |
| An `undo` that was killed after its commit, and repeated, left 300 of 500 patients | Nothing showed that the first had not been reported | The commit includes `batches/undone/batch.json`, which is deleted after the output. An `undo` that finds it only reports it. An import deletes it |
| After any edit of `rules.toml`, `undo` kept `--status P=exclude` | Only the proposals were removed from an edited file | The statuses and roles that the batch changed are reverted, unless the user has changed those since |

An option that names the batch was rejected: the plain command would still be unsafe. Asking whether a committed update was pending does
not suffice either, because a running site completes it.

**Cost.** The index is rebuilt once, which reads four columns of each file. An `undo` that is killed between its output and its exit must
be repeated twice to go further back.

**Tests.** In `test_undo.py`: `test_undo_removes_no_row_of_an_import_whose_record_is_lost`,
`test_repeating_a_killed_undo_removes_no_second_import`, `test_undo_reverts_the_answers_of_its_import_in_edited_rules`.
