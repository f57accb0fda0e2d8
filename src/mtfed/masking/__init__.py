"""Secure aggregation, with no clock, socket or disk. See docs/privacy.md and journal/secure-aggregation.md.

1. The plan names three *key holders*: sites, each with a key that it keeps only in memory (`holder`).
2. A site adds the streams of three random seeds to its residues. Each key holder gets two of the seeds, in
   an *envelope* (`envelopes`). The site proves a bound on its residues, and opens none (`range_proofs`).
3. After the seal, each key holder sends one *answer*: its share of the sum of the masks (`holder`).
4. Any two answers give that sum (`shares`). A second sealed set would need four answers.
"""
