# The server kept rules that the site no longer had

**Found by** an independent test of the clients, and a design review.

**Symptom.** After the undo of a mapping, the deletion of a rule, a rule in the state directory or a new `data_directory`, `serve --tag` gave about .09 where `predict` gave .88, or the reverse.

**Cause.** It merged the export's copy of the rules with the directory's, never read the state directory's, and read site.toml once. It also took every error for a corrupt export, and adapted again without end.

**Fix.** `resolve_served_model` reads the site's current files, and a reader adds nothing to such `SiteRules`. Only an error of `load_export` counts as corruption.

**Test.** `test_answers_follow_edited_rules_an_undo_and_a_new_data_directory`.
