# Journal

One entry per design decision or review: the problem, the options that were tried, their numbers, and the wrong
guesses. An entry's figures are those of its time. [`docs/`](../docs) has the current ones.

| Area | Entry | Subject |
|---|---|---|
| Learning | [literature](literature.md) | Published methods for task weights, gradient normalization and affinity |
| | [encoder](encoder.md) | The built-in encoders |
| | [wide-encoder](wide-encoder.md) | A site's round with "40m", against its roofline |
| | [integer-kernel](integer-kernel.md) | That round in 8 bits, its memory and its row budget |
| | [stored-activations](stored-activations.md) | A backward pass that does not recompute |
| | [planned-row-limits](planned-row-limits.md) | Rows that follow from the plan, and not from a site's speed |
| | [hashed-warm-up](hashed-warm-up.md) | Shorter first steps of the hashed matrices, which were not adopted |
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
| | [learner-interface](learner-interface.md) | The learner behind an interface |
| | [task-types-and-one-trainer](task-types-and-one-trainer.md) | One trainer, task types without PyTorch, and heads with several outputs |
| | [challenger-cycles](challenger-cycles.md) | Later cycles as challengers |
| | [distilled-restarts](distilled-restarts.md) | A restart that reveals little more about the same subjects |
| | [absent-site-moved-the-mean](absent-site-moved-the-mean.md) | A head's bias while a site with many positives is away |
| | [early-promotion](early-promotion.md) | Serving a challenger that is clearly ahead |
| | [budget-fits-the-cycle](budget-fits-the-cycle.md) | Spreading a privacy budget over a cycle |
| | [several-outputs](several-outputs.md) | Multiclass, ordinal and time-to-event tasks |
| | [workload](workload.md) | Local steps that follow the data and the time |
| | [finishing-rounds](finishing-rounds.md) | Finishing rounds and the linear path |
| | [finishing-in-small-federations](finishing-in-small-federations.md) | Bad heads in small federations, and evidence from a related task |
| | [contradicting-labels](contradicting-labels.md) | One site's inverted labels ruined a task for every site |
| | [encoder-search](encoder-search.md) | Which features and encoder reach gradient boosting |
| | [series-curves](series-curves.md) | Fixed curves of each series, rates that follow the weights, and a U shape in the linear path |
| | [residual-path](residual-path.md) | The parts of the gap to boosting, and a pooled linear correction of each head |
| | [hashed-decay](hashed-decay.md) | Why "40m" missed targets with 240 sites: the block's decay, the input rate and the task weights |
| | [rounds-to-target](rounds-to-target.md) | Why small tasks decline after their peak, and the attempts at eight rounds, none of which was kept |
| | [bounded-ranges](bounded-ranges.md) | The size of the encoder's sum refuses no round |
| | [sparse-input-layer](sparse-input-layer.md) | 50,000 codes, and a round at a large site |
| Privacy | [subject-exposure](subject-exposure.md) | Keeping one subject out of an update |
| | [white-noise](white-noise.md) | Noise in the encoder's sum that costs little accuracy |
| | [persistent-noise](persistent-noise.md) | Noise that an observer cannot average over the rounds, built and not adopted |
| | [noise-for-many-codes](noise-for-many-codes.md) | Why exposure rose after release 0.4.3, and the noise that lowers it again |
| | [bound-on-the-encoders-delta](bound-on-the-encoders-delta.md) | What a bound on one subject in the encoder's delta costs |
| | [bound-on-a-validation-report](bound-on-a-validation-report.md) | What a bound on one subject in a validation report costs |
| | [secure-aggregation](secure-aggregation.md) | Masking every update, with hospitals as key holders |
| | [differential-privacy](differential-privacy.md) | Differential privacy as a site policy |
| | [limits-of-a-budget](limits-of-a-budget.md) | Which of the privacy faults are limits of the noise |
| | [federated-evaluation](federated-evaluation.md) | Evaluating a version across the alliance |
| Data | [features](features.md) | Features from MEDS events |
| | [csv-import](csv-import.md) | Ambiguous dates and numbers in CSV exports |
| | [event-leaks](event-leaks.md) | Dates, missing times, label columns and text results |
| | [synthetic-cohort](synthetic-cohort.md) | The generator behind the quality figures |
| | [hospital-cohorts](hospital-cohorts.md) | Synthetic cohorts that resemble hospitals |
| | [event-cache](event-cache.md) | Computing features from events |
| | [data-inspection](data-inspection.md) | Refusing data that does not fit the schema |
| | [stated-units](stated-units.md) | Comparing stated units before ranges, and absent codes by their names |
| | [daily-append](daily-append.md) | Adding a daily export |
| | [stored-rules](stored-rules.md) | Reading each patient by stored rules |
| | [column-roles](column-roles.md) | Column roles |
| | [import-batches](import-batches.md) | Imports as batches |
| | [migration-of-imported-directories](migration-of-imported-directories.md) | Migrating imported directories to stored rules |
| | [suspect-input](suspect-input.md) | Marking one patient's suspect input |
| | [import-speed](import-speed.md) | A faster import, into less disk |
| | [large-sites](large-sites.md) | One site with a million stays |
| | [midnight-and-earlier-exports](midnight-and-earlier-exports.md) | 00:00 in whole-hour data, and the scores of earlier exports |
| | [omop-and-fhir](omop-and-fhir.md) | Importing OMOP and FHIR |
| | [result-versions](result-versions.md) | Versions of a result, the order of exports, and lasting erasure |
| | [task-definitions](task-definitions.md) | Shared task definitions |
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
| | [where-the-time-goes](where-the-time-goes.md) | The phases, the tail and the limit of a round with 240 real sites |
| | [fast-round](fast-round.md) | Halving the round at continuous pace |
| | [round-bytes](round-bytes.md) | The step and the update at 1 Mbps, part by part |
| | [slow-link-critical-path](slow-link-critical-path.md) | Overlapping and shortening the transfers of a round at 1 Mbps |
| | [speed-of-0.5.0](speed-of-0.5.0.md) | The manual's speed figures beside 0.4.3's, and the misses |
| | [figures-of-0.6.0](figures-of-0.6.0.md) | The figures of a site and of serving beside 0.5.0's |
| | [flower-and-flare](flower-and-flare.md) | The method and all runs of the comparison |
| | [speed-of-0.1.0](speed-of-0.1.0.md) | The speed figures of release 0.1.0 |
| Coordinator | [coordinator](coordinator.md) | State and leadership |
| | [safe-rejoin](safe-rejoin.md) | Starting an etcd member on an old or empty disk |
| | [backup-and-restore](backup-and-restore.md) | Backup, restore and recovery |
| | [audit](audit.md) | What the audit checks, and where it runs |
| | [dashboard](dashboard.md) | A quick dashboard over a year of versions |
| | [coordinator-structure](coordinator-structure.md) | The coordinator's packages and dependencies |
| | [liveness](liveness.md) | Whom a round waits for |
| | [early-sealing](early-sealing.md) | Not waiting for silent and slow sites at continuous pace |
| | [idling](idling.md) | No rounds while nothing changes |
| | [wire-evolution](wire-evolution.md) | Mixed releases on the wire |
| | [credential-rotation](credential-rotation.md) | Rotating the authority, the signing key and the token |
| | [etcd-failures-and-copies](etcd-failures-and-copies.md) | Unknown etcd failures, and copied replicas |
| | [restore-side-effects](restore-side-effects.md) | What a restore must not undo or touch |
| | [long-histories](long-histories.md) | Export and restore after a year of versions |
| | [converged-storage](converged-storage.md) | What a year of validation rounds keeps and writes |
| | [version-listings](version-listings.md) | Listing, ranking and tagging a year of versions |
| | [etcd-conformance](etcd-conformance.md) | Four assumptions about etcd disagreed with its source |
| | [concurrent-commands](concurrent-commands.md) | Concurrent administrative commands nearly livelocked |
| | [pinned-quorum-tasks](pinned-quorum-tasks.md) | One rule for quorums: a site's tasks are pinned |
| | [late-reconnection](late-reconnection.md) | Rounds ended before their sites could reconnect |
| | [one-protocol-version](one-protocol-version.md) | One protocol version, and a status that is true during an upgrade |
| | [accounts](accounts.md) | Accounts, roles and the history of changes |
| | [drain](drain.md) | Restarting while a replica is down for maintenance |
| | [key-holder-regions](key-holder-regions.md) | Key holders in different regions |
| | [manifest-header](manifest-header.md) | A manifest's header, and proofs |
| | [partial-sums](partial-sums.md) | Updates on a majority, and partial sums |
| | [many-sites-profile](many-sites-profile.md) | Where a round of 2,000 and 5,000 sites spends its time |
| | [many-sites-after-the-seal](many-sites-after-the-seal.md) | Key holders, job processes and polls with thousands of sites |
| | [worker-processes](worker-processes.md) | Worker processes and admission control |
| Site | [site-state](site-state.md) | What a site makes durable, and its memory |
| | [site-transfers](site-transfers.md) | Timeouts, link estimates and downloads |
| | [site-export](site-export.md) | Exporting at a site |
| | [site-adaptation](site-adaptation.md) | Adapting the heads to a site, and its miscalibration flag |
| | [site-comparison](site-comparison.md) | Did joining help, and recalibration |
| | [installation](installation.md) | Installing by role |
| | [kernel-cache](kernel-cache.md) | Compiled kernels after an upgrade or a corruption |
| | [online-scoring](online-scoring.md) | Scoring one patient |
| Simulation | [simulator-processes](simulator-processes.md) | 1,000 real site processes on one machine |
| | [link-shaping](link-shaping.md) | Link shaping and the load generator |
| | [fault-injection](fault-injection.md) | Injecting faults without root |
| | [history-checker](history-checker.md) | Judging the promises from the clients' side |
| | [cheap-simulated-sites](cheap-simulated-sites.md) | Thousands of simulated sites on one machine |
| Reviews | [independent-fault-check](independent-fault-check.md) | The promises under real faults |
| | [conformance-check](conformance-check.md) | The code against the documentation of etcd, HTTP, MEDS and its libraries |
| | [input-check](input-check.md) | New files of each kind that was misread or refused |
| | [new-user-check](new-user-check.md) | Setting up a federation from the manual alone |
| | [design-review](design-review.md) | Layout, names, duplicated logic and stored formats |
| | [shared-round-decisions](shared-round-decisions.md) | One set of round decisions for the leader and the in-process federation |
| | [replaced-tests](replaced-tests.md) | An independent check of the tests of 0.5.0 that were removed or changed |
| | [source-size](source-size.md) | What could be removed from the source, and what could not |
| | [checker-missed-a-brief-rollback](checker-missed-a-brief-rollback.md) | The checker missed a brief rollback |
| | [load-test-violations](load-test-violations.md) | Two violations of an independent load test were its own errors |
| | [limits-of-faults-and-copies](limits-of-faults-and-copies.md) | Four known issues that are limits |

## Bugs

Each entry says who found a bug, how it showed, its cause, the fix or the failed attempts, the cost and the test.

- [Only the abnormal results of a code lost their values](abnormal-results-lost-their-values.md)
- [A replica exited while its disk was being exchanged](absent-data-directory.md)
- [Adaptation on ten subjects worsens a correct head](adaptation-on-ten-subjects.md)
- [Reproduction scripts that no longer fitted the fixed programs](adapted-reproductions.md)
- [A further code of the schema removed a static one](added-code-removed-a-static-one.md)
- [An added code changed predictions that `admin apply` called preserved](added-code-took-events.md)
- [A weak task hardly learned the codes that a migration added](added-codes-not-learned.md)
- [Adding the diagnosis 38.9 deleted 038.9](added-diagnosis-deleted-another.md)
- [An added modifier took the events of a category](added-modifier-took-categories.md)
- [After a restore, the status said that the sites rejoin by themselves](advice-after-a-restore.md)
- [Inputs with two valid readings](ambiguous-inputs.md)
- [Two guesses overruled `--changed-results add`](answer-overruled-by-guesses.md)
- [A wrong answer passed the checksum, and a correct key holder was blamed](answers-beyond-the-checksum.md)
- [An append changed the zone and the types of stored times](append-changed-column-types.md)
- [A correction at 00:00, or of a dated result, left both values](append-corrections-of-dates.md)
- [An append crashed from 16,384 stored events on](append-crash-on-large-shards.md)
- [An older export undid corrections](append-of-an-older-export.md)
- [`--append --mapping` deleted the stored mapping](append-replaced-the-mapping.md)
- [A directory from Spark was refused after an append](appended-spark-directories.md)
- [Appended subjects never validated](appended-subjects-never-validated.md)
- [`admin apply` took 40 s on a busy machine](apply-on-a-busy-machine.md)
- [Recorded attacks that stay open](attacks-that-stay-open.md)
- [The audit passed versions that it had not recomputed](audit-recomputation.md)
- [The audit compared no heads across a migration](audit-skipped-migrated-heads.md)
- [The audit accepted a changed served model beside a migration's challenger](audit-skipped-served-model.md)
- [`backup` exited 0 on a corrupt history](backup-of-corrupt-history.md)
- [`audit` and `export` accepted a backup with a foreign signature](backup-trust.md)
- [After a shift, the best version was the obsolete one](best-version-across-a-shift.md)
- [Billed diagnoses and late results of OMOP and FHIR were known too early](billed-records-known-too-early.md)
- [Ordinary names of blood specimens matched no predicate](blood-specimens-matched-no-predicate.md)
- [`>999` beside the number 999 was a sentinel](bound-beside-its-number.md)
- [`>999` was dropped as a sentinel](bound-taken-for-a-sentinel.md)
- [Under a budget, another tool's 1 beside `None` was dropped](budget-dropped-a-scale-value.md)
- [Under a budget, the mean risk was that of the large sites](budget-ignored-small-sites.md)
- [A spent budget ended without consent although the egress log had it](budget-known-only-to-the-log.md)
- [A privacy budget ended without notice when site.toml was lost](budget-lost-with-configuration.md)
- [Under a privacy budget, risks were predicted too low](budget-lowered-the-risks.md)
- [The noise of a budget was taken for a fault](budget-noise-flagged.md)
- [Refused rounds spent a privacy budget](budget-of-refused-rounds.md)
- [Two running copies of a site released twice and were charged once](budget-of-two-copies.md)
- [A spent privacy budget started again](budget-restart.md)
- [Sites with a budget hardly counted in a head's mean](budget-sites-in-the-bias.md)
- [With budgets at all sites, no masked cycle converged](budget-warm-up-counted-as-withheld.md)
- [A small site with a budget missed every round of a large custom encoder](budget-with-a-large-custom-encoder.md)
- [A killed site left patient data in `cache/`](cache-file-of-a-killed-writer.md)
- [`predict` failed under the caller's PyTorch settings](callers-precision-settings.md)
- [A cancelled migration stayed on disk](cancelled-migration-stayed.md)
- [The model card had false errors for a regression at the default `mean` and `std`](card-clipped-errors.md)
- [The model card stated an imprecise AUROC without a warning](card-false-precision.md)
- [A tagged version lost its evaluation after 64 later ones](card-lost-evaluation.md)
- [The model card omitted the rows of frequent patients](card-omitted-frequent-patients.md)
- [A majority never became ready, because it waited for an expired blob](catch-up-waited-for-an-expired-blob.md)
- [A non-reactive pupil stopped a site](category-taken-for-a-negative.md)
- [Censoring within an interval biased the risks](censored-intervals.md)
- [`admin apply` ignored other `initial_weights`](changed-initial-weights-ignored.md)
- [An independent reading of the changed tests](changed-tests-review.md)
- [The checker reported the release of an outdated head](checker-blamed-an-outdated-head.md)
- [The checker took an overtaken probe for a site that went back](checker-blamed-an-overtaken-probe.md)
- [Class labels with only 0 and 1 were stored as booleans](classes-stored-as-booleans.md)
- [The bound on a subject's term biased a head's mean](clipping-biased-the-mean.md)
- [A change of the codes altered a custom encoder's predictions](code-changes-of-custom-encoders.md)
- [Another tool's retractions and result times were ignored](columns-of-other-tools.md)
- [A site's commands read its directory without its policy](commands-read-without-the-policy.md)
- [A common hourly outcome with few stays ended worse than a constant](common-hourly-outcome-memorized.md)
- [`site compare` tested on training subjects under a privacy budget](comparison-on-training-subjects.md)
- [A comparison ignored the absent sites](comparison-without-sites.md)
- [A multiclass task had no head if each site lacked another class](complementary-classes.md)
- [Two concurrent drains stopped a majority](concurrent-drains.md)
- [The loser of two concurrent rotations overwrote the winner's files](concurrent-rotations.md)
- [A member that reconnected copied a running leader's corrupt database](copied-corrupt-database.md)
- [Two running copies spent a budget on refused rounds](copies-drained-the-budget.md)
- [Correct sites were flagged and suspended](correct-sites-named-as-faulty.md)
- [A corrected date of birth was stored beside the wrong one](corrected-birth.md)
- [Corrected data started no cycle (partly open)](corrected-data-started-no-cycle.md)
- [A corrected FHIR Medication kept its first code](corrected-medication-kept-its-code.md)
- [A corrected OMOP or FHIR record kept its old events](corrected-records.md)
- [Correcting a flag's only 9 got the directory refused](corrected-stray-number.md)
- [`--dated-results add` keeps a wrong result at a real 00:00](correction-at-a-literal-midnight.md)
- [A correction deleted the result in another unit](correction-deleted-another-unit.md)
- [A second result replaced the first, and a retraction removed other results](correction-or-second-result.md)
- [One corrupt etcd database spread to every replica](corrupt-database-spread.md)
- [A corrupt record of an invitation spoiled the next invitation](corrupt-invitation-record.md)
- [A spent budget registered another count than an unspent one](count-of-a-spent-budget.md)
- [Two running copies released counts twice and were charged once](counts-of-two-copies.md)
- [`coverage` was too high beside sites with a privacy budget](coverage-beside-budgets.md)
- [A crash just after a commit reset the optimizer](crash-reset-optimizer.md)
- [A crashed site was taken for a slow one](crash-taken-for-a-slow-site.md)
- [The limit of weak tasks could not tell signal from memorization](cross-validated-evidence.md)
- [`predict` scored a patient 5 days in the future after a culture](culture-delay-as-prediction-time.md)
- [An OMOP culture of an unlisted concept was known at its specimen time](culture-of-another-concept.md)
- [A cycle ran without the sites that were still downloading](cycle-without-a-downloading-site.md)
- [A daily code at 00:00 UTC leaked its task's labels](daily-label-code-in-utc.md)
- [Hour 24 was a date after `--time-unit hours`](daily-offset-taken-for-a-date.md)
- [A complete nightly export stopped at a corrected daily result](daily-result-stopped-an-append.md)
- [A dated correction missed a local midnight in a UTC column](dated-correction-in-a-utc-column.md)
- [A dated label used an hour of later results in summer](dated-label-in-summer.md)
- [A dated result replaced a timed one at 00:00](dated-result-replaced-a-midnight.md)
- [Dates were taken for offsets if records started in 2000](dates-in-2000.md)
- [A same-day outcome was a feature if every time was 00:00](dates-without-any-time-of-day.md)
- [A date ended in UTC although the offset was stated](day-ended-in-utc.md)
- [A day ended at another file's UTC offset](day-ends-at-another-offset.md)
- [A death after a readmission was also the previous stay's](death-after-a-readmission.md)
- [OMOP concepts of a decimal type were ignored](decimal-concepts-ignored.md)
- [A site that declined every round undid `exclude-absent`](declining-site-undid-exclusion.md)
- [A head whose cycle was deferred raised no alert](deferred-cycle-without-alert.md)
- [A delayed administrative request undid a later command](delayed-admin-commands.md)
- [A replica stayed ready after its blobs were deleted](deleted-blobs-unnoticed.md)
- [A round named keys that their sites had deleted](deleted-key-named.md)
- [Held-out subjects of a Delta Lake table were trained on](delta-split-partitions.md)
- [The stated ranges of the dependencies were not tested ones](dependency-ranges.md)
- [A derived schema took the diagnosis 428.0 for a measurement](diagnosis-taken-for-a-measurement.md)
- [A diagnosis with four digits was dropped as an identifier](diagnosis-taken-for-an-identifier.md)
- [A disk that was exchanged under a running replica](disk-exchanged-while-running.md)
- [One wrong database can halt the cluster until an operator decides](dispute-without-a-witness.md)
- [A key holder was blamed for a site's invalid envelope](disputed-envelopes.md)
- [An upgrade from 0.2.0 kept a moderately diverged model](divergence-without-a-stored-norm.md)
- [Training diverged at small sites, and ended as `converged`](diverging-encoder-step.md)
- [A divided audit skipped the refused rounds between its ranges](divided-audit.md)
- [The backup from before an upgrade could not be restored with 0.3.1](downgrade-needs-the-admin-directory.md)
- [The steps of a downgrade revived a replaced key](downgrade-revived-a-key.md)
- [Drift in new patients started no cycle](drift-check.md)
- [`admin apply` printed "Applied", and dropped its settings](dropped-apply.md)
- [`apply --dry-run` accepted a removed task with another type](dry-run-accepted-a-changed-task.md)
- [Durations in hours were read as days](durations-in-another-unit.md)
- [An export of 0.4.3 changed its scores without a word](earlier-export-after-an-import.md)
- [An export of 0.4.3 refused a directory whose scores would not change](earlier-export-refused-other-codes.md)
- [Release 0.4.2 could not read an earlier release's migration](earlier-migrations-unreadable.md)
- [An earlier release could rotate a cluster's credentials](earlier-release-rotated-credentials.md)
- [A complete export withdrew an early death without a question](early-omission-raised-no-question.md)
- [An early promotion served a head of one round](early-promotion-without-a-comparison.md)
- [An offset of one hour was ignored beside `format_version`](edited-offset-of-one-hour.md)
- [A replica stayed ready after its blob directory was emptied](emptied-blob-directory.md)
- [The administrator could turn off a site's encoder noise](encoder-noise-consent.md)
- [A custom encoder differed in each process](encoder-that-differs-by-process.md)
- [The encoder was withheld beside a large site, and the cycle converged](encoder-withheld-beside-a-large-site.md)
- [A batch's journal kept an erased patient's identifier](erased-identifier-in-deleted-ids.md)
- [Standard errors assumed a constant shared noise](errors-assumed-constant-noise.md)
- [Two bugs of etcd before 3.5.36](etcd-before-3.5.36.md)
- [An evaluation applied the class minimum to each output](evaluation-minimum-per-output.md)
- [One evaluation stopped all training](evaluation-stopped-training.md)
- [`evaluate` used labels that were derived with another mapping (partly open)](evaluation-with-outdated-labels.md)
- [Rare heads that end without evidence](evidence-of-rare-heads.md)
- [Labels outside `allowed_tasks` were read](excluded-labels-were-read.md)
- [`exclude-absent` excluded sites that had not yet reconnected](exclusion-before-reconnection.md)
- [An export deleted a user's `rules.toml`](export-deleted-a-users-rules.md)
- [Loading an export ran any installed function that it named](export-encoder-consent.md)
- [Another program could read an export's files from two versions](export-files-of-two-versions.md)
- [A version of 0.1.0 was exported with a wrong `manifest_hash`](export-manifest-hash.md)
- [Each failed backup needed more space](failed-backups-grew.md)
- [A failed drain was shown as drained](failed-drain-shown-as-drained.md)
- [An `admin invite` that failed had voided the earlier invitation](failed-invitation.md)
- [Failures within the documented limits](failures-within-the-limits.md)
- [Changing absences hid a falling score](fall-hidden-by-absences.md)
- [A calibrated head raised the calibration alert](false-calibration-alert.md)
- [A repeated request raised the alert "two processes"](false-duplicate-alert.md)
- [Correct sites were told that their labels are wrong](false-label-alarms.md)
- [`site status` reported releases outside a budget that had none](false-uncovered-releases.md)
- [A fatal stay without an end was "in hospital"](fatal-stay-without-an-end.md)
- [A faulty site's updates were sometimes committed](faulty-updates-committed.md)
- [A FHIR version with only a versionId lost to a stored lastUpdated](fhir-version-kinds.md)
- [The filler 9999999 made a patient septic](filler-in-a-definition.md)
- [A final FHIR result was known at its preliminary report](final-result-at-preliminary-report.md)
- [A finished FHIR stay without an end counted as ongoing](finished-stay-without-an-end.md)
- [Finishing rounds left out a slow site after a failover or during its catch-up](finishing-forgot-a-slow-site.md)
- [An added task's head trained on 4 of its 7 sites](first-quorum-of-an-added-task.md)
- [A first unit let a new mean and std into the served model](first-unit-hid-a-rescaling.md)
- [Fixes that caused other bugs](fixes-that-caused-bugs.md)
- [A flag's F depended on the other patients](flags-judged-by-other-results.md)
- [`revoke --forget` kept the layers that a migration had frozen](forgetting-frozen-layers.md)
- [A replica that rejoined did not learn of a drain](forgotten-drain.md)
- [A replica that was cut off accepted the former token](former-token-at-a-cut-off-replica.md)
- [Freezing a layer served that of an earlier version](frozen-layer-of-an-earlier-version.md)
- [A briefly full disk halted a bare majority for good](full-disk-in-a-bare-majority.md)
- [A nearly full disk was taken for a corrupt one](full-disk-taken-for-corrupt.md)
- [A TCP gateway kept sites at a replica that was not ready](gateway-pinned-to-an-unready-replica.md)
- [One paused replica behind a gateway stopped the rounds](gateway-with-a-paused-replica.md)
- [A gestational age was refused as an outcome](gestational-age-refused.md)
- [Under a budget, the times of writes decided when subjects were counted](growth-detector.md)
- [Under a budget, appended data made the model worse](growth-under-a-budget.md)
- [The surviving copy of a site dropped every update](halt-after-a-lost-claim.md)
- [The cluster halted after a member lost the database that it had just received](halt-after-a-lost-copy.md)
- [A connection could stay with a replica's stopped server](handshake-across-a-restart.md)
- [What a head was fitted to](head-fits.md)
- [Held-out subjects changed what left a site (partly open)](held-out-subjects-affected-training.md)
- [Errors that reached no log, metric or caller](hidden-errors.md)
- [The history filled etcd's quota](history-filled-etcd-quota.md)
- [Under a privacy budget, an hourly task was fitted per subject](hourly-task-under-a-budget.md)
- [ICD-9 procedure 96.04 was diagnosis 960.4](icd9-procedures.md)
- [OMOP appends lost stays and kept corrected rows](identifiers-judged-by-table.md)
- [Nightly OMOP exports that were numbered from 1 deleted earlier nights](identifiers-numbered-from-1.md)
- [An idle replica never found that it could not reach its peers](idle-replica-never-probed.md)
- [The import ignored a column of text results, and merged two wide columns](ignored-text-and-repeated-columns.md)
- [The import ignored a column of units, and one of dates](ignored-unit-and-date-columns.md)
- [A full disk gave the import a traceback](import-on-a-full-disk.md)
- [A prediction depended on who else was scored](indicator-depended-on-other-subjects.md)
- [A migration that was repeated after a restore made sites download the initial weights](initial-weights-after-a-restore.md)
- [An export's weights were loaded onto other codes](initial-weights-on-other-codes.md)
- [An interrupted export destroyed the export that it replaced](interrupted-export.md)
- [An interrupted rotation blocked `restore` and `recover`](interrupted-rotation-restore.md)
- [A time-to-event task's counts showed its exact number of events](interval-counts.md)
- [One mistyped cell let a nightly job drop the stored mapping](invalid-mapping-replaced-by-a-job.md)
- [A revoked operator's invitations still enrolled sites](invitation-outlived-its-account.md)
- [A key holder never answered after its disk had been full](key-holder-with-a-full-disk.md)
- [With 4,096 sites, every round was refused](key-holders-behind-the-seal.md)
- [The key holders followed the replicas' load](key-holders-followed-the-load.md)
- [A partition of the peer ports was blamed on the key holders](key-holders-lost-in-a-partition.md)
- [A killed first import could not be completed](killed-first-import.md)
- [A known file did not complete its dated rows](known-file-completed-no-dated-row.md)
- [One subject could remove a code that is named like a task](label-code-from-few-subjects.md)
- [A daily table's label column was a feature](label-column-of-a-daily-table.md)
- [Label files that differ after a dot were one task](label-file-names-with-a-dot.md)
- [The label `72 h` was stored as 72 days](label-in-hours-read-as-flagged.md)
- [Labels that were inverted after a cycle's last vote were trained and served](labels-inverted-after-the-last-vote.md)
- [A full disk and a lagging member halted a cold start](lagging-member-and-full-disk.md)
- [Local steps that were 50 times too large were not flagged](large-steps-without-a-flag.md)
- [A last row without a value erased a result](last-row-erased-a-result.md)
- [Data that arrives after the first cycle is learned less well](late-data-at-a-low-rate.md)
- [A wrong key holder that always answered last was never noticed](late-wrong-key-holder.md)
- [A leader that could not work kept its role](leader-that-cannot-work.md)
- [What an undo, an append and an erasure left behind](leftovers-of-directory-changes.md)
- [Tasks of one size lent each other nothing](lending-between-equal-tasks.md)
- [Lending seemed to gain nothing, and to harm an unrelated task](lending-measured-with-paired-noise.md)
- [A link to a Delta Lake partition had its removed files](linked-delta-partition.md)
- [`serve` took a local 05:00 for a date](local-request-lost-a-result.md)
- [A few long stays made a head diverge](long-stays.md)
- [The offset of a report canceled in a check of drift](loss-change-without-noise.md)
- [The alert `lost_blob` named no file, and outlasted the repair](lost-blob-alert-stayed.md)
- [Three commands damaged or lost files](lost-files-beside-other-tools.md)
- [The rounds halt if etcd's leader loses only large packets](lost-large-packets.md)
- [A command that had taken effect reported only a wrong token](lost-response-before-a-rotation.md)
- [The loss of a worker process halted a bare majority](lost-worker-halted-a-bare-majority.md)
- [A task's mean prediction ended too low](low-mean-risk.md)
- [A mapped birth date was unknown until its day ended](mapped-birth-ended-with-its-day.md)
- [Masks that turned off silently](masks-turned-off.md)
- [A member with a corrupt database committed transactions alone](member-committed-alone.md)
- [Wrong metrics and recalibration for labels far from `mean` and `std`](metrics-under-default-scaling.md)
- [A migration changed predictions that it called preserved](migration-changed-predictions.md)
- [A migration lowered a rare task's skill](migration-dropped-head-states.md)
- [A migration's version dropped a head's mismatches](migration-dropped-mismatches.md)
- [A migration that ruined a task raised no alert](migration-hid-a-fall.md)
- [A migration promoted an encoder that had missed a task](migration-promoted-untrained-task.md)
- [A migration forgot the cycle that it interrupted](migration-replaced-the-cycle.md)
- [A migration that waited for a quorum committed empty versions without end](migration-waited-without-idling.md)
- [Held-out subjects were trained on](misassigned-splits.md)
- [An outage halved the predicted risk for good](miscalibrated-after-an-outage.md)
- [Cells that the import misread](misread-cells.md)
- [OMOP and FHIR results lost their meaning](misread-standard-results.md)
- [A missed export undid the next one's corrections](missed-export-undid-corrections.md)
- [The identifiers `.`, `<NA>` and `-` became patients](missing-identifier-was-a-patient.md)
- [The monitor checked a version that was not served](monitor-checked-unapproved-version.md)
- [The monitor missed a code whose values had all become a sentinel](monitor-missed-sentinels.md)
- [The monitor reported a stopped feed as an error of its options](monitor-refused-a-stopped-feed.md)
- [`site monitor --until` crashed on an offset, and took a local time for UTC](monitor-until-with-an-offset.md)
- [A label that is mostly 0 was predicted at 5% of its mean](mostly-zero-label-clipped.md)
- [Recalibration missed a class's frequency](multiclass-recalibration.md)
- [NaN kept `yes` and `no` from being read](nan-beside-a-word.md)
- [Under a budget, pH with the default scaling was worse than a constant](narrow-label-under-a-budget.md)
- [`Not Critical` excluded every normal result (partly open)](negated-status-excluded-results.md)
- [Sites of negligible weight released one site's delta](negligible-second-site.md)
- [A site that was newer than its replicas was told to upgrade](newer-site-called-too-old.md)
- [A rare head at 180 sites followed its noise](noise-beyond-the-quorum.md)
- [A round's second update had new noise on the same data, or the same noise on other data](noise-keyed-by-values.md)
- [Two updates for one round had the same noise](noise-of-a-second-update.md)
- [A capped site lowered the encoder's noise](noise-of-capped-sites.md)
- [Sites without a report added no share of the noise](noise-of-sites-without-a-report.md)
- [Noise in the embeddings' norm replaced a head by its training head](noisy-embedding-norm.md)
- [The privacy fixes slowed the small tasks of 240 sites](noisy-training-heads.md)
- [An older export undid the correction of 250.1 to 250.10](older-export-undid-a-trailing-zero.md)
- [A row that a complete export omitted stayed stored, also a death](omitted-rows-stayed.md)
- [An OMOP laboratory result was known when its specimen was taken](omop-laboratory-results-known-too-early.md)
- [A site with one class sent a huge first delta](one-class-site-delta.md)
- [One old or empty disk blocked a start](one-disk-blocked-start.md)
- [`serve` read a patient otherwise than `import` and `predict`](one-reader-of-patients.md)
- [Under a privacy budget, one subject changed how all others were read](one-subject-changed-the-reading.md)
- [Import bugs that stay open, and why](open-import-bugs.md)
- [Current inpatients were scored in the year 9999](open-stays-scored-in-9999.md)
- [The optimizer state was only on the leader](optimizer-state-on-one-replica.md)
- [The order of imports decided which version survived](order-of-imports.md)
- [An outcome column and a turnaround time were known at the row's time](outcome-columns-and-turnaround-times.md)
- [A wide table's outcome column was a feature at the row's time](outcome-columns-withheld.md)
- [A head from an earlier encoder was called `converged`](outdated-head-called-converged.md)
- [An outdated ledger was not repaired from the egress log](outdated-ledger-and-log.md)
- [Two copies with different budgets both got their claim](overlapping-budget-claims.md)
- [An overloaded replica showed running sites as absent](overload-taken-for-absence.md)
- [One site's oversized statistic ruined its heads](oversized-statistics.md)
- [An overstated label count hid returns and skewed `coverage`](overstated-count-hid-returns.md)
- [One overstated label count stopped a head and hid growth](overstated-count-uncapped.md)
- [A flipped bit in a Parquet footer was read silently](parquet-footer-checksum.md)
- [A failed `exclude-absent` can exclude some of over 120 sites](partial-exclusion.md)
- [A partition by ward was taken for the unit](partition-by-ward.md)
- [Partition columns and mapped columns were not read](partitioned-and-delta-tables.md)
- [Patient data in logs and in other callers' answers](patient-data-in-logs.md)
- [A pending migration was discarded while a replica had it](pending-migration-discarded.md)
- [A migration that 0.5.0 had left pending changed the served predictions](pending-migration-of-an-earlier-release.md)
- [A birth on 1900-01-01 was the highest age](placeholder-birth.md)
- [A placeholder time made a dead patient a survivor](placeholder-datetime-hid-a-death.md)
- [One label on a placeholder date turned off the placeholder filter](placeholder-labels.md)
- [Partial sums failed in every round without training](plan-hash-encoded-again.md)
- [A planned Encounter made the monitor report a stopped feed](planned-encounter-ended-the-monitors-window.md)
- [One planned prescription moved the end of the data (partly open)](planned-medication-extended-follow-up.md)
- [An update left after its task was forbidden](policy-at-upload.md)
- [A site trained forbidden tasks after site.toml was lost](policy-lost-with-configuration.md)
- [An enrollment replaced a lost policy by the default](policy-lost-with-its-copy.md)
- [`exclude-absent` excluded the running sites of an isolated replica](polls-at-an-isolated-replica.md)
- [A definition missed results, counted them twice, or compared two units](predicates-missed-results.md)
- [Every user could read an adapted export](private-exports.md)
- [What the fixes after 0.5.0 cost in quality](quality-after-the-fixes-of-0.5.0.md)
- [What the fixes of 0.4.3 cost in the standard experiments](quality-of-0.4.3.md)
- [The quality of 0.5.0 on one commit, against 0.4.3, and 8 bits against float32](quality-of-0.5.0.md)
- [A quorum of 1 unmasked a site](quorum-of-one-unmasked-a-site.md)
- [A rare head's quorum fell without the administrator](quorums-without-the-administrator.md)
- [A site's return among sites with a budget got rounds refused](range-of-untrained-tensors.md)
- [A rare measurement silently became a code without values](rare-measurement-without-a-scaling.md)
- [A transient read error deleted an intact blob](read-error-deleted-blob.md)
- [A replica that could not store blobs was ready](ready-had-two-definitions.md)
- [A replica was ready without all of its blobs](ready-without-all-blobs.md)
- [Recorded weaknesses that stay](recorded-limits.md)
- [`recover` dropped intact versions](recover-dropped-intact-versions.md)
- [`recover` ignored the log beside a corrupt database](recover-ignored-an-intact-log.md)
- [`recover` preferred a stale survivor](recover-preferred-stale-data.md)
- [`recover` stopped a running majority, or never ended](recover-stopped-running-majority.md)
- [Referral hospitals and specialty sites withheld correct labels](referral-sites-withheld.md)
- [`evaluate --refresh` erased a task's figures](refresh-erased-the-card.md)
- [`site status` ended in a `KeyError` after a refused masked round](refusal-explanations.md)
- [`accept-epoch` failed while the site's preferred replica was gone](refusal-hidden-by-a-dead-replica.md)
- [Under a budget, a refusal of the data is an exact test (open)](refusals-under-a-budget.md)
- [`exclude-absent` excluded the sites that the replicas had refused](refused-sites-taken-for-absent.md)
- [A reissued report delayed unchanged results, and another report released a corrected one (partly open)](reissued-report-delayed-results.md)
- [A cold start of four replicas took over 20 s under load](relay-handshakes.md)
- [The simulator's relays did not recover on an overloaded machine](relays-under-overload.md)
- [The checks of release 0.6.0](release-0.6.0.md)
- [A removed task kept its diverged head](removed-head-missed-the-reset.md)
- [Removing codes shifted the risks of subjects that never had them](removed-outputs-shifted-the-risks.md)
- [Each further cycle on unchanged data lowers the scores](repeated-cycles-overfit.md)
- [A renumbered OMOP export asked about its visits when it was imported again (partly open)](repeated-export-asked-about-visits.md)
- [A repeated export undid corrections unless its file was older](repeated-export-with-a-later-time.md)
- [Each challenger sent the initial weights again](repeated-initial-weights.md)
- [A repeated result removed the other result of its time](repeated-result-removed-another.md)
- [Appending another tool's rows again was refused, or changed them](repeated-rows-of-another-tool.md)
- [Repeated sums lost their noise](repeated-sums.md)
- [Replacing a majority locked out an intact replica](replaced-majority.md)
- [A replica trusted its seed and its address file](replica-files-without-checksums.md)
- [Four restarting sites stopped all versions](restarting-key-holders.md)
- [A restore hid a drift for good](restore-hid-a-drift.md)
- [After a restore, a shift of the data was never found again](restore-lost-a-shift.md)
- [A restore revived a key that an operator had replaced](restore-misordered-key-changes.md)
- [A restore undid a revocation](restore-revocations.md)
- [A restore did not say that it had skipped an operator of 0.5.0](restore-skipped-an-earlier-operator.md)
- [A used invitation worked again after a restore](restore-used-invitation.md)
- [A restore dropped valid site keys](restore-valid-keys.md)
- [Bugs left the list because their tests were weakened or deleted](restored-tests.md)
- [A leftover `ca.key.new` locked everybody out](retired-pending-secret.md)
- [`admin retrain` after a change of labels erased the other tasks](retrain-erased-healthy-heads.md)
- [A slow site started endless cycles, and a crashed one too few](return-attempts.md)
- [A site that returned missed about 100 rounds](returning-site-stays-late.md)
- [A reused address evicted a healthy replica](reused-address-evicted-replica.md)
- [A reverted definition removed a head's mark](reverted-definition.md)
- [A revocation could precede its invitation](revocation-beside-two-corrupt-records.md)
- [A restore accepted an altered record of a revocation](revocation-records-without-checksums.md)
- [A revoked site cannot audit](revoked-site-audit.md)
- [A nightly `--mapping` undid an edit of the stored mapping](rewritten-mapping-undid-an-edit.md)
- [A rotation installed a secret that copies of `admin/` had](rotation-copied-secret.md)
- [`rotate-token` kept a thief's account or invitation with a reused token](rotation-kept-reused-tokens.md)
- [A restore after 10 million rounds reused round numbers](round-numbers-of-a-long-epoch.md)
- [Uploads through a round-robin gateway repeated their bytes](round-robin-uploads.md)
- [`predict` left out the rows whose outcome is unknown](rows-without-an-outcome-not-scored.md)
- [A running site stored an erased patient again](running-site-restored-erased-patient.md)
- [`exclude-absent` excluded running sites](running-sites-excluded.md)
- [A sample of 4,096 subjects was taken for the whole site](sample-taken-for-the-site.md)
- [A binary head stayed worse than a constant after a high learning rate](saturated-heads.md)
- [`score` took `datetime.now()` for UTC](score-took-local-time-for-utc.md)
- [A second equal dose in an overlapping export was dropped](second-equal-dose.md)
- [`--append` takes a second result of one time for a correction](second-result-of-one-time.md)
- [A later rule missed a row's second status column](second-status-column.md)
- [A second OMOP stay with a stored start time replaced the first, and its death](second-stay-with-one-start-time.md)
- [The second round's sum wrapped on a cohort with rare outcomes](second-sum-wrapped.md)
- [`predict --task` scored other rows for a task without local labels](selected-task-scored-other-rows.md)
- [The sentinel 9999 made a patient septic](sentinel-made-a-patient-septic.md)
- [A sentinel was a real, clipped value](sentinels-as-values.md)
- [A restore changed what a tag names, unnoticed](served-after-restore.md)
- [A copy over the served export mixed two versions](served-copied-export.md)
- [A corrected std stopped the approved version](served-corrected-std.md)
- [The server kept rules that the site no longer had](served-former-rules.md)
- [A migrated version got values in the former unit](served-former-unit.md)
- [One record of what is served](served-model.md)
- [Heads were adapted to labels that the version does not predict](served-other-labels.md)
- [A factor for a coming migration changed the approved version's answers](served-premature-factor.md)
- [A line for a coming rename removed a code from the approved version](served-premature-rename.md)
- [A thousands separator refused a request](served-thousands-separator.md)
- [A unit migration changed the approved version's answers](served-unit-migration.md)
- [The server retained every result text](server-retained-texts.md)
- [Several weak tasks ended further below a constant than one](several-weak-tasks.md)
- [A sex that 0.5.0 had stored stayed beside its correction](sex-corrected-after-upgrade.md)
- [Short absences kept every head stale](short-absences-kept-heads-stale.md)
- [Rows without events were unmarked, and `recalibrate` fitted another unit](silent-scores-of-faulty-data.md)
- [The coordinator saw single sites under masks](single-sites-under-masks.md)
- [`site audit` reported genuine updates, and passed versions that it had skipped](site-audit-coverage.md)
- [An error text that was not UTF-8, or a panic of Polars, ended `site run`](site-error-text.md)
- [`site export` went back to an older version, or stayed at one](site-export-order.md)
- [One flipped bit in a site's file stopped it for good](site-file-checksums.md)
- [The site ignored rules in its state directory](site-ignored-state-rules.md)
- [`invite --sites-file` invited revoked sites](site-list-undid-a-revocation.md)
- [A running site never recovered from a deleted `models/` or `retained/`](site-lost-directories.md)
- [A power loss at a site could lose an exported version](site-power-loss.md)
- [`site status` showed no problem for a site that could not take part](site-status-problems.md)
- [The sites of a head from an earlier release](sites-of-an-upgraded-head.md)
- [A slow disk at the leader delays every round](slow-disk-at-the-leader.md)
- [Key holders on very slow links counted as lost](slow-key-holders.md)
- [A slow site missed every finishing round](slow-site-missed-the-finishing.md)
- [Haemoglobin in mmol/L passed for g/dL](small-unit-factor.md)
- [A new site downloaded 159 MB for a model of 0.8 MB](snapshot-size-after-migration.md)
- [OMOP sodium with the source value `Na` was skipped](sodium-read-as-missing.md)
- [A list of invitations between two restores cost a site its key](spare-invitation-after-a-restore.md)
- [Spark's timestamps were read as local time](spark-timestamps.md)
- [Another spelling escaped its mapping line and its correction](spellings-in-mappings-and-corrections.md)
- [Equal spellings became separate features](spellings-of-one-code.md)
- [One failed flush in SQLite stopped the single replica](sqlite-failed-commit.md)
- [A flipped bit in SQLite's WAL rolled back committed versions](sqlite-wal-rollback.md)
- [A single replica served an altered record](sqlite-without-checksums.md)
- [Sites that returned one after another never reached the head](staggered-return.md)
- [A head that missed the reset round ruined the new model](stale-head-missed-the-reset.md)
- [A diverged member answered a stale read, or delayed its peers' reads](stale-read-of-a-diverged-member.md)
- [Stating the offset turned dates at 00:00 UTC into times](stated-offset-made-dates-times.md)
- [One subject changed the others' static events and words](static-codes-under-a-budget.md)
- [An outcome that never has a time leaked as a static code](static-outcomes.md)
- [The status made the leader change](status-deposed-the-leader.md)
- [The templates gave wrong labels to stays with several parts](stays-of-the-templates.md)
- [A thief's invitation survived every rotation](stolen-invitations.md)
- [A concept that was stored without its name never became a culture](stored-concept-stayed-no-culture.md)
- [Sites trained a stored encoder that mixes rows](stored-encoder-that-mixes-rows.md)
- [A stored text refused every append](stored-text-in-liters.md)
- [A few dates at 00:00 hid among other subjects' results](stray-dates.md)
- [One 9 made `yes` and `no` the same event](stray-number-in-a-flag.md)
- [A predictable task with many codes ended worse than a constant](strong-outcome-memorized.md)
- [`evaluate --by` put rows into the wrong group](subgroups-of-text-results.md)
- [A summer date in UTC was known from its start](summer-dates-in-utc.md)
- [One subject moved some sums by more than their noise covered](sums-beyond-their-noise.md)
- [`10⁵` was imported as 105](superscript-read-as-a-digit.md)
- [A suspension for the encoder's delta also removes the site's head terms](suspension-removes-head-terms.md)
- [A tag made sites download a model that they held](tag-downloaded-a-held-model.md)
- [Under a budget, a task that started with few labels never joined](task-counted-too-early.md)
- [A task's new `unit` never reached a running site](task-settings-at-running-sites.md)
- [Task `pe` trained on the labels of `PE`](tasks-that-differ-in-case.md)
- [The test suite: two races, and 20 minutes](test-suite-time-and-races.md)
- [Four learning tests rested on one draw of the noise](tests-on-one-draw-of-noise.md)
- [Time was quadratic in the outputs](time-quadratic-in-the-outputs.md)
- [`rotate-token` voided invitations of its own directory](token-rotation-voided-own-invitations.md)
- [After a restore, a version trained with a corrected factor was served with the former one](trained-edit-across-a-restore.md)
- [The training head's bias left a site without noise](training-head-without-noise.md)
- [Long transfers timed out and started again](transfers-started-again.md)
- [The trial round let a failing site return, and kept a working one out](trial-round-misjudged.md)
- [A truncated record of a revocation was accepted](truncated-admin-record.md)
- [A truncated export overwrote a result](truncated-export.md)
- [A member restarted on a truncated log](truncated-log-after-election.md)
- [Two kinds of billed diagnoses were known on the first day](two-more-billed-diagnoses.md)
- [An invitation from release 0.5.0 outlived its operator's account](unattributed-invitations.md)
- [Four sizes that grew past a fixed limit](unbounded-requests.md)
- [The key holders trusted three statements of a site](unchecked-envelope-values.md)
- [`device = "auto"` trusted any GPU](unchecked-gpu.md)
- [Records, files and mapping lines vanished without a word](uncounted-records.md)
- [One accepted setting ended every replica, at every start](undecodable-plan.md)
- [`undo` removed the rows of other imports, and kept an answer](undo-removed-other-imports.md)
- [An undo wrote a site's former own labels into its derived ones](undo-wrote-into-derived-labels.md)
- [A faulty delta above its limit was not flagged](unflagged-delta-above-its-limit.md)
- [A migration took any factor for a conversion of units (partly open)](unit-factor-contradicted-the-units.md)
- [A challenger without any known gain was promoted](unknown-gain-promotes.md)
- [`~unknown-user/` in site.toml ended a running site](unknown-home-directory.md)
- [Results of unknown time were features at a large site](unknown-times-at-large-sites.md)
- [Unknown visit concepts, classes and dispositions had silent defaults](unknown-visits-and-dispositions.md)
- [A head was `fresh` on an encoder or a definition that it was not fitted to](unmarked-heads.md)
- [A mean risk that was mostly noise had no mark](unmarked-noisy-mean.md)
- [A site answered a plain round after masked ones](unmasked-round-consent.md)
- [The unmeasured cells of an unpivoted table become events](unmeasured-cells-became-events.md)
- [An unreadable or full disk kept the others from a cold start](unreadable-disk-blocked-cold-start.md)
- [One replica dropped a migration after a read error, and halted on a lost plan](unreadable-migration-and-plan.md)
- [A restore revived a key whose revocation had ended in an error](unrecorded-revocation.md)
- [A replacement that never started evicted a healthy replica](unstarted-replacement-evicted-replica.md)
- [A replica loaded a certificate that no client accepts](unverified-certificate.md)
- [Beside a site without reports, the upgrade cleared a true alert](upgrade-cleared-an-alert.md)
- [An upgrade kept the model of an unfinished cycle](upgrade-kept-an-unfinished-model.md)
- [An early upgrade from 0.2.0 lowered the scores](upgrade-lowered-a-score.md)
- [After the upgrade from 0.4.0, the best version could be an obsolete one](upgrade-mixed-scores.md)
- [One upgraded replica joined a cluster of the former release](upgraded-replica-joined-old-cluster.md)
- [One patient's value decided whether mEq/L is mmol/L](valence-from-one-patient.md)
- [A large site always validated on the same prediction time](validation-stride.md)
- [`site compare` called the better model worse](verdict-from-few-subjects.md)
- [`verified` had no effect on a mapping line with a unit](verified-line-with-a-unit.md)
- [`times` on one line verified every local code of its feature](verified-times-of-a-sibling.md)
- [`verified` = `yes` made a negative flag an occurrence](verified-turned-off-flags.md)
- [`verified` turned off the protection against leaks](verified-turned-off-leak-checks.md)
- [The version before a migration had no metrics (partly open)](version-before-a-migration.md)
- [Two OMOP stays that started on one date were taken for one](visits-with-one-start.md)
- [A weak task ended worse than a constant](weak-task-memorized.md)
- [A site trained on a withdrawn definition once the task had lost it](withdrawn-definition-trained.md)
- [A site that withheld all of its tasks spent its budget in validation rounds](withholding-spent-the-budget.md)
- [A withholding blocked the evidence that would end it](withholding-without-end.md)
- [`positive` was the value 1 in another tool's directory](word-appended-to-another-tool.md)
- [`CULTURE//POSITIVE` never occurred in imported data](word-code-after-an-import.md)
- [`positive` was the quantity 1](words-read-as-quantities.md)
- [A working site was left out of every round](working-site-starved.md)
- [Wrapped sums were committed, and others refused for ever](wrapped-sums.md)
- [Wrong answers of one key holder](wrong-answers.md)
- [A placeholder or mistyped end released a wide row's outcomes for good](wrong-end-released-outcomes.md)
- [A key holder that always answered wrongly stayed a key holder](wrong-key-holder-stayed.md)
- [The evaluation named the wrong reason for missing counts](wrong-reason-for-missing-counts.md)
- [The status and the dashboard gave wrong states and advice](wrong-status-advice.md)
