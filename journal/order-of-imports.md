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

`benchmarks/nightly_import.py` with 25,000 stays (5 million events), alternately three times, on 2 threads of an overloaded machine, so
only CPU time is comparable. The code had small changes between the runs. A million stays, and the time of a late import, were not measured.

| | 0.5.0 | Now |
|---|---|---|
| Import | 40 to 48 s | 36 to 45 s |
| Nightly append, 9 runs | 12.6 to 15.9 s, median 14.8 | 11.0 to 18.2 s, median 15.6 |
| `undo` | 5.8 to 6.4 s | 5.3 to 6.9 s |
| Peak memory of an append | 1.0 to 1.2 GB | 1.0 to 1.2 GB |
| Disk after three nights | 56 MB | 56 MB |

The MIMIC-IV demo's samples, one run each, give the same events as 0.5.0, also after appending to its directory:

| | OMOP, 310,060 events | FHIR, 71,147 events |
|---|---|---|
| Import, CPU | 7.1 s, now 8.3 s | 6.5 s, now 7.0 s |
| Appending all of it again as a newer export | 10.4 s, now 14.7 s | 7.6 s, now 9.4 s |
| Disk | 2.2 MB, now 5.1 MB: its row identifiers are random 64-bit numbers | 2.3 MB, now 2.5 MB |
| Journal of that append | 20 kB | 130 kB, for the resources without events |

The first journal had no exceptions. One stored row that an export omitted then made it copy all rows of that subject, 1.1 MB in the FHIR
sample. Repeating a known OMOP export in a directory of 0.5.0 adds 5 MB once, because it gives each patient's sex a `result_id`. A FHIR
append also reads six columns of every stored file, which takes longer as the directory grows.

More questions: a backlog that was copied in reverse order, and a second correction of one result in a file of only corrections, need
`--export-order newer` if they change a result. Four tests of such sequences now pass it. `batch.json` has format 2.

## Tests

`test_import_order.py` permutes, repeats, undoes and kills imports of six kinds of export, and compares each prediction time with one
import of the last versions. Two of its first 36 sequences failed. One showed that a result with an earlier `known_time` was taken for a
correction. The other was the undecidable case above, so each generated day now keeps one result unchanged. `test_corrections.py` has each case above. The deleted tests of missed exports are back in `test_append.py`.
