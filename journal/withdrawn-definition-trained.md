# A site trained on a withdrawn definition once the task had lost it

**Found by** an independent test of privacy and access. A site removed a hash from `accepted_definitions`. After an `apply` without the task's `definition`, it sent terms of the derived labels in every round.

**Cause.** The site checked only tasks with a definition, and took any other labels for its own. For the same reason, a budget did not notice labels that `data label` had derived without `--isolate-subjects`.

**Fix.** `derive_site_labels` reads the record of every allowed task. If the site has ever accepted that hash, which `definitions/` shows, the labels need the acceptance as before. Other derived labels are the hospital's own choice. They train, after a new derivation if they lack the isolation that the policy needs.
Requiring an acceptance for all derived labels was rejected: it would stop every site that labels a task by hand.

**Not covered.** A new state directory does not know what an earlier one accepted.

**Tests.** The first three of `tests/site/test_policy_bypasses.py`.
