# NOT CLINICALLY VALIDATED. Have a clinician review this template before you use it.
# type = "time_to_event", horizons_days = [7, 30]
description: >
  The time from a discharge alive to the next admission, planned or not, censored by death, by the end of the
  data and after 30 days. An admission within 6 hours of the discharge is a transfer, and no readmission.
predicates:
  admission: {code: {regex: ^HOSPITAL_ADMISSION}}
  discharge: {code: {regex: ^HOSPITAL_DISCHARGE}}
  death: {code: {regex: "^(MEDS_DEATH|UNDATED_DEATH|HOSPITAL_DISCHARGE//DIED)"}}
  admission_or_death: {expr: "or(admission, death)"}
stays: {start: admission, end: discharge, death: death}
trigger: discharge
windows:
  discharge_time:
    start: trigger
    end: start
    start_inclusive: true
    end_inclusive: true
    has:
      admission_or_death: (None, 0)
    index_timestamp: end
  follow_up:
    start: trigger
    end: start + 30d
    start_inclusive: false
    end_inclusive: true
    label: {time_to: admission}  # With `label: admission`, a binary task.
    censor_at: [death, _DATA_END]
