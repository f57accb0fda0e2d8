# A death after a readmission was also the previous stay's

**Found by** an independent test of 1,500 random dated histories, in which 24 stays had this label.

**How it showed.** A patient left alive, was admitted again 10 hours later, and died after 10 more. `mortality.yaml` labelled the first stay as fatal.

**Cause.** The label's window ended 24 hours after the discharge, for deaths with only a date. A window cannot end at the earlier of a duration and an event.

| Option | Result |
|---|---|
| `censor_at: [admission]` | Every stay with a readmission within a day loses its true label |
| End the window at the discharge | A death that is recorded as 23:59:59 of the last day is a survival |
| Move every death within 24 hours to the discharge | `first: [death, discharge]` gives another class |
| A key `death_within` of `stays`, which only this template uses | Chosen. The pairing knows whether an admission lies between |

**Cost.** The template has a new hash, as it has in this release anyway.

**Test.** `test_a_death_after_a_readmission_is_not_that_of_the_previous_stay`.
