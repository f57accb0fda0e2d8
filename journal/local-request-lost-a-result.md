# `serve` took a local 05:00 for a date

**Found by** an independent test of the clients.

**How it showed.** At a site in New York whose data has offsets, a request without offsets lost its results of 05:00 until the next day: a risk of .16 for .49, without a warning.

**Cause.** The site's `times_in_utc` applied to the request, so 05:00 was the local midnight.

**Fix.** Such a request is read on its own clock, where only 00:00 can be a date. Refusing it was rejected, because the manual allows it, and all of its times are comparable with each other.

**Wrong guess.** That first applied at every site, so `serve` differed from `predict` where the tables are in UTC without offsets. It now needs a data directory whose imports have offsets, and whose rules do not state `times_in_utc`.

**Still open.** Elsewhere, such a request equals one in UTC: `test_a_request_without_offsets_at_a_site_that_states_utc`.

**Test.** `test_a_request_follows_the_answers_and_the_zone_of_the_sites_imports`.
