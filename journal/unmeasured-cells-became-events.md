# The unmeasured cells of an unpivoted table become events

**Found by** an independent test of the clients. 300 stays had 832,611 events for 131,570, and risks differed by up to .23, without a remark. This is open.

**Cause.** `K,NA` is a valid event without a value.

**Why it is open.** That row has [two readings](ambiguous-inputs.md): no test, or a test without a result. The MIMIC-IV demo's published shards have 604 of
the second kind in codes with values. Skipping them would lose those events, and a refusal would stop that export. A complete grid of codes does not
settle it either, because a panel of tests has one too. The import's summary now counts these rows, and says to omit the unmeasured ones.

**Tests.** `test_the_summary_counts_the_rows_without_a_value_of_codes_with_values`, and the expected failure
`test_an_unmeasured_cell_of_an_unpivoted_table_is_no_event`.
