# Two running copies spent a budget on refused rounds

**Found by** an independent test of the [fix of the lost claim](halt-after-a-lost-claim.md), which caused it.

**How it showed.** A site with a budget ran twice while the rounds lacked a quorum. Ten refused rounds spent the whole budget.

**Cause.** The copy that lost a claim paid for a new release, whose total overtook the other's claim. So they lost and paid in turn.

**First fix.** Until a round is read, a process pays again only after its 1st, 64th and 512th lost claim. The copies then still spent three rounds of the budget where one process spends one.
If the winner stopped after that, the other sent nothing for up to 62 rounds.

**Fix.** A process that has lost its claim asks for that round's outcome. If the round has an update of the site, the copy is running, so the process pays nothing and resets its count. The first round without one is charged, and the survivor takes over.

**Cost.** One request after each lost claim. The counts 1, 64 and 512 remain for rounds in which neither copy delivers, as on a link that is too slow for them.

**Tests.** `test_refused_rounds_do_not_drain_the_budget_of_two_running_copies`, which had 12 charges in 12 rounds, and `test_a_copy_pays_for_a_refused_round_only_once_the_other_has_stopped`.
