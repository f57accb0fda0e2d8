# Under a privacy budget, one subject changed how all others were read

**Found by** an independent test of the clients. At ε = 0.5, one of 20,000 subjects moved the AUROC of an export from .93 to
.49.

**Cause.** Clipping bounds a subject's own terms, but the reader first made decisions from all subjects.

**Fix.** Under a budget, only the schema and the mapping decide. Every 00:00 is a date, a code that is named like a task is
ignored, the words of `text_value` do not depend on other results, 1900 and 1970 are placeholders, and only listed subjects
validate. `verified` lifts the first two. The cost is that a real result at 00:00 is a day late until then. Whether untimed
events are static still depends on all subjects; `site check` reports when they are ignored, which docs/privacy.md excludes
from the bound.

**Test.** `test_one_subject_does_not_change_how_the_others_are_read`.

**An independent check of the fix** found that relative times from 1970-01-01 lost all labels. Each subject's own events and
rows now decide whether that date is its origin, and a 00:00 within a year of 2000-01-01 is an offset:
`test_isolated_subjects_may_have_relative_times`.
