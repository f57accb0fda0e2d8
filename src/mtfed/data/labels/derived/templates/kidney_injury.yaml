# NOT CLINICALLY VALIDATED. Have a clinician review this template before you use it.
# type = "ordinal", classes = ["none", "stage_1", "stage_2", "stage_3"]
description: >
  The highest KDIGO stage of acute kidney injury in the rest of a stay, predicted 24 hours after admission, for
  stays without one until then. It uses creatinine only, and neither urine output nor dialysis. The baseline is
  the lowest value of the preceding 48 hours or 7 days.
predicates:
  admission: {code: {regex: ^HOSPITAL_ADMISSION}}
  discharge: {code: {regex: ^HOSPITAL_DISCHARGE}}
  death: {code: {regex: "^(MEDS_DEATH|UNDATED_DEATH|HOSPITAL_DISCHARGE//DIED)"}}
  discharge_or_death: {expr: "or(discharge, death)"}
  creatinine: {code: &creatinine {any: [LOINC//2160-0, LOINC//38483-4]}, unit: mg/dL, value_min: 0, value_max: 40}
  at_least_4: {code: *creatinine, value_min: 4, value_min_inclusive: true, value_max: 40}
  rise: {code: *creatinine, value_min: 0, value_max: 40, change_from_baseline: {window: 48h, difference: 0.3}}
  half_more: {code: *creatinine, value_min: 0, value_max: 40, change_from_baseline: {window: 7d, ratio: 1.5}}
  stage_2: {code: *creatinine, value_min: 0, value_max: 40, change_from_baseline: {window: 7d, ratio: 2}}
  tripled: {code: *creatinine, value_min: 0, value_max: 40, change_from_baseline: {window: 7d, ratio: 3}}
  stage_1: {expr: "or(rise, half_more)"}
  acute_at_least_4: {expr: "and(stage_1, at_least_4)"}
  stage_3: {expr: "or(tripled, acute_at_least_4)"}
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
      stage_1: (None, 0)
    index_timestamp: end
  stay:
    start: input.end
    end: start -> discharge_or_death
    start_inclusive: false
    end_inclusive: true
    has:
      creatinine: (1, None)
    label: {highest: [stage_1, stage_2, stage_3]}
