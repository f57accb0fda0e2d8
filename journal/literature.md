# Literature: task weights, gradient normalization and affinity

**Problem.** Five of 14 tasks supply over 90% of the labels, each site labels 2 to 6 tasks, and one
task exists at 7 sites. Averaging by sample count gives that task well under 1% of the encoder's
gradient. Before writing the aggregation rules we checked what published work offers, and what
survives our constraints: one encoder delta per site and round (about 3 MB at 1 Mbps), no state at
a site between rounds, and a coordinator that must compute the same bits on every replica.

Only the abstracts (for TAG, the README of its code) were read, at the addresses under Sources.
"For us" is our inference, not the authors' claim. Figures marked *prototype* come from throw-away
experiments that predate the product.

## Task-weighted aggregation

| Work | What it says | For us |
|---|---|---|
| MOCHA [1] | Multi-task learning suits federated data. Each node gets its own, related model, and the solver tolerates stragglers and dropped nodes. | A "task" there is a node. Ours is a label that a subset of the nodes shares, so the solver does not carry over. The idea that does: learn task relations centrally, and plan for absent nodes. |
| MELLODDY [2] | Ten companies trained one multi-task model on over 40,000 assays. Each improved its own models; the return on more data saturated. | Evidence that joint training over disjoint label sets works between institutions. Our heads are shared by the sites that label them, so they need masking and a quorum. |
| FedHCA² [3] | Clients with different task sets. Encoder updates are merged conflict-aversely, and decoders exchange updates by cross attention. | The nearest setting. Conflict-averse merging needs inner products between updates, which is 240² products of 40M values, or a second pass over all payloads. Mixing one task's delta into another's head would break masking. Neither is used. |
| FedNova [4] | If clients take different numbers of local steps, the weighted average converges to a mismatched objective. | Every site takes the same number of steps, so the weights alone define the objective. *Prototype:* epochs in place of equal steps cost the rare task 0.017 AUROC. |
| DiLoCo [5] | Inner AdamW with outer Nesterov momentum matched synchronous training on 8 workers, with 500 times less communication. | The starting optimizer pair. Their workers take many inner steps on large shards; our small sites hold a few hundred rows, so step counts must be tuned again. |

**Decision.** Define the objective first, `Σ_t w_t L_t` with `w_t ∝ N_t^0.5`, and derive both the site
weights and each site's loss weights from it. One delta per site then suffices. *Prototype,* rare task
at round 100: 0.775 sample-weighted, 0.794 with uniform site weights, 0.817 balanced, 0.827 pooled.

## Gradient normalization

GradNorm [6] balances tasks by tuning their gradient magnitudes during training. It has one
hyperparameter, and matched an exhaustive grid search over static weights.

It adjusts the weights at every step with all tasks at hand, and no site has all tasks. We keep only
the equalization, once per round and in closed form: each site reports one scalar per task, the
gradient norm at the encoder output, which needs no extra backward pass. We do not boost tasks that
train slowly, because a rare task whose loss stalls from overfitting would be boosted further.
*Prototype:* no effect on well-scaled data; with one label scaled by 5, 0.759 became 0.817.

Methods that combine per-task encoder gradients need one delta per task, which is 2 to 6 times the
upload. They were not tried.

## Affinity

| Work | What it says | For us |
|---|---|---|
| TAG [7] | Pairwise affinity scores, averaged over one joint training run, select the tasks that should share a network. Gradient cosine is one of its baselines. | Average over time. Pairwise scores need both tasks' labels in one place, which most of our pairs never have. |
| MAS [8] | Trains all federated tasks in one model, measures affinities, then splits into groups that train apart. | Splitting multiplies the 40M-parameter encoder and its traffic. We keep one encoder and use affinity between heads only. |

**Decision.** Estimate affinity from the heads, which the coordinator already holds, as a moving
average that is committed with each version. *Prototype,* Spearman correlation with the truth: 0.80 to
0.86 for head cosine, 0.82 to 0.93 for logit correlation, and 0.18 to 0.29 for the cosine of per-task
encoder directions, which measures which tasks share sites.

## Sources

1. Smith, Chiang, Sanjabi and Talwalkar. Federated Multi-Task Learning. NeurIPS 2017.
   <https://ar5iv.labs.arxiv.org/html/1705.10467>
2. MELLODDY: Cross-pharma Federated Learning at Unprecedented Scale Unlocks Benefits in QSAR without
   Compromising Proprietary Information. J. Chem. Inf. Model. 64(7), 2024. <http://www.pubmed.gov/37642660/>
3. Lu, Huang, Yang, Sirejiding, Ding and Lu. FedHCA²: Towards Hetero-Client Federated Multi-Task
   Learning. <https://arxiv.org/html/2311.13250v2>
4. Wang, Liu, Liang, Joshi and Poor. Tackling the Objective Inconsistency Problem in Heterogeneous
   Federated Optimization. NeurIPS 2020. <https://github.com/JYWa/FedNova>
5. Douillard et al. DiLoCo: Distributed Low-Communication Training of Language Models. 2023.
   arXiv 2311.08105.
6. Chen, Badrinarayanan, Lee and Rabinovich. GradNorm: Gradient Normalization for Adaptive Loss
   Balancing in Deep Multitask Networks. ICML 2018. <https://www.arxiv-vanity.com/papers/1711.02257/>
7. Efficiently Identifying Task Groupings for Multi-Task Learning (arXiv 2109.04617), code README.
   <https://github.com/google-research/google-research/tree/master/tag>
8. Zhuang, Wen, Lyu and Zhang. MAS: Towards Resource-Efficient Federated Multiple-Task Learning.
   ICCV 2023. <https://ai.sony/publications/MAS-Towards-Resource-Efficient-Federated-Multiple-Task-Learning>
