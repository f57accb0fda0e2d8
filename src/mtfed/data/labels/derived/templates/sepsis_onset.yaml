# NOT CLINICALLY VALIDATED. Have a clinician review this template before you use it.
# type = "binary"
description: >
  The onset of suspected sepsis within 12 hours, predicted every 6 hours of a stay's first 14 days, until the
  first onset. It is a blood culture and a laboratory sign of organ dysfunction within 48 hours of each other.
  It uses no antibiotics, vasopressors or ventilation, so it is neither Sepsis-3 nor the CDC's sepsis event.
predicates:
  admission: {code: {regex: ^HOSPITAL_ADMISSION}}
  discharge: {code: {regex: ^HOSPITAL_DISCHARGE}}
  death: {code: {regex: "^(MEDS_DEATH|UNDATED_DEATH|HOSPITAL_DISCHARGE//DIED)"}}
  discharge_or_death: {expr: "or(discharge, death)"}
  blood_culture: {code: {any: [LOINC//600-7, LOINC//17928-3, LOINC//17934-1]}}
  high_lactate:
    code: {any: [LOINC//2524-7, LOINC//32693-4, LOINC//2518-9, LOINC//2519-7]}
    unit: mmol/L
    value_min: 2
    value_min_inclusive: true
    value_max: 40
  doubled_creatinine:
    code: {any: [LOINC//2160-0, LOINC//38483-4]}
    value_min: 0
    change_from_baseline: {window: 7d, ratio: 2}
  halved_platelets:
    code: {any: [LOINC//777-3, LOINC//26515-7]}
    value_min: 0
    change_from_baseline: {window: 7d, ratio: 0.5}
  organ_dysfunction: {expr: "or(high_lactate, doubled_creatinine, halved_platelets)"}
  sepsis: {expr: "and(blood_culture, organ_dysfunction)", within: 48h}
stays: {start: admission, end: discharge, death: death}
trigger: admission
repeat: {every: 6h, until: discharge_or_death, limit: 14d}
windows:
  stay_so_far:
    start: end <- admission
    end: trigger
    start_inclusive: true
    end_inclusive: true
    has:
      sepsis: (None, 0)
    index_timestamp: end
  outcome:
    start: trigger
    end: start + 12h
    start_inclusive: false
    end_inclusive: true
    label: sepsis
    censor_at: [_DATA_END]
