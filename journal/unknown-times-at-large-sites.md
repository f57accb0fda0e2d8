# Results of unknown time were features at a large site

**Found by** an independent test of the data commands. 10 of 20,000 subjects had a lactate without a time, and all 10
predictions changed in 9 of 12 draws. If 60% had one, the AUROC on random labels was 0.84.

**Cause.** The decision used a sample of 500 subjects per code, exempted a frequent untimed result as a baseline, and
depended on the rows that were scored. One earlier event also hid a shared placeholder.

**Fix.** `TimeProfiler` counts every subject. Untimed events are ignored if the timed ones are as common, or if 1% as many
(at least two) occur over an hour into their subjects' records. The baseline exception is gone: it equals a last result that
lost its time. A code without a value follows its family, so a rare diagnosis cannot escape by having lost all times. A
shared old time is refused if it has two thirds of its code's events up to 5 years later. In one or two subjects it is
ignored if it starts a decade.

One 00:00 now counts as a date unless the dataset's times are often whole hours. The cost: a first load of PhysioNet 2019
took 7.3 CPU-seconds against 6.2 (one run on a loaded machine). These rules change no feature and add no warning in the
MIMIC-IV demo, PhysioNet 2012 or either hospital of 2019. [What the data cannot show](ambiguous-inputs.md) remains.

**Test.** `test_a_result_of_unknown_time_is_ignored_at_a_large_site`,
`test_a_shared_placeholder_is_refused_at_a_large_site_despite_an_earlier_event`,
`test_a_rare_diagnosis_without_times_follows_its_family`, `test_one_date_is_recognized_among_times_with_minutes`.
