# An offset of one hour was ignored beside `format_version`

**Found by** the review of [the fix for dates in UTC](day-ended-in-utc.md). A hospital in Berlin that edited only the number in `import.json` kept days of UTC.

**Cause.** The edited file equalled the record of an import in London's summer.

**Fix.** An import that finds the offset 0 writes `has_local_offsets` as false, which no release has done. Any other number beside it is a user's. The next
append also updates a stored record. The cost: that record has format 2, which needs 0.4.1.

**Still open.** A record of format 1 that is edited before any such append keeps its [two readings](ambiguous-inputs.md), and each leaks an hour under the other.

**Test.** `test_an_offset_of_one_hour_is_stated_by_editing_only_its_number`.
