# Journal

One entry per design decision or review: the problem, the options that were tried, their numbers, and the wrong
guesses. An entry's figures are those of its time. [`docs/`](../docs) has the current ones.

| Area | Entry | Subject |
|---|---|---|
| Learning | [literature](literature.md) | Published methods for task weights, gradient normalization and affinity |
| | [encoder](encoder.md) | The built-in encoders |
| | [wide-encoder](wide-encoder.md) | A site's round with "40m", against its roofline |
| | [local-optimizer](local-optimizer.md) | The optimizer at a site |
| | [server-optimizer](server-optimizer.md) | The server optimizer, against tuned FedAvg |
| | [schedule](schedule.md) | Rates and decay for a federation that runs for months |
| | [affinity](affinity.md) | Estimating task affinity |
| | [lending](lending.md) | Helping a scarce task with related heads |
| | [stale-protection](stale-protection.md) | Keeping a stale head accurate while the encoder moves |
| | [faulty-sites](faulty-sites.md) | Limiting what one faulty site costs |
| | [training-round](training-round.md) | The training round |
| | [summed-heads](summed-heads.md) | Heads from summed gradients, their prior, and affinity |
| | [small-sites](small-sites.md) | Local steps that do not depend on the size of a site |
| | [training-cycles](training-cycles.md) | Training that ends, and restarts |
| | [pooled-baselines](pooled-baselines.md) | Pooled baselines that tune themselves |
| | [best-version](best-version.md) | Naming a best version from noisy scores |
| | [validation-reports](validation-reports.md) | Validation metrics from sites that have one positive, or none |
| | [encoder-checks](encoder-checks.md) | Checking a custom encoder |
| | [model-migrations](model-migrations.md) | Changing the model of a running federation |
| Privacy | [subject-exposure](subject-exposure.md) | Keeping one subject out of an update |
| | [white-noise](white-noise.md) | Noise in the encoder's sum that costs little accuracy |
| | [secure-aggregation](secure-aggregation.md) | Masking every update, with hospitals as key holders |
| | [differential-privacy](differential-privacy.md) | Differential privacy as a site policy |
| Data | [features](features.md) | Features from MEDS events |
| | [csv-import](csv-import.md) | Ambiguous dates and numbers in CSV exports |
| | [event-leaks](event-leaks.md) | Dates, missing times, label columns and text results |
| | [synthetic-cohort](synthetic-cohort.md) | The generator behind the quality figures |
| | [hospital-cohorts](hospital-cohorts.md) | Synthetic cohorts that resemble hospitals |
| | [event-cache](event-cache.md) | Computing features from events |
| | [data-inspection](data-inspection.md) | Refusing data that does not fit the schema |
| | [stated-units](stated-units.md) | Comparing stated units before ranges, and absent codes by their names |
| | [daily-append](daily-append.md) | Adding a daily export |
| Speed | [baseline](baseline.md) | The first complete commit, and its figures |
| | [codec](codec.md) | Rotation, quantization and entropy coding |
| | [replication-traffic](replication-traffic.md) | Moving updates between replicas |
| | [accumulation](accumulation.md) | Adding updates on arrival, or after the seal |
| | [replica-cpu](replica-cpu.md) | The event loop at 1,000 sites, and CPU time |
| | [export](export.md) | Export at ten times the size |
| | [codec-allocation](codec-allocation.md) | A rate per block, and rates without settings |
| | [codec-low-rank](codec-low-rank.md) | Low-rank updates for custom encoders |
| | [additive-code](additive-code.md) | Updates that add as integers, in a hashed subspace |
| | [thousand-sites](thousand-sites.md) | 1,000 sites with 0.4 MB updates |
| | [time-to-target](time-to-target.md) | Time to target with 240 real sites |
| | [flower-and-flare](flower-and-flare.md) | The method and all runs of the comparison |
| | [speed-of-0.1.0](speed-of-0.1.0.md) | The speed figures of release 0.1.0 |
| Coordinator | [coordinator](coordinator.md) | State and leadership |
| | [safe-rejoin](safe-rejoin.md) | Starting an etcd member on an old or empty disk |
| | [backup-and-restore](backup-and-restore.md) | Backup, restore and recovery |
| | [audit](audit.md) | What the audit checks, and where it runs |
| | [dashboard](dashboard.md) | A quick dashboard over a year of versions |
| | [coordinator-structure](coordinator-structure.md) | The coordinator's packages and dependencies |
| | [liveness](liveness.md) | Whom a round waits for |
| | [wire-evolution](wire-evolution.md) | Mixed releases on the wire |
| | [credential-rotation](credential-rotation.md) | Rotating the authority, the signing key and the token |
| | [etcd-failures-and-copies](etcd-failures-and-copies.md) | Unknown etcd failures, and copied replicas |
| | [restore-side-effects](restore-side-effects.md) | What a restore must not undo or touch |
| | [long-histories](long-histories.md) | Export and restore after a year of versions |
| | [converged-storage](converged-storage.md) | What a year of validation rounds keeps and writes |
| | [version-listings](version-listings.md) | Listing, ranking and tagging a year of versions |
| Site | [site-state](site-state.md) | What a site makes durable, and its memory |
| | [site-transfers](site-transfers.md) | Timeouts, link estimates and downloads |
| | [site-export](site-export.md) | Exporting at a site |
| | [site-adaptation](site-adaptation.md) | Adapting the heads to a site, and its miscalibration flag |
| | [site-comparison](site-comparison.md) | Did joining help, and recalibration |
| | [installation](installation.md) | Installing by role |
| | [kernel-cache](kernel-cache.md) | Compiled kernels after an upgrade or a corruption |
| Simulation | [simulator-processes](simulator-processes.md) | 1,000 real site processes on one machine |
| | [link-shaping](link-shaping.md) | Link shaping and the load generator |
| | [fault-injection](fault-injection.md) | Injecting faults without root |
| | [history-checker](history-checker.md) | Judging the promises from the clients' side |
| Reviews | [independent-fault-check](independent-fault-check.md) | The promises under real faults |
| | [conformance-check](conformance-check.md) | The code against the documentation of etcd, HTTP, MEDS and its libraries |
| | [input-check](input-check.md) | New files of each kind that was misread or refused |
| | [new-user-check](new-user-check.md) | Setting up a federation from the manual alone |
| | [design-review](design-review.md) | Layout, names, duplicated logic and stored formats |
| | [source-size](source-size.md) | What could be removed from the source, and what could not |
