# A thousands separator refused a request

**Found by** an independent retest of serving.

**Symptom.** A request with the text `12,000 copies/mL` and the number 2.9 got 400, although an import of the same rows succeeds. It was a regression of the shared reader.

**Cause.** The decimal mark was resolved from the rows with a text alone.

**A fix that was undone.** The resolver also saw the request's numbers. But a JSON number always has a point, so a heart rate of 80.5 turned a lactate of `1,250` into 1250, and a risk of .047 into .998. A second retest found that.

**Fix.** An ambiguous text refuses the request only if a number of its code is a feature, by the rules, the mapping, the modifier and the schema. Texts of other codes still count as evidence for the decimal mark, as in an import. A request without an ambiguous text does no more work.

**Tests.** `tests/serving/test_thousands_separators.py` and `tests/serving/test_decimal_commas.py`.
