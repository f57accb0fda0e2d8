# A birth on 1900-01-01 was the highest age

**Found by** an independent test of the clients. An unidentified patient's risk was 1.00, against .03 without a birth.

**Cause.** Births were exempt from all placeholder dates, since 1970-01-01 is a real birthday.

**Fix.** A birth up to 1753, or around the first day of 1800, 1841, 1900, 1901 or 1904, is ignored with a warning. Other early births
stay, as MIMIC-III shifts them by 300 years, and so do those of stays that start on 2000-01-01, where an independent check found
the age 100 dropped. The cost is the age of a patient who was really born on such a day.

**Test.** `test_a_birth_on_a_placeholder_date_gives_no_age`.
