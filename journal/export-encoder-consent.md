# Loading an export ran any installed function that it named

**Found by** a review of the documents and the journal. The test confirms it: the named module was imported.

**Cause.** A site needs `permitted_encoder`, but `evaluate`, `predict`, `recalibrate` and `load_model` trusted
definition.json. An export has hashes of its own files, and no signature that a reader could check.

**Fix.** They import a custom encoder only if the caller names it. A signature would not do, since the reader of an
export has no key to check it with.

**Cost.** A script that scores an export with a custom encoder needs one more argument.

**Test.** `test_an_export_runs_no_code_that_its_reader_has_not_named`.
