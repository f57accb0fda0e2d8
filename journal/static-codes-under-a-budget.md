# One subject changed the others' static events and words

**Found by** reading the reader and the import against the privacy bound. One stray time removed every static code of its
family. One quantity or one `T` changed the others' imported words.

**Cause.** A family followed any code with one late event. The import stores a word's number by the code's other results.

**Fix.** A family needs the same evidence as a code: two subjects, and 1% of the static ones. Under a budget the schema
decides whether a word is a number, except for `None`. Whether one code is static still depends on all subjects. A subject
with an untimed age and one with a lactate that lost its time have equal records, and the schema does not tell them apart, so
a rule per subject drops every age or leaks every such result. A refusal would show the coordinator the same bit without
noise. `verified` = `times` fixes a code's reading.

**Test.** `test_a_stray_time_does_not_remove_a_family_of_static_codes`,
`test_one_subject_does_not_change_the_imported_words_of_the_others`, and the expected failure
`test_one_subject_does_not_decide_whether_a_code_is_static`.

**A second attempt** fixed `None`. The import keeps its text where it becomes 0, and under a budget it is then always a missing value.
For a code without a mean that would be an occurrence, so it is refused. Rows that were imported earlier lack the text until they
are appended again. For static codes, a rule by name kept age, sex, race and height and ignored every other untimed event. It passed
the expected failure, but removed valid histories, `ICUType` of PhysioNet 2012 and `HospAdmTime` of 2019 from training, although
`predict` uses them. It was not kept. A fix needs the schema to say which codes are static.

**A third attempt** put a flag into the schema. With it, one and two stray subjects gave equal features. It was not kept, for two reasons. The
reading belongs to a hospital's export: a height has times in the MIMIC-IV demo and none in PhysioNet 2012, where the demo's flag removed the
heights of all 4,000 training rows. And no stored schema has the flag, and the coordinator, whom the bound distrusts, could omit it. Ignoring an
untimed event only beside the subject's own timed ones leaks instead: if 5% of PhysioNet 2012's results lose their time, 1,830 of them, in 1,559
of 12,000 subjects, are known from the start.

So the record `1,,X,170` alone has two valid readings, a height and a sodium without its time, and only the other subjects or the hospital
can tell which.
