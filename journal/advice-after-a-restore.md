# After a restore, the status said that the sites rejoin by themselves

**Found by** an independent test of the operator's tools. Every site declined with `epoch_not_accepted`, and no advice named the command that ends it.

**Cause.** A task's advice took every missing site for an absent one.

**Fix.** The advice and the stall's alert share one remedy for sites that decline, which names `mtfed site accept-epoch` for that reason.

**Test.** `test_sites_that_have_not_accepted_a_restore_are_not_said_to_rejoin_by_themselves`.
