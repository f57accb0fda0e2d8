# The server retained every result text

**Found by** a design review.

**How it showed.** After 900,000 distinct texts the process had grown from 0.5 to 1.4 GiB, and a request with a new text took 130 ms for 15.

**Cause.** The compiled rules keep a row for each distinct text, up to a million, which suits one pass over a directory. The server keeps them for its lifetime. The limits also counted texts and not their length.

**Fix.** `PatientReader` counts the length of the distinct texts that are not codes of the schema, with 1,000 bytes for each reading, and discards its compiled rules at 10 MB. The next requests resolve their codes again.

**Test.** `test_the_texts_of_earlier_patients_are_not_retained`, which found 60,001 rows before.
