# A complete export withdrew an early death without a question

**Found by** an independent test of [the question about omitted rows](omitted-rows-stayed.md). No release has the question.

**How it showed.** A complete export of 3 years omitted a death of month 3. The import succeeded, and the death stayed.

**Cause.** Every export's period began after a tenth of its most common code, for the sake of rolling exports with late rows.

**Fix.** That applies only if, until some time, the export omits more stored rows of that code than it repeats. Otherwise the period begins with the code's first row.

**Rejected.** Comparing the two counts over the whole first tenth takes the second night of a 30-day window for a complete export, because it omits one day and repeats three. Starting the period where the omitted rows lead most would ask about the results near the window's start, which are in it or not by their delay.

**Tests.** `test_a_death_in_the_first_tenth_of_a_complete_export_raises_the_question`. The revisions in the same file again omit a visit and a diagnosis of the first hour, which the tenth had forced a day later.
