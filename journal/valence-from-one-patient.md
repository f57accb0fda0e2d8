# One patient's value decided whether mEq/L is mmol/L

**Found by** an independent test of the clients. A low magnesium was read as high, and a high potassium was refused.

**Cause.** Two means were compared, with no minimum of subjects.

**Fix.** The ion in the code's name decides. For another name the mean does, from 20 subjects on. The cost: fewer subjects
under such a name need a mapping line.

**Test.** `tests/data/test_valence.py`.
