# Four restarting sites stopped all versions

**Found by** an independent test of the core.

**How it showed.** Of 9 sites, four restarted in every round. The key holders alternated between two triples that each had two of them, and 6 of 6 rounds were refused.

**Cause.** All three key holders of a lost round were avoided, and for only one round.

**Fix.** Only those that did not answer are avoided, for 1,000 rounds.

**Cost.** A fast site that failed once can give way to a slower key holder. A new leader learns the list again.

**Test.** `test_the_key_holders_that_were_lost_stay_avoided_and_those_that_answered_do_not`.
