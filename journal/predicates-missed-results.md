# A definition missed results, counted them twice, or compared two units

**Found by** independent tests of the clients and of OMOP and FHIR exports.

| How it showed | Cause | Fix |
|---|---|---|
| A lactate with the specimen `Arterial blood` matched no predicate | Without a schema, the specimen extends the code | A code also matches with a specimen of blood |
| `yes` was not above `value_min: 0.5` | Without a schema, no word has a number | A predicate with a limit, and without a unit or a baseline, reads a word as 1 or 0 |
| `^DIAGNOSIS//A41` matched no text result | The filter of codes ran before the text extends the code | The filter also tests the extended codes |
| `^CULTURE` counted one result twice | The result and its extended code are two events | Only one counts |
| Platelets of 250,000 /uL and then 245 10*3/uL were sepsis | A baseline was compared in any unit | Two units of one subject are an error until the mapping converts one |
| A regular expression of 120 codes was refused | Each text had at most 1,024 characters | Only the definition's length limits it |

Ignoring every specimen was rejected: a creatinine in urine would enter the stage of a kidney injury. Numbering the words in the normalization was
rejected too, because it removes the event `CULTURE//POSITIVE` that other predicates name.

**Cost.** A site with two units in one patient leaves the task out until it has a mapping. Stored labels are derived again once, so a site that cannot write its
directory needs `mtfed data label`. At first they were kept, and an independent test showed that one task then mixed two readings.

**Tests.** `test_derived_results.py`, `test_a_stable_platelet_count_in_two_units_is_no_sepsis` and `test_a_predicate_may_list_many_codes_in_one_regular_expression`.
