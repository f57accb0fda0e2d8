# A faulty site's updates were sometimes committed

**Found by** a reading of the project's own records: two tests had been loosened and seeded until they passed.

**How it showed.** At 8 bits, residues that were scaled by 1,000 with a valid checksum were found with a probability of .74 per round for the smallest of 60 sites. Until then they were committed. A site with a fifth of
the weight was never found.

**Cause.** The test compared 16 noisy samples with a threshold that had to spare correct sites.

**Fix.** Each update [proves the bound](correct-sites-named-as-faulty.md#the-proof) that its site has computed from the result. A trial accepts a random residue with a probability of at most one half,
and there are 96. Where the bound is too high for that, the faulty residues overflow their blocks, and the follow-up's wider range lowers the bound.

An independent check then corrupted only 256 residues, which the 96 trials often miss. Ten such versions were committed, and the range grew with them until training failed. The site now also compares every
residue with its bound, after it has computed the checksum, and states a bound above every limit if one exceeds it. So a fault before the checksum is found by that comparison, and a later one by the checksum. The tests of the proof turn the comparison off.

**Cost.** That of the proof. A suspended site's tasks still lose its data.

**Tests.** `test_scaled_residues_of_a_site_of_any_weight_are_never_committed` in `tests/masking/test_faulty_sites.py` requires the original sequence again: refused, refused and named, committed. No test
in that file seeds the masks, and all have the default policy and its noise.

With the noise, the test of a scaled result first failed by .016 on the rare task, although the repair was exact to three digits. The model's hash keys the noise, so one different bit gave the two federations independent noise. The test now pairs it.
