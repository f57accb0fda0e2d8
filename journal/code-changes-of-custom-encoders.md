# A change of the codes altered a custom encoder's predictions

**Found by** an independent test of model changes. Reordering the codes of an encoder with one module per code moved risks by
0.87, and adding two before a frozen layer by 0.25.

**Cause.** A change was refused only if an axis order could explain it.

**Fix.** Any change of the outputs is refused, unless the module has attention or recurrence or accepts it through
`code_axes`. Modules per code take new codes only at the end, because a migration copies tensors by name. Zeroing a new
code's frozen weights was rejected: it preserves the outputs, but the code could never be learned. The test also showed that
the error from an added code could hide the loss of a frozen bias, so constants are now compared on rows without added codes.

**Test.** `test_a_module_per_code_takes_new_codes_only_at_the_end`,
`test_an_added_code_that_changes_outputs_needs_a_declaration`.
