# Sites of negligible weight released one site's delta

**Found by** a reading of [an earlier fix](single-sites-under-masks.md).

**How it showed.** A large site trained beside four small ones that label only a task with few events. It had 96.6% of the weight, and the encoder's sum was released.

**Cause.** The key holders counted the updates that train, whatever their weights.

**Fix.** Each envelope states its weight. The encoder is withheld if, in any tensor, one site has over 20 times the weight of all others. The plan applies the same rule among sites with a budget. The ratio is a judgment, not a measured exposure: the count cap allows 10 between two sites of one task, and those must still train.

**Cost.** Such a federation trained only its heads, until the plan [capped the weights](encoder-withheld-beside-a-large-site.md). The key holders learn the weights.

**Test.** `test_sites_of_negligible_weight_do_not_release_the_delta_of_a_large_one`.
