# An append crashed from 16,384 stored events on

**Found by** an independent test of the data commands. `data import --append` ended in a Polars `ShapeError` on two or more
CPUs, so at every real hospital.

**Cause.** The search for words such as `yes` passed a literal to `filter`. Polars evaluates a scalar predicate once for each
thread's slice, and divides only large tables. Every test had small files.

**Fix.** The predicates become columns with `select`, which broadcasts a literal, before any filter.

**Test.** `test_a_large_directory_takes_a_correction` runs the command on 300,000 events with four threads.
