# OMOP and FHIR results lost their meaning

**Found by** an independent test of such exports, a review of the code, and then a reading of each field that the readers use.

| How it showed | Cause | Fix |
|---|---|---|
| The ratio 0:100 was 100, and `<1:40` was `1:40` | A test of the number's truth, and no comparator | Both parts with their comparators, or no result |
| A range, or a finding that is only in `interpretation`, had no result | They were not read | They are |
| A refuted diagnosis was an event | Only the first coding of its status was read | Every coding, with SNOMED's and the text |
| Two tests with the coding `UNK` shared one code | A null flavor was a local system | Such a coding is ignored |
| A system with a version was a local one, and a SNOMED unit was its number | The URL and the code were taken literally | The version is removed, and `unit` is used |
| A fetus's heart rate was its mother's. All contained patients were one subject | `focus` was not read, and `#p` was an `id` | Such resources are counted and skipped |
| A coded result without a display was the number 260385009 | The code was the text | It has its system, or the word of a common finding |
| Pounds had no unit beside kilograms | A unit concept without a code was dropped | Its unit is `OMOP//8739`, which a mapping can convert |
| Answers without a name, such as two organisms, were one category | Their numbers were removed like identifiers | A text with `//` is a code |
| An overwritten Delta Lake table gave its removed rows too | Every Parquet file was read | A table with a log is refused, also of Iceberg and Hudi |

An independent test of the fix found that a `focus` without a readable type was taken for a person, which dropped a pressure whose focus was its arterial
line. Now only a person's type or name does that.

More built-in units and answers were rejected: they would rename what earlier imports stored under the source's spelling.

**Not fixed.** A table's `6/15` and `6/30` both have the number 6. Only the other rows of the code can tell an acuity from a coma score, and a derived schema
does that. In the import, one mistyped denominator would remove the numbers of a whole file.

**Cost.** A code with an unnamed unit concept needs a mapping line if the schema has its unit. No format changed. Appending such exports to a directory of 0.5.0 gave the
rows of a new import.

**Tests.** `test_standard_values.py` and `test_standard_defaults.py`.
