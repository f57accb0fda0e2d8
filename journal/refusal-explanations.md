# `site status` ended in a `KeyError` after a refused masked round

**Found by** an independent test of the site client.

**Cause.** A dictionary explained 6 of the 11 refusal reasons.

**Fix.** A `match` statement without a default, so strict mypy rejects a reason without a case.

**Test.** `test_every_refusal_has_an_explanation_of_its_own`.
