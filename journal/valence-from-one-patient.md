# One patient's value decided whether mEq/L is mmol/L

**Found by** an independent test of the clients. A low magnesium was read as high, and a high potassium was refused.

**Cause.** Two means were compared, with no minimum of subjects.

**Fix.** The ion in the code's name decides. For another name the mean does, from 20 subjects on. The cost: fewer subjects
under such a name need a mapping line.

**Test.** `tests/data/test_valence.py`.

**An independent check of the fix** found that it refused a daily batch of under 20 subjects with a sodium under a code such
as `LAB//50983`. The schema's range now decides too, whoever is scored. No polyvalent ion in blood has a mean above 3 mmol/L,
urine varies by over 40%, and only a base excess is signed. Potassium under a schema in mEq/L has the range of calcium, so it
needs 3 subjects whose doubled values are over 4 std away: one result of 3.6 mmol/L is a normal potassium or a high calcium.
Test: `test_few_results_of_an_unnamed_monovalent_ion_are_read`.
