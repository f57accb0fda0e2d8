# Heads were adapted to labels that the version does not predict

**Found by** an independent test of the clients, and an end-to-end use.

**Symptom.** A site that withheld inverted labels served .668 for .053. After a new definition, the tagged version's mean prediction went from .127 to .204, and `evaluate` reported an AUROC of .765 for .816.

**Cause.** The adaptation, `compare`, `monitor`, `evaluate`, `predict` and `recalibrate` loaded any labels that had the task's name.

**Fix.** `find_definition_conflicts` compares the labels' definition with the version's, and the site records which labels it withholds or cannot derive. Such labels are not used, and the command says why. A server that follows a tag adapts again if it had used them, and an approved one warns.

**Test.** `test_a_head_is_not_adapted_to_labels_that_the_site_withholds`, and `test_answers_stay_through_a_unit_migration_a_new_definition_and_a_restore`.
