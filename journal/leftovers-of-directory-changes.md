# What an undo, an append and an erasure left behind

**Found by** independent tests of the clients and of access.

| How it showed | Cause | Fix |
|---|---|---|
| An undo kept the derived labels of the undone patients | With one remaining event file, the unchanged part had no list of subjects, so its label file was not rewritten | That part is derived again |
| New batches and labels were readable by others, or not by the site's user | A file took its mode only from another in its directory | Otherwise it takes that of an event file, and a new directory that of its parent |
| `data remove` advised repeating it with `--state-directory`, and then refused the patient | The directory no longer had the patient | An erased patient is known |
| A FHIR export deleted a Patient, and the other resources stayed without a word | Only that resource's events were retracted | The import names the line and `data remove` |

The import does not erase a deleted patient by itself: an erasure cannot be undone, and servers also delete the duplicate of a merged patient.

**Tests.** `tests/data/test_directory_changes.py`.
