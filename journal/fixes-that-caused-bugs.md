# Fixes that caused other bugs

**Found by** independent tests of each fix. README.md names the tests of those that are open.

| Fix | What it caused | Decision |
|---|---|---|
| 11ee8c0: a site counts toward the quorums after `exclude-absent` only once it has delivered | A rare head trained on 4 of 7 sites in the round of their return. Small sites declined under a quorum of 1, and so never counted again | Undone. A [trial round](declining-site-undid-exclusion.md) has replaced it |
| 9befa35: no R² for a clipped label | Five PhysioNet labels lost their R² under exact scaling. One absence made version 1 the best, with a true R² of .35 against .66 | Undone. The score is now [marked as clipped](metrics-under-default-scaling.md) |
| 9f6e07e: no encoder sum if one site has 20 times the others' weight | Tasks without a quorum count toward that weight. 14 of 14 rounds were withheld, with an AUROC of .82 against .85 | Kept, and [since fixed](encoder-withheld-beside-a-large-site.md) |
| 91feed3: a rollback journal in SQLite | A commit whose last flush fails is stored but not published, so the replica stops serving | Kept, and [since fixed](sqlite-failed-commit.md) |
| d93fdd6: valence and offsets | Two kinds of valid input are refused | Kept, and since fixed |
| e6108a1: a cycle for each late return | Endless cycles beside a site on a slow link | [Fixed](staggered-return.md) |
| 02e979c: no endless cycles for a slow site with most labels | One outage left a head without that site's data | [Undone](staggered-return.md) |

Two fixes were incomplete. A site's consent to less encoder noise was not registered, and [now is](encoder-noise-consent.md). The copy of `[policy]` missed an edit at a stopped or disconnected site, and [now has it](policy-lost-with-configuration.md).
