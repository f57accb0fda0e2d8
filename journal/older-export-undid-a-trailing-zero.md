# An older export undid the correction of 250.1 to 250.10

**Found by** an independent check of [the order of exports](repeated-export-with-a-later-time.md). The repeated export stored the diagnosis 250.1
again, without an error. No release has this bug.

**Cause.** To let an older export add a text that 0.4.0 did not store, the append compared only the numbers, also if both rows had a text.

**Fix.** A stored row that has a text must also agree in that text. The cost is one more join per changed shard.

**Test.** `test_a_repeated_export_undoes_no_correction_of_a_trailing_zero`.
