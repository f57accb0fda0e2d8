# Two running copies spent a budget on refused rounds

**Found by** an independent test of the [fix of the lost claim](halt-after-a-lost-claim.md), which caused it.

**How it showed.** A site with a budget ran twice while the rounds lacked a quorum. Ten refused rounds spent the whole budget.

**Cause.** The copy that lost a claim paid for a new release, whose total overtook the other's claim. So they lost and paid in turn.

**Fix.** Until a round is read, a process pays again only after its 1st, 64th and 512th lost claim.

**Cost.** If the winning copy stops between those, the other sends nothing until a round commits or it is restarted.

**Open.** Each copy's first lost claim is still charged, so the copies spend three rounds of the budget where one process spends one. Without that charge, a stopped copy halts the rounds.

**Test.** `test_refused_rounds_do_not_drain_the_budget_of_two_running_copies`, which had 12 charges in 12 rounds. Its second case is an expected failure.
