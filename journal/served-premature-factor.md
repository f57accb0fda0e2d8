# A factor for a coming migration changed the approved version's answers

**Found by** an independent retest of serving.

**Symptom.** A factor of 0.111 for a skewed code changed .83 to .15, and a factor of 9 in a verified line changed .31 to .84, without a warning.

**Cause.** A passed inspection counted as proof of the unit. It passes a ratio of up to 10 for a skewed code, and skips verified codes.

**Fix.** `select_accepted_lines` compares the site's mean under both conversions. An edit that changes it by a factor of 1.5 needs evidence: it brings the mean to the schema's, as a correction does, or back to the site's first or last recorded one, as after a change of the source's unit. For a mean near 0, the std can be that evidence too. Otherwise the record keeps the former lines, for the versions that were [not trained with the edit](served-premature-rename.md).

| Earlier attempt | Why it failed |
|---|---|
| Accept an edit that adds `verified` | The mark can be newer than the record and older than the factor |
| Accept every edit that does not move the mean 1.5 times further from the schema's | At a site with a quarter of the schema's mean, a factor of 9 passed. So did any factor of a negative mean |
| Record only the site's last mean | A retest let the site load a source in pounds before its factor was entered. The correct factor then matched neither mean, and was withheld |
| For a mean near 0, only the schema's std | A second retest had a long-tailed code, whose site had a quarter of that std. Its correct factor was withheld, although it restored the mean |

**What cannot be decided.** A site whose mean is a ninth of the schema's, and which enters a factor of 9, has the same files whether it corrects an error or prepares a migration. The edit applies, because such a case mix is much rarer than such an error. So does a factor below 1.5, and one of a code without values.

**Cost.** A true correction without that evidence keeps the former factor, with a warning, until a version has been trained with it or `schemas.msgpack` is deleted from the state directory. That discards the record of every schema, so an earlier version is left with its export's mapping.

**Test.** `test_a_factor_for_a_coming_migration_changes_no_answer` and `test_a_line_for_a_coming_migration_changes_no_answer` in `tests/serving/test_answers_around_migrations.py`, and `tests/data/test_version_mapping.py`.
