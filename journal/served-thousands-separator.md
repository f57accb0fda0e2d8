# A thousands separator refused a request

**Found by** an independent retest of serving.

**Symptom.** A request with the text `12,000 copies/mL` and the number 2.9 got 400, although an import of the same rows succeeds. It was a regression of the shared reader.

**Cause.** The decimal mark was resolved from the rows with a text alone.

**Fix.** If a text has a comma before a digit, the resolver also sees the request's numbers that fit only a decimal point. Without such a number, the text is ambiguous, as in an import.

**Test.** `tests/serving/test_thousands_separators.py`.
