# NOT CLINICALLY VALIDATED. Have a clinician review this template before you use it.
# type = "binary"
description: >
  Death in hospital, predicted 24 hours after admission. A death within 24 hours of the discharge counts,
  because many records have only its date, unless the patient was admitted again in between.
predicates:
  admission: {code: {regex: ^HOSPITAL_ADMISSION}}
  discharge: {code: {regex: ^HOSPITAL_DISCHARGE}}
  death: {code: {regex: "^(MEDS_DEATH|UNDATED_DEATH|HOSPITAL_DISCHARGE//DIED)"}}
  discharge_or_death: {expr: "or(discharge, death)"}
stays: {start: admission, end: discharge, death: death, death_within: 24h}
trigger: admission
windows:
  input:
    start: trigger
    end: start + 24h
    start_inclusive: false
    end_inclusive: true
    has:
      discharge_or_death: (None, 0)
    index_timestamp: end
  stay:
    start: input.end
    end: start -> discharge_or_death
    start_inclusive: false
    end_inclusive: true
    label: death
