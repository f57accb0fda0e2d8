# A nightly `--mapping` undid an edit of the stored mapping

**Found by** an independent test of the clients. After an edit back to an earlier content, or a new copy of the job's file, the faulty line
returned without a warning. 594 of 600 risks changed, by up to .38.

**Cause.** [Modification times](append-replaced-the-mapping.md) decided which file was newer. They say nothing about one line.

**Fix.** `metadata/exports.json` has the rule that `--mapping` last gave for each local code and unit. If the file repeats that rule and the
stored line differs or is gone, the stored one was edited, and the import refuses. Times still decide if both lines changed, and before the first
import by this release. The cost: that file has format 2, so release 0.4.0 appends only once it is deleted.

**Test.** `test_a_rewritten_mapping_does_not_undo_an_edit`.

**An independent check of the fix** found that the first import after the upgrade still undid an edit. Without a record, a differing line is now
refused: `test_a_mapping_replaces_no_line_before_its_source_is_recorded`.
