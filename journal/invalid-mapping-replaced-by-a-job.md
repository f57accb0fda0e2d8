# One mistyped cell let a nightly job drop the stored mapping

**Found by** an independent test of the clients. The job's unchanged file replaced the invalid one, and 599 of 600 risks changed. A second typo
overwrote the only copy of the lost lines.

**Cause.** [An earlier fix](append-replaced-the-mapping.md) took every `--mapping` for a repair, and had one name for the copy.

**Fix.** A file with a line that was imported before is no repair, so the import fails with the stored file's error. Each copy has its own name.
The cost: to replace an invalid file with a known one, delete it first.

**Test.** `test_an_invalid_edit_of_the_mapping_is_never_lost`.
