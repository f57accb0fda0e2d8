# The key holders trusted three statements of a site

| Found by | How it showed | Cause | Fix |
|---|---|---|---|
| An independent test of the core | One site stated 1,000 times its `encoder_weight`. The encoder's sum was withheld in 15 of 15 rounds, and the alerts blamed absent sites | The key holders took it for a dominant site | The coordinator forwards the plan's weight with each envelope, and the two must be equal |
| An earlier test of the masks | One wrong bit in a site's mask made every round fail with `implausible_sum`, and nobody was named | The site computed the mask's checksum from the wrong mask, and the range proof opens only some residues | The update has the checksum of each seed's stream. A replica compares their sum with the mask's checksum, and each key holder two of them with its own streams |
| A reading of [the journal](wrong-answers.md) | A site could give each key holder other class counts, so that no two answers agreed | Each key holder sees only its own envelope | The range proofs' public digests also cover the counts and `encoder_part`. The secret openings in them hide both |

The envelope of such a site is invalid for at least two key holders, so one round is refused and the site is suspended. A mask that is not the sum of its streams is refused at the upload.

**The streams' checksums.** A key holder checks the sum of a batch of 128 sites, and single sites only after a mismatch. Checking each would take about as long as generating its streams. The 32 values of a task's checksum are added into 4, because whole ones would double a key holder's download. An error in the highest bit of one residue then passes with a probability of 1/16, as before refuses the round, and names nobody; in a random bit, with about 1/1,000 (calculated). The checksums reveal nothing: two of the three are independent of the update, and their sum was public.

A second generation of the streams at the site would need no new field, but repeats a deterministic fault.

**Cost.** An update and each envelope's claim grow by 96 bytes per segment, and a site computes three more checksums for each. Update format 7 and envelope format 3 include this.

**Tests.** `test_an_oversized_encoder_weight_is_flagged`, `tests/masking/test_wrong_mask.py` and `test_a_site_that_states_other_class_counts_to_each_key_holder_is_suspended`.
