# A flipped bit in a Parquet footer was read silently

**Found by** an independent test of the data commands. A bit in the name `text_value` removed all text results. 32 of 13,374
flips changed what was read.

**Cause.** Page checksums omit the footer, and the column is optional.

**Fix.** The writer puts a marker and the footer's BLAKE3 hash in unreferenced bytes before the footer, and the reader
verifies it. A key in the footer's metadata was rejected: tools that rewrite a file copy it, and a stale hash would refuse
valid data. The cost is 55 bytes per file. Older files get the hash when they are rewritten.

**Test.** `test_every_flipped_bit_of_a_written_footer_is_refused`.
