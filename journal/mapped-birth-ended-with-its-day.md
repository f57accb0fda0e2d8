# A mapped birth date was unknown until its day ended

**Found by** reading the code in an independent test of the clients, and then reproduced. With `DOB` mapped to `MEDS_BIRTH`, the birth was at 23:59, so a
newborn had no age on its first day.

**Cause.** The import and the reader exempted a birth from the end of the day by its local code.

**Fix.** The reader moves a mapped birth to the start of its day, which covers stored data and a later mapping. Such ages rise by one day.

**Test.** `test_a_mapped_birth_date_starts_with_its_day`.
