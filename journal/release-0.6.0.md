# The checks of release 0.6.0

## Questions for separate machines

1. **Do P1 to P6 hold with 1,000 real sites when a power loss drops unsynced writes?** Since 0.5.0, the key holders' selection, the drain, the transfers, the failover of the optimizer and the label check have changed.
   One machine has neither the memory for 1,000 site processes nor a way to drop unsynced writes. Three replicas, an observer and 20 machines with 50 sites each answer it.
   The first run precedes the last fixes, so that what it finds can still be fixed, and the second has the released source.
2. **What is the time to target of the released source with 240 sites of "40m"?** The README's figures predate the damping of noisy training heads, which only a proxy in one process has measured.
   Each site needs a core, so this takes 3 replicas and 30 machines with 8 cores.
