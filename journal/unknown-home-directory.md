# `~unknown-user/` in site.toml ended a running site

**Found by** an independent test of the policy's copy. The site exited with a traceback.

**Cause.** `Path.expanduser` raises `RuntimeError` for an unknown user, which is no validation error.

**Fix.** Such a path stays as it is written, as in a shell, so the site declines because the directory does not exist. `data import --labels` had the same call.

**Test.** `test_a_path_in_an_unknown_users_home_is_read_as_a_relative_path`.
