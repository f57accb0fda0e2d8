# Key holders in different regions

## Problem

A masked round needs two of its three key holders. They were the fast sites whose IDs sort first, and IDs usually begin with a
region or a hospital group. So one region had all three. With 3 of 9 sites and one replica lost, the round was refused, and the
next version came after 53 to 63 s.

## More key holders do not help

Two disjoint sets of key holders could answer for two different sets of updates, so the threshold must be a majority. The masks use
replicated seeds, of which a site draws one for each set of `threshold - 1` key holders. All figures are calculated.

| Key holders, threshold | Refusal if a random third of the sites is lost | The same for a tenth | Streams per site | Streams per key holder and update | Must collude |
|---|---|---|---|---|---|
| **3, 2** | 26% | 2.8% | 3 | 2 | 2 |
| 5, 3 | 21% | 0.9% | 10 | 6 | 3 |
| 7, 4 | 17% | 0.3% | 35 | 20 | 4 |

A third is too close to a half for a few more draws to matter. Five key holders would triple the work of the role that limits a
round at thousands of sites, and a round would wait for the third fastest answer in place of the second. Placement removes the
refusals at no such cost, and key holders in different regions are also less likely to collude. Neither alternative was built.

## Placement

| Rule | Reason |
|---|---|
| Health comes first | A key holder that is absent or has given a wrong answer is a likelier cause of a refusal than an outage |
| A declared region comes before the link | Otherwise an alliance whose fast links are all in one region gains nothing from declaring. Only two answers are awaited, so one slow key holder costs no time. Two do, and the manual says so |
| Of two regions, the larger gets two | Its loss ends the encoder's quorum anyway |
| At most one is a site of the rarest task, if the links [allow](key-holders-followed-the-load.md) | The first placement by ID put two among the rare task's seven sites in a test of 12, and their absence refused the round in place of marking one head stale |
| Without regions: the first, the last and the middle of the fast sites, by ID | No run of adjacent IDs that is shorter than half of them has two |

The longest common prefix of two IDs was the other candidate for the default. It finds nothing in numbered IDs, whose ranges are
often given out by region. The source address was not used, because a gateway hides it.

A third that is spread over several regions, or over undeclared ones with unrelated IDs, still takes two key holders in about a
quarter of the cases. That refuses one round and loses nothing that was committed.
