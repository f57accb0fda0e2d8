# NOT CLINICALLY VALIDATED. Have a clinician review this template before you use it.
# type = "multiclass", classes = ["in_hospital", "discharged", "died"]
description: The state of a stay a week after admission, predicted 24 hours after admission.
predicates:
  admission: {code: {regex: ^HOSPITAL_ADMISSION}}
  discharge: {code: {regex: ^HOSPITAL_DISCHARGE}}
  death: {code: {regex: "^(MEDS_DEATH|UNDATED_DEATH|HOSPITAL_DISCHARGE//DIED)"}}
  discharge_or_death: {expr: "or(discharge, death)"}
  fatal_discharge: {expr: "and(discharge, death)", within: 24h}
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
  week:
    start: input.end
    end: start + 6d
    start_inclusive: false
    end_inclusive: true
    label: {highest: [discharge, fatal_discharge]}
    censor_at: [_DATA_END]
