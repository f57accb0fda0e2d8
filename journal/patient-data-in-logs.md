# Patient data in logs and in other callers' answers

**Found by** a design review (the parser's log) and an independent test of access control (the adaptation's error).

**How it showed.** A request with a wrong `Content-Length` or wrong chunk framing put its whole JSON body into the log of `mtfed serve`. When the adaptation for a moved tag failed on a defective label file, the text `subject_id 880417263 has different labels at ...` was logged and returned in `warnings` to every caller. The running site logged the same texts, which its guide admitted.

**Cause.** Each log call and the server's `warnings` took `str(error)` of any error. aiohttp's parser errors quote the offending line.

**Fix.** The type decides. `MtfedError.may_quote_data` is true for a `DataError`, for an error that one caused, and for a decline whose reason is about data or training. `describe_without_data` gives the text of other expected errors, and only the type of these and of every unexpected one. `site/logs.py` applies it in the one log handler of `serve`, its child processes and `site run`: to arguments, tracebacks, uncaught errors and Python warnings. asyncio's messages keep only their first line, since the rest has the exception's `repr`. The text stays in `mtfed site status`, which reads it from the state directory, and in the commands that fail for the same cause. The metrics' only label is the HTTP status.

**Considered.** A logger for aiohttp alone would have left the tracebacks, asyncio and the warnings. Removing digits from messages misses text results and alphanumeric identifiers.

**Cost.** An unexpected error is logged with its frames but without its message. A mistake in rules.toml is a `DataError` too, so the operator runs the named command to read it. What a native library prints to standard error by itself, such as a panic of Polars, is not filtered.

**Test.** `tests/serving/test_patient_data_in_logs.py`; each of its four cases failed before.
