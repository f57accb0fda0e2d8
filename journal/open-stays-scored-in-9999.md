# Current inpatients were scored in the year 9999

**Found by** an independent test of the data commands. 181 of 200 predictions changed, by up to 0.28.

**Cause.** Without labels, the prediction time was the maximum of all times.

**Fix.** Placeholder dates do not count, which includes every year from 2900. Nor does a future last time that is 5 years
after all others, such as 2099-12-31. The current date alone cannot decide: MIMIC's shifted times reach 2202.

**Test.** `test_an_open_stay_is_scored_at_its_last_real_event`.
