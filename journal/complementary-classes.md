# A multiclass task had no head if each site lacked another class

**Found** in the project's record, as a limit. Six sites of 300 subjects, each without one of three classes, stayed below the minimum for good.

**Cause.** A site told the key holders only its rarest class's count, and they added up six zeros.

**Fix.** For a task with several outputs, the envelope has the capped counts of each output's two classes. The key holders apply the same rule to each. A site that states other classes than the rest counts with its lowest in all of them.

**Cost.** The key holders learn which classes have under 11 subjects at a site, where they knew only that one has. The envelope has version 3, and two more bytes for each output.

**Tests.** `tests/learning/test_complementary_classes.py`, which also keeps a class of a single site below the minimum, and four cases in `tests/masking/test_protocol.py`.
