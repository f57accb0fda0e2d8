# A renumbered OMOP export asked about its visits when it was imported again (partly open)

**Found by** a review of changed tests: the property test of imports had come to accept `--changed-visits` for renumbered exports. Its earlier form passed with its two seeds, and failed with the seeds 3 and 4 of the first six.

**How it showed.** A file that had needed no answer stopped with that question when it was imported a second time. Nothing was changed.

**Cause.** The stored rows had their identifiers from that very file, so these seemed stable. The replay then compared them with the visits' first identifiers.

**Fix.** A known file does not confirm its visits' identifiers. The property test has its earlier form again, which 14 of the first 15 seeds pass.

**Still open.** With seed 7, one patient's repeated rows show no renumbering at all. Replaying without the question would add the visit a second time.

**Test.** `test_a_renumbered_export_that_is_imported_again_raises_no_question_about_visits`, with the open case.
