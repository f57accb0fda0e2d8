# `invite --sites-file` invited revoked sites

**Found by** an independent test of the operator's tools.

**How it showed.** A hospital was added to a list that still had a revoked one. The command wrote a valid invitation for both, without a notice. A later restore also dropped the revoked state.

**Cause.** The list skipped only sites that need no invitation, and a revoked or suspended site needs one.

**Fix.** It skips and names those too. Only an argument readmits a site.

**Cost.** A script that readmitted sites through the file must pass them as arguments.

**Test.** `test_a_list_of_sites_undoes_no_revocation` in `tests/admin/test_site_keys.py`.
