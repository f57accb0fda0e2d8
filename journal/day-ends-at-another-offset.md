# A day ended at another file's UTC offset

**Found by** an independent test of the data commands. With labels in UTC and events at +08:00, 98 of 300 predictions saw
that day's outcome: AUROC 1.00 on random labels. The project's records had the same for daylight saving time, and for offsets
appended to local times.

**Cause.** The directory had one offset, that of the first time that was read, and the labels are read first.

**Fix.** The events decide the directory's offset. An event with another one keeps it in the column `utc_offset_seconds`,
which a directory with one offset does not have. A bare date takes the offset of the adjacent days, or else the one that ends
it latest. UTC beside another zone is not taken for local time, and its 00:00 and the hospital's are tested separately: their
union would make every hourly series look like dates. A corrected dated label keeps its stored time. Offsets for naive times
of an unknown zone are refused instead of warned of. If all times are in UTC, a date at local midnight equals a daily event
at 16:00, so the offset must be stated in `import.json`.

**Test.** `test_a_day_ends_at_its_own_offset`, `test_a_dated_label_is_corrected_after_the_offset_has_changed`,
`test_offsets_are_not_added_to_times_of_an_unknown_zone`.
