# Another spelling escaped its mapping line and its correction

**Found by** an independent test of the clients. `LAB/HEMOGLOBIN` was not converted, and `LAB//Potassium` did not correct
`LAB//POTASSIUM`. Risks were wrong by up to .64.

**Cause.** The matcher pooled spellings that the mapping and the append kept apart.

**Fix.** A code without a line takes that of its other spelling, unless it is that line's target, which has the schema's
unit. A correction replaces another spelling with the same rule and unit, unless one table has both at one time, as for `Co`
and `CO`. The cost: a spelling that should stay unmapped needs its own line.

**Test.** `test_a_mapping_line_covers_the_other_spellings_except_its_target`,
`test_a_correction_may_have_another_spelling_of_the_code`.
