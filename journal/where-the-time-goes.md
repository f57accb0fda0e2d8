# Where the time goes

## The question for separate machines

On one machine, 26 real "40m" sites need a core each, so 240 cannot be timed there. With 240 sites, is a round bound by the
sites' computing, by the 1 Mbps links, by the coordinator, or by waiting for the last sites? The smallest cluster that answers
it has a core for each site, and three replicas.
