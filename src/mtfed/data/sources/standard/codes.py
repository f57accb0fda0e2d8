"""The codes of the events that no terminology names. They are those of MIMIC-IV in MEDS."""

DEATH = "MEDS_DEATH"
UNDATED_DEATH, UNDATED_DEATH_TIME = "UNDATED_DEATH", "9999-01-01"
"""Without a time, the event would be a feature at every prediction time."""
UNDATED_DEATH_REMARK = "death without a date, so the templates give the last stay no label"
HOSPITAL, EMERGENCY, OUTPATIENT, INTENSIVE_CARE, WARD = "hospital", "emergency", "outpatient", "icu", "ward"
ENCOUNTER_CODES = {
    HOSPITAL: ("HOSPITAL_ADMISSION", "HOSPITAL_DISCHARGE"),
    EMERGENCY: ("ED_REGISTRATION", "ED_OUT"),
    OUTPATIENT: ("OUTPATIENT_VISIT", "OUTPATIENT_VISIT_END"),
    INTENSIVE_CARE: ("ICU_ADMISSION", "ICU_DISCHARGE"),
    WARD: ("WARD_ADMISSION", "WARD_DISCHARGE"),
}
"""By kind of encounter, the codes of its start and its end."""
FATAL_DISCHARGE = "HOSPITAL_DISCHARGE//DIED"
"""It accompanies the discharge."""
UNDATED_DISCHARGE = "HOSPITAL_DISCHARGE//UNDATED"
"""A stay has ended at an unknown time. The event has `UNDATED_DEATH_TIME`."""
FEMALE, MALE = "GENDER//F", "GENDER//M"
