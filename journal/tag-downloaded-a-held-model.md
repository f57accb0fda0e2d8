# A tag made sites download a model that they held

**Found by** an independent test of custom encoders on slow links.

**How it showed.** In a converged federation, a tag of the version before the latest made each site download a snapshot. Meanwhile slow sites could not export the tag, and its evaluation lacked them.

**Cause.** The site chose the start of the tag's catch-up by version number, although the versions of validation rounds share one model hash.

**Fix.** It first looks for the tag's model hash: in the installed model, in that model without its challenger, and in the retained versions. An earlier version starts from the held initial weights, if that is cheapest.
The tag waits until the site's own catch-up has passed its version, so that a new site does not download one snapshot twice.

**Tests.** `test_a_tag_of_a_held_model_downloads_no_weights` and `test_a_tag_of_an_early_version_starts_from_the_held_initial_weights`. In the reproduction a slow site downloads 0.0 MB, where it downloaded 8.4 MB.
A new site may now build a tag from the snapshot of its own catch-up, so `test_a_new_site_fetches_an_old_tag_from_a_snapshot_in_segments` became a race. It sets its tag after the catch-up, with the same assertions.

**What remains.** A site keeps no earlier trained models, so a tag of one downloads its steps or its snapshot.
