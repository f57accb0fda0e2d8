# Exporting at a site

## Problem

An export contains the version's manifest, which a site never downloaded. A running site also deletes each model when it has
stored the next, and a tag usually names a version that the site no longer has. The options below were judged by reasoning;
only the chosen ones were built.

| The manifest | Result |
|---|---|
| `site export` fetches it | Not offline |
| Download it with the step | It adds to every round's sync time, in proportion to the number of sites |
| **Download it after the installation** | It overlaps training. A site that stops just then exports the previous version, with a warning |

A token bucket of 32 kbit/s ([later 8](time-to-target.md)) bounds the cost at `pace = "continuous"`. The model is a hard link, so the last complete version
survives the store's deletion without a copy or a lock.

| Tagged versions | Result |
|---|---|
| Keep every version | 160 MB a round with "40m" |
| Download at any time | A snapshot shares a 1 Mbps link with the steps for 22 minutes (calculated) |
| Cancel the download when a round starts | Short rounds could cancel every request |
| **Start 128 KiB requests only during the poll** | A round shares the link with at most one segment, 1 s at 1 Mbps (calculated), and the compute thread with one step |

The rebuild is the site's own `CatchUp` with a store in memory.

A review proposed to keep these versions in the site's model store. That was not built: `site export` takes no lock and must read
a stopped site's `retained/` as release 0.2.0 wrote it, so the present reader would have had to stay beside the new one. Only
the code was merged: one class for a version's directory in place of three, and no subclass of the client.

## A mistake

At first manifests were fetched in segments too. A simulation then reported a violation of P5, because the history checker
admits only open-ended `Range` headers. Manifests are now one request.
