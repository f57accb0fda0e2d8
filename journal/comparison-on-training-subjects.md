# `site compare` tested on training subjects under a privacy budget

**Found by** reading the code, and by an independent test of the clients: of 1,891 subjects, all were trained on and 203 were tested.

**Cause.** Without a `held_out` or `tuning` split, the comparison tests on the tenth of the subjects that a site reserves for validation. A site with a budget reserves none, so the
federation's model had trained on the test set, and the local one had not.

**Fix.** The command refuses such data, and names the remedy. It also does once the budget has left site.toml, if the ledger shows spending. Reserving the tenth under a budget
would not help a model that is already trained.

**Test.** `test_a_site_with_a_privacy_budget_is_never_tested_on_its_training_subjects`.
