# Thousands of simulated sites on one machine

**Emulated sites** must cost a replica as much as real ones, and themselves little. The sites of one process share their
masks and range proofs, and each seals its own envelopes. Most send zeros, because a residue of ±1 from every site counts
as a wrapped sum from about 3,900 sites. Timers replace the shaping proxy. A replica therefore receives each request at
once, and never holds a slowly arriving body as it does for a real site.

**Real sites** with "40m" would each hold 160 MB of weights. With `shares_models`, they map one file copy-on-write, and
take turns to train. The goal was 1,000 such sites, at the 55 MB each of a prototype. In one run of 40 sites and three
rounds, a site had 94 to 130 MB of private memory between rounds, and the checker found no violation. So 1,000 need over
100 GB (calculated). `scenarios/thousand_sites.toml` has not been run at that size.
