# `admin apply` ignored other `initial_weights`

**Found by** an independent test of the operator's tools. Correcting the path to the right export printed "No setting
changes. Applied.", and the wrong weights stayed.

**Cause.** Only the features and the encoder's name were compared, and the definition does not record the weights.

**Fix.** `admin apply` finds the version at which the encoder in force began, compares its tensors with the file, and refuses
a difference. A stored hash was rejected: it needs a new format, and earlier federations would lack it. The cost is one fetch
of that version in each `admin apply` of a file that has `initial_weights`.

**Test.** `test_other_initial_weights_are_refused_instead_of_ignored`.
