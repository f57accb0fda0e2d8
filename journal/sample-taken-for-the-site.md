# A sample of 4,096 subjects was taken for the whole site

**Found by** independent tests of the model's answers and of the masked round.

| How it showed | Cause |
|---|---|
| At sites of 60,000 subjects, a rare head was almost constant | The sample was a fraction of all subjects, not of the task's, so 500 labels counted as 38 |
| A common head predicted 1.8 times the prevalence, and the manifest's weights were not the real ones | The sample's terms were not scaled up to the site. A slow site's reduced sample had the same fault |
| A released sum had 4 positives where the sites had stated 25 | Under masks the sampler had no class minimum, but the key holders got the counts of the whole data |

**Fix.** Each task has its own sample, and its terms are multiplied by the subjects that one sampled subject stands for. A site embeds up to 65,536 subjects of a task, so most send exact
terms; "40m" stays at 4,096, and no sample has under 400. Every sample and every set of batches has the subjects of each class that the site can state to the key holders. The manifest's
head weights and the delivered fraction use uncapped counts.

**Privacy.** Scaling a sample by k scales one subject's influence by k. The site alone therefore adds the noise that makes the sum's k times as large, and likewise for its training head.
k depends on no label. The site also sends that excess variance, because the head's damping and its floor on the curvature must know the noise. Dividing the larger noise among
the sites was rejected: it covers the subject only if all of them have the same k.

**Cost.** With "small", a site of over 4,096 subjects embeds up to 16 times as many rows in a round. A site that sends a sample makes its task's sum noisier.

**Tests.** `tests/learning/test_pooled_fixed_point.py`.
