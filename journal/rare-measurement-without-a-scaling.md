# A rare measurement silently became a code without values

**Found by** an independent test of the clients. From six sites of 130 stays, `data schema` wrote `Cholesterol` without a mean. This is open.

**Cause.** A summary names a code of 11 subjects, but has its values only from 20. That limit protects the subjects, so the summaries cannot give the mean.

**What changed.** `data schema` names the codes that no site has in 20 subjects, and asks for the scaling of the measurements among them. It cannot tell those
from diagnoses, so it names both.

**Test.** `test_a_code_that_is_too_rare_for_a_scaling_at_every_site_is_named`, and the expected failure
`test_a_measurement_of_15_subjects_at_each_site_has_a_mean`.
