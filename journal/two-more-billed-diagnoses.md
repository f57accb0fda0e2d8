# Two kinds of billed diagnoses were known on the first day

**Found by** an independent test of imports. Release 0.5.0 had the same result.

**How it showed.** One had the earlier OMOP type 32019. The other was a FHIR Condition without an encounter, with an onset before the stay in which it was recorded.

**Cause.** The type was not listed, and the stay was sought only on the day of the onset.

**Fix.** The type is listed, and the later of the onset and the recorded date decides.

**Test.** The last two of diagnoses in `test_standard_leaks.py`.
