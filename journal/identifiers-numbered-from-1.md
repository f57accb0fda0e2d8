# Nightly OMOP exports that were numbered from 1 deleted earlier nights

**Found by** an independent test of [the correction of records](corrected-records.md), which caused it. No release has it.

**How it showed.** Of three outpatient visits on consecutive days, each with the identifier 1, one remained, also with
`--changed-results add`. A ward's standing doses stopped the second night with a question, and with `replace` 1,032 of 1,272 remained.

**Cause.** A visit within 24 hours was a correction without a question. Two missing values were equal at any distance in time. The vote on
a table counted each identifier of the same patient for stable numbering, although exports are sorted by patient.

**Fix.** Only a repeated or a similar row votes for stable numbering, and one that differs in both time and result votes against it. Similar
rows share a date, and need a value if their times differ. A visit is replaced without a question only if it shares a time of day.

The same mistake was in two more places. One repeated row proved all identifiers of its patient; now repeated rows must outnumber the
changed ones, or the versions be similar. And a repeated row deleted each earlier night's row with its identifier.

**Cost.** An export of only changes no longer corrects a row to another date, the time of a row without a value, or a visit without a shared
date. Both versions stay, as in 0.5.0, because that export equals one that is numbered from 1.

**Tests.** The first seven of `test_record_identity.py`.
