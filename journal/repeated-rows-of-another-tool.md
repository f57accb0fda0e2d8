# Appending another tool's rows again was refused, or changed them

**Found by** an independent test of the clients. An export of the MIMIC-IV demo's published shards could not be appended to them.

**Cause.** The import reads a cell in its own way, and then compared that with the other tool's row.

| Stored | Imported | Effect |
|---|---|---|
| The text `64` or `NEG `, on a date | The number 64; `NEG` | Refused as a second result, or stored twice with `add` |
| 4 with the text `Spontaneously` | 4 | The text was erased |
| The text `3mm` | 3, with a unit | The feature `//3MM` was lost, also for new rows |
| A code in `dose` and in `mg` | The same | Refused, although the append added no unit |
| A row or a birth in a subject's second shard | The row without its unit; 1970-01-01 | The unit was erased; a second birth |

**Fix.** A row is first completed from the stored one that it repeats, in any shard of its subject. A number in a text equals that number. A text with a
number gives its code if the schema has it. Only a further unit is refused. In a directory that `mtfed` created, a repeat still adds the number of a
text, because that repairs the rows of earlier releases.

**Failed attempt.** Only making the two forms equal removed the refusal, but replaced 4,544 of 112,174 rows and changed 27 of 2,996 features. Now no
row or feature changes. The other open data sets, with up to 500 subjects' events and all labels, also repeat without a change.

**Cost.** If subjects span shards, those are read twice, and their possible repeats stay in memory.

**Tests.** `tests/data/test_repeated_rows.py`.
