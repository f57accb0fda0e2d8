# Versions of a result, the order of exports, and lasting erasure

## Problem

[Imports as batches](import-batches.md) left five faults.

1. A correction replaced its result at all prediction times. A prediction time between the two `known_time`s had neither value.
2. A missed export overwrote newer corrections, with only a warning.
3. An erased patient returned with the next export.
4. An append that corrected or repeated another tool's row dropped its `storetime`, so the result became known too early.
5. A column with only a later time of day raised no question.

## Versions

| Option | Outcome |
|---|---|
| The superseded row stays a row of the event file | Rejected without building it. Every other MEDS tool would count both values |
| The feature kernel takes an end of validity | Rejected without building it. Each of its statistics would need a removal, for a rare case |
| The current row carries a list, `previous_versions` | Chosen |

Other tools see the current value only. The reader builds one timeline for each span of prediction times between corrections, so the
kernel is unchanged and a subject without corrections costs nothing more. Versions are ordered by `known_time`, so the order of their
imports does not matter. That includes several versions of one `result_id` in one file, as an audit table has them.

A correction without a later `known_time` applies at all prediction times. The time of the import was no substitute: the features would
then depend on when the job ran.

## The order of exports

Where both rows have a `known_time`, no order is needed. Otherwise two signs say that an export is older: a modification time over 10
minutes earlier, or events that end over 12 hours earlier. Either sign stops an import that would change a row of the newer export, until
`--export-order` says `older` or `newer`. A sign never decides alone, because copying a backlog reorders modification times.

The first version took an export's latest event as its end. A few planned or mistyped times then made the next export seem older, so the
end now ignores such outliers.

Two cases remain, and are in the manual's limits. A copied file of only corrections has the same bytes whether it is older or newer. And
a result that a newer export only repeated keeps no record of that export.

## Erasure

`metadata/erased_subjects.json` lists a keyed hash of each erased identifier, and imports skip those subjects until `mtfed data unblock`.
The earlier design kept no tombstone, because that would be a stored identifier. The key is in the same file, since an unattended import
must use it. Whoever can read the file can therefore test a guessed identifier, as they could with any list that an import can test.

## Another tool's columns

An append now reads a stored row's result time, status and modifiers by the reader's own rules, and a row that replaces it inherits those
that it lacks. That is one mechanism for `storetime` and every other such column.

## Tests

`test_corrections.py` has the cases. The reference model of `test_properties.py` has versions, and is compared after random appends.
