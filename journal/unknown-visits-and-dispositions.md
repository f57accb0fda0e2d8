# Unknown visit concepts, classes and dispositions had silent defaults

**Found by** an independent test of OMOP and FHIR exports, and then by a reading of each field that the readers use.

| How it showed | Cause | Fix |
|---|---|---|
| A discharge home with the local code `20` was a death | Any source value was read as a code of US claims | A known concept, system or wording decides. Otherwise the import asks |
| Concept 32218, `20 - Expired` or a death in `person` was a survivor | A short list, and a pattern for the text's start | More concepts, the vocabulary's code, and more forms of the words |
| "Still patient" as the disposition ended an ongoing stay | It was read only as the visit's type | Both are read, as is the claim code 30 |
| `deceasedBoolean` gave a survivor. A `death` row without a date was a static feature | The first was not read, and the second had no time | `UNDATED_DEATH` in the year 9999, which is no feature. The last stay has no label |
| A psychiatric stay, or the class `I` of HL7 v2, was an outpatient visit | Every unlisted kind was | More are listed. An unlisted one of over 24 hours raises a question |
| A stay in a nursing facility with a source of admission was one in hospital | That source alone decided | Care elsewhere never is |
| A newborn's stay, or one that is `partOf` an emergency visit, was a ward | Only the presence of `partOf` was read | The exported or stored parent's subject and class decide |
| A local status or a `modifierExtension` was ignored | FHIR's statuses were trusted | The import asks |

**The questions.** They use `--status NAME=include`, which rules.toml already stores and an undo reverts, so no option or format is new. Asking about every
unlisted visit concept was rejected: the vocabulary has hundreds of clinics, and each new one would stop a nightly import. Taking each long visit for a
stay was rejected too, because home care would become a readmission. The concepts' numbers were compared with public ETLs in part, and not with Athena.

An independent test of the fix found that a word of death anywhere in the text made `Leave of absence expired` fatal, even beside the concept Home. Such a text
now yields to a known concept, and otherwise raises the question. It also found that a local concept named `Expired` counted as a known survival, so only the
vocabularies of places do now. And a ward stayed an admission after its ongoing emergency visit had become the stay, so only an ended visit makes it one.

**Cost.** An export with bare claim codes is asked once for each. A FHIR export with `partOf` is scanned once more for its Encounters. A short visit of an unlisted
kind is an outpatient visit, and is counted, until an answer says otherwise.

**Tests.** `test_standard_defaults.py`, `test_standard_labels.py` and `test_standard_omissions.py`. The three real samples raise no question.
