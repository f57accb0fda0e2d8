# The baseline commit

The round that this entry measures was replaced by [training-round](training-round.md), and then by [summed-heads](summed-heads.md) and [additive-code](additive-code.md).

Commit `e71ee8d` is the first at which the main job ran from start to finish. Later work is measured
against it. Each figure is from one run of `mtfed simulate` with 3 etcd replicas, on 14 cores of an AMD
EPYC that were shared with other heavy jobs (load average 150 to 370). The scores and byte counts are
meaningful; the times are upper bounds. [speed-of-0.1.0](speed-of-0.1.0.md) has the comparison on a quiet machine.

## 240 sites, 50 versions

`scenarios/federation_240.toml`, 98,772 parameters. All 12,000 updates were included, no round was
refused, and the checker found no violation. The 50 rounds took 285 s.

Local-only training is the mean over a task's sites, weighted by label count, with the best of 60, 200 and 600
AdamW steps for each task.

| Task | Sites | Federated | Local only |
|---|---|---|---|
| mortality | 189 | 0.884 | 0.775 |
| sepsis | 160 | 0.882 | 0.775 |
| readmission | 157 | 0.867 | 0.770 |
| kidney_injury | 149 | 0.865 | 0.775 |
| length_of_stay (R²) | 185 | 0.640 | 0.362 |
| peak_lactate (R²) | 23 | 0.568 | 0.240 |
| hypoglycemia | 23 | 0.820 | 0.685 |
| delirium | 22 | 0.863 | 0.751 |
| drug_reaction | 22 | 0.804 | 0.678 |
| icu_transfer | 18 | 0.856 | 0.740 |
| discharge_home | 17 | 0.862 | 0.771 |
| respiratory_failure | 14 | 0.846 | 0.729 |
| pulmonary_embolism (rare) | 7 | 0.826 | 0.747 |
| septic_shock | 5 | 0.819 | 0.734 |

## PhysioNet 2012

24 uneven sites from `mtfed data partition`, each with some of the 4 tasks, 20 rounds. Held-out AUROC:
hospital mortality 0.865 (labelled at 14 sites), death within a year 0.812, creatinine rise 0.798, stay
over 14 days 0.738. In separate in-process runs these defaults overfitted when the run went on: mortality
peaked near round 20.

## The 40M-parameter model

`scenarios/model_40m.toml`: 8 real sites, 3 rounds, 39,977,876 parameters. A 1 Mbps site sent at most
2,928,296 bytes and received at most 2,862,683 bytes in a round, counting HTTP but not TLS. The fast sites
rose to 2 bits (10.0 MB) once their link was measured. The worst sync time was 55.8 s, and the last seal to
commit took 4.2 s on the loaded machine.
