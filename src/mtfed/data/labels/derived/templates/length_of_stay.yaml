# NOT CLINICALLY VALIDATED. Have a clinician review this template before you use it.
# type = "regression", mean = 6, std = 6, unit = "days"
description: The days from admission to discharge or death, predicted 24 hours after admission.
predicates:
  admission: {code: {regex: ^HOSPITAL_ADMISSION}}
  discharge: {code: {regex: ^HOSPITAL_DISCHARGE}}
  death: {code: {regex: "^(MEDS_DEATH|UNDATED_DEATH|HOSPITAL_DISCHARGE//DIED)"}}
  discharge_or_death: {expr: "or(discharge, death)"}
stays: {start: admission, end: discharge, death: death}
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
  rest:
    start: input.end
    end: start -> discharge_or_death
    start_inclusive: false
    end_inclusive: true
  stay:
    start: trigger
    end: rest.end
    start_inclusive: false
    end_inclusive: true
    label: {duration: days}  # With `edges: [3, 7]`, an ordinal task of three classes.
