# Masks that turned off silently

**Found by** three independent tests (of the cluster, the masked round and recovery). The exception for exclusions was already in the project's own records.

**How it showed.** Federations of 5 to 9 sites stored and committed plain updates, without a warning, after `admin apply` replaced their tasks, after one of five
sites was revoked, after a restore of an early backup, and after `exclude-absent` left two sites.

**Cause.** `select_members` decided for each round from two momentary counts: the sites that were not revoked, and the sites that had a task or had never registered.
A site that was still reading a new task's labels was in neither, and a restore marks every site as registered.

**Fix.** The only input is now the number of site records, revoked ones included. No record is ever deleted, so that number never falls. It needs no new field, and
holds for a cluster that 0.3.1 stored. A restore was the one way to lose a record: it dropped a site that had been invited and revoked after the backup, and now keeps it as revoked.
A restore with an old copy of `admin/` can still forget invitations, which is why a site also remembers that it has seen masks.

A stored flag "has been masked" was not built. It misses a federation that has invited five sites and not yet trained, and 0.3.1 did not store it.

**Cost.** A federation that has ever invited five sites opens no round while fewer than three run with a task, and no command overrides that. This includes a pilot of two sites
with three revoked invitations. `mtfed status` says so, and no longer advises `exclude-absent` then.

**Tests.** `tests/cluster/test_masking_continuity.py`, whose five cases fail on 0.3.1. `test_one_command_continues_after_most_sites_have_left` had relied on two of five sites
training without masks, and now has three of seven. So had `test_sites_with_too_few_subjects_do_not_stop_the_others`, which then hung: `mtfed simulate` now ends such a run with its cause, and the test has a third member.
