# Changing the model of a running federation

The "40m" here is that of release 0.2.0. [wide-encoder](wide-encoder.md) replaced it, and a change from "small" to it no longer preserves predictions.

## Problem

The hash of the definition, which lists the features and the tensor layout, was the federation's identity. One
more code meant a new federation, 240 enrollments, and training from zero.

## Where the specification lives

| Option | Verdict |
|---|---|
| A blob of its own, named by a new signed field of `VersionRecord` | Not built. Every reader of a snapshot (catch-up, anchors, retained versions, `import-snapshot`, rebuilds, backups) would need a second fetch, a cache and a retention rule |
| Inside the snapshot and the migration step, with a reference in each manifest | Chosen. The model hash already signs it, and a snapshot describes itself. Catch-up, tags and rebuilds needed no change |

The definition keeps its stored bytes, so old invitations and site directories stay valid. `ModelSpecification`
repeats seven of its fields: inheritance would reorder them and change the hash.

## When it applies

A round is almost always open, so the request stores the step and records its hash with the settings. The leader
commits it as a round without updates, in the transaction that clears the hash. The step names index runs and not
values, so it applies to whichever version is the latest by then. Uploading migrated weights instead would need a
pause, and 160 MB for each site; the step of an added code at 40M parameters has 6,747 bytes.

The parent's pending change could be dropped (the parent would list updates that never reach the encoder) or applied
(the heads would be a round behind, so predictions would change). It is carried over instead: its header gains the
mapping, and its delta is decoded in the layout in which it was encoded.

## Finding the mapping

The planner builds the encoder for one more code, and the axes that grow index the codes. Their shapes do not give their
order: by code or by channel, and with other entries before or after.

| Option | Verdict |
|---|---|
| Try four arrangements, on all tensors at once and then on each, with and without the old constants and with new layers at zero or not. Keep what lowers the error on 28 random rows by 5% | Release 0.2.0; last in `e5f7c64`. It needed no declaration. But where no arrangement preserves outputs, as with attention, it chose by the error of a perturbed model, and could not tell a wrong order from a real change. It could not express entries on both sides of the codes |
| The module declares every axis | Not built. Every encoder of a running federation would need an edit, also `Flatten` and `Linear` |
| The module lists the code of each entry | Not built. It is the most general, but needs the module at the old code count too, and is harder to write |
| Shapes give the axes, the default order is that of `flatten(1)`, and `code_axes` declares any other | Chosen. The comparison of outputs remains as a check |

An undeclared wrong order must not mix up the weights with only a warning. So without `code_axes`, a change of the codes is refused
if a copied tensor has more than one possible order and the outputs change on rows without an added code. Those rows let an embedding
table with trailing padding pass. The cost: a transposed input, leading padding, and attention with one output per code now
need one line. So does the GRU of `examples/custom_encoder.py`, which I had expected to have the default order. The attribute is in no
hash, so only the administrator's copy of the module changes.

A review had estimated that 250 lines would go. The package went from 478 to 452: the search was about 40 lines, and the declaration's
checks replaced half of them. The rest chooses initial values, which no declaration of axes settles. A constant is copied
unless the factory's own value is as good, because a buffer of indexes must not follow its codes a second time.

Zeros for every new entry preserve outputs, but can leave a code without a gradient for good: with a scale for each
code before a linear layer both factors are zero, and a ReLU has no gradient at zero. So each tensor returns to its
initial values if that leaves the outputs unchanged, and zeros without a gradient become 1e-5 of their initial
values. The same rule makes `small` to `40m`, and a wider layer, preserve outputs with no special case.

A rescaled code keeps its weights. The filter is nonlinear and clips, so no exact correction exists, and if the
sites' unit changed too, none is needed.

## Measurements

One run each, with real sites on a synthetic cohort. The score is the mean test AUROC of the trained binary tasks.
`small`, 10 sites, 12,000 subjects; version 21 goes from 16 to 32 codes:

| Version | 15 | 20 | 21 | 22 | 23 | 24 | 26 | 31 | 41 |
|---|---|---|---|---|---|---|---|---|---|
| AUROC | 0.7587 | 0.7589 | 0.7589 | 0.7589 | 0.7681 | 0.7826 | 0.7937 | 0.7969 | 0.7981 |

With 2 small sites, `small` to `40m` kept 0.58633, and a code added to `40m` kept 0.58194. Two versions after that
change of encoder, the mean magnitude of `branch_output` was only 2e-6, against 4e-3 in a new model. Whether the
branch reaches the quality of a new `40m` federation was not measured.

## Mistakes

- The audit's recomputation and the leader's plan kept using the definition of version 0. The cluster tests found
  the first. The second affected only the rates, and a search for the remaining uses found it.
- A test encoder that reads `features[:, 0]` was expected to survive a reordering. The comparison reported a change
  of 29%, correctly.

## Cost with the "40m" of release 0.2.0

Measured once each on one shared Linux machine, with 3 replicas on the loopback interface and 16 codes:

| Migration | Download at each site | `admin apply` |
|---|---|---|
| `small` to `40m` | 4.8 kB | 2.9 s |
| One more code in `40m` | 6.7 kB | 4.8 s |
| `40m` to an unrelated custom encoder of 37.8M parameters | 151 MB | 11.2 s |
