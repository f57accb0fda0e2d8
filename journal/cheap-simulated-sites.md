# Thousands of simulated sites on one machine

**Emulated sites** must cost a replica as much as real ones, and themselves little. The sites of one process share their
masks and range proofs, and each seals its own envelopes. Most send zeros, because a residue of ±1 from every site counts
as a wrapped sum from about 3,900 sites. Timers replace the shaping proxy. A replica therefore receives each request at
once, and never holds a slowly arriving body as it does for a real site.

**Real sites** with "40m" would each hold 160 MB of weights. With `shares_models`, they map one file copy-on-write, and
take turns to train. The goal was 1,000 such sites, at the 55 MB each of a prototype.
At first a site had 94 to 130 MB of private memory between rounds. Each figure below is one run.

| Change | Private MB between rounds |
|---|---|
| The [8-bit kernel](integer-kernel.md) and its memory fixes, 8 sites | 60 to 103 |
| The fork server loads the kernels and takes one step | 48 to 99; from 41 to 28 for a trainer alone |
| One malloc heap, trimmed after the encoding too: `malloc_trim` skips the end of a thread's own heap | 45 to 85 |
| The same with 60 sites, of which a third probably compiled the linear paths' kernel themselves | 45 to 114 |
| The fork server loads that kernel too, 40 sites | 46 to 65, median 53; one had 81 in the last round |

A site has about 60 MB more while it trains, which at most one per CPU does. So 1,000 need about 55 GB (calculated). The checker found no violation.
`scenarios/thousand_sites.toml` has not been run at that size.
