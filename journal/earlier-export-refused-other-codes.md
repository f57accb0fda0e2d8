# An export of 0.4.3 refused a directory whose scores would not change

**Found by** an independent test of the appends.

**How it showed.** One `cancelled` row of a code that the model lacks made `predict` refuse. The check also compared a local result time with an event time in UTC, so east of Greenwich it refused equal times, and west of it missed a delay of hours.

**Cause.** The check had its own reading of codes, times and statuses.

**Fix.** It normalizes the events with and without those columns, and compares the model's codes. Where the last event gives the prediction time, that event counts whatever its code.

**Cost.** Such an export normalizes twice more each frame that has result times or statuses.

**Tests.** The last three of `tests/data/test_append_answers.py`.
