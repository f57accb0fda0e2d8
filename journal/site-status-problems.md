# `site status` showed no problem for a site that could not take part

**Found by** an independent test of the site client. The running process had a proxy that did not work, and the
operator's shell had one that did.

**Cause.** Endless retries were only logged. The status also did not know of a suspension, and printed nothing but the
error for an invalid site.toml.

**Fix.** An operation that has failed twice at every replica is the site's problem until one succeeds. The coordinator
tells a site that it is suspended, which `site status` and `site check` report.

**Test.** `test_a_running_site_reports_a_failing_proxy_and_recovers` and
`test_the_status_names_an_invalid_configuration`.
