# The order of imports decided which version survived

**Found by** an independent test of the clients, and by reading the record (the "Limits" of `import.md`).

## How it showed

| Case | Expected | Got |
|---|---|---|
| Days 1 and 4, then 2 and 3 with `--export-order older`. Day 3 corrects day 2 | 8.5, true | 1.5, false |
| Days 1, 3, 2, where day 2 has a preliminary result that day 3 confirms; or a retraction | Risks .846; .112 | .085; .530 |
| `remove`, `unblock`, and both exports again; or the labels deleted and imported again | 8.5, true | 1.5, false |
| A missed export changes a result that the newer one has only repeated, or ends within 12 hours of it | The newer result | The older one |

## Cause

Four places guessed, row by row, whether a stored row was newer: by the last imported batch, by a known digest, by two times, and by
`known_time`. None knew the order of the exports, and nothing recorded what an export had repeated or what had been skipped.

## Fix

A batch records its position among the exports (`next_batch`), and a known file has that of its first import. One function applies an
export to a state, and always takes it for the newest. For the subjects that a late export affects, the newer batches are rewound, and
applied again after it. The result is therefore that of the true order by construction. Without `--export-order`, both orders are
computed, and the import asks only if they differ. A label has no history, so a late one is skipped if a newer export has its key.

| Option | Outcome |
|---|---|
| A rank for each stored row, compared in the merge | Not built. A correction inherits units and result times, and a record's version removes rows, so each rule would need a second form for late rows |
| A column with the last batch that confirmed a row | Not built. Each repeated row would rewrite its file, and invalidate the feature cache |
| A copy of every export | Not built. A complete nightly export would add the directory's size each night |
| A journal of what differs from the stored rows | Chosen. For each subject it has one number: the export had all stored rows from that batch on. Only other rows are copied |

A batch of 0.5.0 has no journal. Its export is taken to be the rows that it added, so what it only repeated is still unknown.

The signs of an older export changed in three ways. Events that end earlier count by any amount, if none is as late as the other export's
end. An earlier modification time is no longer overruled by later events, which a missed export has after a file of corrections. And a
file of only corrections that changes another correction asks, since no sign can date a copy of it.

**Still undecidable.** A copied file that corrects only a row which no import has corrected equals an ordinary correction.

## Cost

The figures are under "Measurements".

More questions: a backlog that was copied in reverse order, and a second correction of one result in a file of only corrections, need
`--export-order newer` if they change a result. Four tests of such sequences now pass it. `batch.json` has format 2.

## Tests

`test_import_order.py` permutes, repeats, undoes and kills imports of six kinds of export, and compares each prediction time with one
import of the last versions. `test_corrections.py` has each case above. The deleted tests of missed exports are back in `test_append.py`.
