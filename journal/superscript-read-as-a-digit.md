# `10⁵` was imported as 105

**Found by** an independent test of the clients, with colony counts.

**Cause.** NFKC normalization, which reads full-width digits, also turns superscripts, subscripts and circled numbers into plain digits.

**Fix.** A cell whose number is 10 with a superscript is that power. Any other number with such a mark, as in `5¹` or `250 10⁹/L`, is kept as text and
counted in the summary. A unit such as `×10⁹/L` is read as before. Schemas and mappings use the same function.

**Test.** `test_a_superscript_is_no_digit`.
