# The monitor reported a stopped feed as an error of its options

**Found by** a design review.

**Symptom.** With `--until` at the present and no event in the last window, `site monitor` exited with status 1 and "change --window or --until". An alert on status 3 missed it.

**Cause.** One test refused every window with under 10 subjects.

**Fix.** An empty window after the last event is a finding, and so is one with under 10 subjects that is 4 standard errors below the earlier windows' mean. A window that is only too short for the site is still refused. Without `--until`, the window still ends at the last event, because the present says nothing about shifted dates.

**Test.** `tests/site/test_stopped_feed.py`.
