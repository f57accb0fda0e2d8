# `evaluate` used labels that were derived with another mapping (partly open)

**Found by** an independent test of the clients.

**How it showed.** After an edit of the mapping without a running site, the events had the new lines and the labels the former ones: an AUROC of .657 for .537.

**Cause.** Only the definition's hash was compared.

**Fix.** `evaluate`, `predict` and `recalibrate` also compare the key of the rules and the mapping, and do not use the labels until `data label`. Deriving them there was rejected, because those commands do not write the directory.

**Wrong guess.** The key first included the version of the derivation, so the stored sample of release 0.5.0 lost its labels. Its key now counts too. So does the key before a proposal, because the first `evaluate` of another tool's directory stores one, and the second then refused the labels.

**Still open.** The events are not compared. Their fingerprint has the files' modification times, so every copied directory would be refused.

**Tests.** `test_labels_that_were_derived_with_another_mapping_are_not_used`, and the open `test_labels_that_were_derived_from_other_events_are_not_used`.
