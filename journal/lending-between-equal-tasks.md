# Tasks of one size lent each other nothing

**Found in** the project's own records. Related tasks must lend each other strength, but a lender needed twice the borrower's events.

**Cause.** That threshold. Event counts are noisy, so near it a declared lender came and went, and the head's norm jumped between 3.4 and 2.7.

**Fix.** A lender needs half the borrower's events, and its share falls with its own. A declared lender's pull on the prior's mean fades linearly, and is 0 at equal counts, where two heads would pull each other in a loop.
The gain between equal tasks was not measured by itself.

**Tests.** `test_two_related_tasks_of_one_size_lend_each_other_strength`. `test_lending_fades_as_the_label_count_grows` had passed only because its task lost the lender in the last round: the influence was .61 in round 11 and .22
in round 12. It now takes a task that keeps its lender.
