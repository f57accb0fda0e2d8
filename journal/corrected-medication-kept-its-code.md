# A corrected FHIR Medication kept its first code

**Found by** an independent test of imports. Release 0.5.0 had the same result.

**How it showed.** A Medication got its RxNorm coding on the second night. All doses stayed `TEXT//Norepinephrine`, unlike in one import.

**Cause.** A stored medication outranked the exported one.

**Fix.** The exported one applies, and is stored with its batch number, so `undo` restores the earlier codes. One of an export that is stated to be older is not stored.

**Limit.** A stored dose changes only when it is exported again.

**Test.** `test_a_corrected_medication_applies_to_later_exports_until_it_is_undone`.
