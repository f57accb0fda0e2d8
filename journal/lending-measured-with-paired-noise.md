# Lending seemed to gain nothing, and to harm an unrelated task

**Found in** the project's own records: +.006 ± .010 for a related task, and -.044 ± .026 for an unrelated one, from six pairs of runs.

**Cause.** The measurement. A site's noise depends on the model's hash, so two runs that differ in lending have different noise from their first lending round on. With 100 labels, that noise moves a head more than lending does.

**Measured again.** A head does not affect the encoder. So one run on each of six new cohorts (`default`, 24 sites, seeds 11 to 16, `minimum_subject_count = 2`) recorded 20 rounds of embeddings. The product's head step
was then replayed on them with and without lending, under the same five draws of noise. Each task kept 100 labels.

| Task | AUROC with lending by measured affinity, minus without | Cohorts that gain |
|---|---|---|
| `septic_shock`, related | +.011 ± .003 | 6 of 6 |
| `pulmonary_embolism`, less related | +.005 ± .002 | 4 of 6 |
| `hypoglycemia` and `drug_reaction`, unrelated | -.001 ± .001, and at worst -.006 | 9 pairs, of which 5 had no change |

Three more pairs of an unrelated task never met their class minimum. No code changed.

**Tests.** In `tests/aggregation/test_heads.py`, the gain from a measured relation and the unrelated task.
