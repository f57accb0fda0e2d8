# Errors that reached no log, metric or caller

**Found by** an independent review of the design.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After an unexpected error, a site's heartbeats or its answer as a key holder stop without a log line | Only `cancel_tasks` awaited those tasks, and it discards exceptions | `create_background_task` logs the exception when it occurs. The site's log filter removes its text | `site/test_background_tasks.py` |
| `mtfed_requests_total` omits a frontend's refusals, and every 500 | Only the main process has the metrics | A frontend reports its refusals. An unexpected error counts as `internal_error` | `coordinator/test_hidden_errors.py` |
| Three errors cannot be unpickled, or lose their message | Their constructors' parameters differ from `args` | `MtfedError.__reduce__` bypasses the constructor of every subclass. A job whose error cannot be pickled raises a `RuntimeError` | The same |

The review proposed to log in `cancel_tasks`. It now does, except for expected failures such as those of hedged requests. That alone would log only at the site's exit.
A failed task is not restarted: the coordinator shows the site as silent, and its log now says why.

Three captions were wrong too (`admin/test_captions.py`): `mtfed status`, `site check` and the dashboard called subjects "labels", and an idle dashboard promised a round every `round_seconds`.
