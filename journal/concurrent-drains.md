# Two concurrent drains stopped a majority

**Found by** an independent review.

**How it showed.** Two `coordinator drain` commands both passed their check, and two of three members stopped.

**Cause.** Each read the others' states and then acted, without a condition.

**Fix.** A drain reads the key `supervisor/drain`, checks the others, becomes `draining`, and swaps that key. Of two drains, the later one either fails the swap or sees the state.
A claim that names its owner until it is released would need a timeout for an owner that crashes. Becoming `draining` before the check needs no key, but can refuse both.

**Cost.** With five replicas, the second of two concurrent drains is refused too, and must be repeated.

**Test.** `test_one_of_two_concurrent_drains_is_refused_before_its_member_stops`.
