"""The events of each type of FHIR resource."""

from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

from mtfed.data.features import BIRTH_CODE
from mtfed.data.sources.fhir import resources
from mtfed.data.sources.fhir.codings import get_target_id, get_text, list_codes, list_plain_codes
from mtfed.data.sources.standard import codes
from mtfed.data.sources.standard.table import AT_END, REPORT_CODE

ERROR_STATUS = "entered-in-error"

_UNDONE_STATUSES = ("planned", "draft", "preparation", "intended", "proposal", "plan", "differential")
_GENDERS = {"female": codes.FEMALE, "male": codes.MALE}
_ENCOUNTER_KINDS = {
    **dict.fromkeys(("IMP", "ACUTE", "NONAC", "OBSENC", "SS", "INPATIENT"), codes.HOSPITAL),
    **dict.fromkeys(("EMER", "EMERGENCY"), codes.EMERGENCY),
}
_INTENSIVE_CARE = {"305351004", "309904001", "ICU"}
"""SNOMED's admission to such a unit and the unit itself, and HL7's location."""


class Event(NamedTuple):
    """The names are those of `mtfed.data.sources.standard.table`."""

    code: str
    time: str
    known_time: str = ""
    status: str = ""
    encounter_rule: str | None = None
    result_id: str = ""
    """It defaults to the resource's type and `id`."""
    end_time: str = ""
    numeric_value: str = ""
    comparator: str = ""
    text_value: str = ""
    unit: str = ""


def get_status(status: str) -> str:
    return f"not done ({status})" if status in _UNDONE_STATUSES else status


def _get_start(period: resources.Period | None) -> str:
    return (period.start or period.end) if period else ""


def iterate_patient_events(patient: resources.Patient) -> Iterator[Event]:
    if patient.birth_date:
        yield Event(BIRTH_CODE, patient.birth_date)
    if patient.gender in _GENDERS:
        yield Event(_GENDERS[patient.gender], "")
    if patient.deceased_date_time:
        yield Event(codes.DEATH, patient.deceased_date_time)


def describe_encounter(encounter: resources.Encounter) -> tuple[str, str, str, str, bool, bool, bool]:
    """Return the columns of `ENCOUNTER_SCHEMA` from `status` on. An end is planned until it is finished."""
    kind = _ENCOUNTER_KINDS.get(encounter.encounter_class.code.upper(), codes.OUTPATIENT)
    if encounter.part_of and kind == codes.HOSPITAL:
        is_intensive = _INTENSIVE_CARE.intersection(list_plain_codes(*encounter.type, encounter.service_type))
        kind = codes.INTENSIVE_CARE if is_intensive else codes.WARD
    period, stay = (
        encounter.period or resources.Period(),
        encounter.hospitalization or resources.Hospitalization(),
    )
    is_open = encounter.status in ("arrived", "triaged", "in-progress", "onleave")
    dispositions = [*list_plain_codes(stay.discharge_disposition), get_text(stay.discharge_disposition)]
    return (
        get_status(encounter.status),
        kind,
        period.start,
        "" if is_open else period.end,
        bool(stay.admit_source) or encounter.encounter_class.code.upper() in ("", "UNK"),
        any(map(codes.is_death, dispositions)),
        bool(encounter.part_of),
    )


def iterate_observation_events(observation: resources.Observation) -> Iterator[Event]:
    """A panel's own code is no event, nor is a result that is absent or only ordered."""
    period = observation.effective_period
    time = observation.effective_date_time or observation.effective_instant or _get_start(period)
    is_retracted = observation.status in (ERROR_STATUS, "cancelled")
    for result in (observation, *observation.component):
        cells = _format_result(result)
        is_absent = result.data_absent_reason or (result is observation and observation.component)
        if any(cells) or is_retracted or not (is_absent or observation.status == "registered"):
            end_time = period.end if period else ""
            for code in list_codes(result.code):
                yield Event(
                    code,
                    time or observation.issued,
                    observation.issued,
                    observation.status,
                    None,
                    "",
                    end_time,
                    *cells,
                )


def _format_result(result: resources.Result) -> tuple[str, str, str, str]:
    """Return `numeric_value`, `comparator`, `text_value` and `unit`."""
    if (quantity := result.value_quantity) and quantity.value is not None:
        return f"{quantity.value:.9g}", quantity.comparator, "", quantity.code or quantity.unit
    if result.value_integer is not None:
        return str(result.value_integer), "", "", ""
    if result.value_boolean is not None:
        return "", "", "yes" if result.value_boolean else "no", ""
    if ratio := result.value_ratio:
        values = [part.value for part in (ratio.numerator, ratio.denominator) if part and part.value]
        return "", "", ":".join(f"{value:g}" for value in values), ""
    return "", "", result.value_string.strip() or get_text(result.value_codeable_concept), ""


def format_linked_ids(resource: object) -> str | None:
    """Return the `LINKED_IDS` of a panel's members or an encounter's diagnoses. A search links nothing."""
    if isinstance(resource, resources.Observation):
        name, references = "Observation", resource.has_member
    elif isinstance(resource, resources.Encounter):
        name, references = "Condition", [item.condition for item in resource.diagnosis if item.condition]
    else:
        return None
    targets = (get_target_id(item, name) for item in references if "?" not in item.reference)
    return " ".join(sorted({f"{name}/{target}" for target in targets if target})) or None


def iterate_report_events(report: resources.DiagnosticReport) -> Iterator[Event]:
    for reference in report.result if report.issued else ():
        if result_id := get_target_id(reference, "Observation"):
            yield Event(REPORT_CODE, report.issued, report.issued, result_id=f"Observation/{result_id}")


def iterate_condition_events(condition: resources.Condition) -> Iterator[Event]:
    """Only an entry of the problem list is known when it is recorded."""
    categories = set(list_plain_codes(*condition.category))
    is_charted = (
        condition.recorded_date and categories and categories <= {"problem-list-item", "health-concern"}
    )
    time = condition.onset_date_time or _get_start(condition.onset_period) or condition.recorded_date
    status = get_status(next(iter(list_plain_codes(condition.verification_status)), ""))
    for code in list_codes(condition.code):
        yield Event(code, time, condition.recorded_date, status, None if is_charted else AT_END)


def iterate_procedure_events(procedure: resources.Procedure) -> Iterator[Event]:
    time = procedure.performed_date_time or _get_start(procedure.performed_period)
    event_codes = list_codes(procedure.code)
    is_billed = not time or any("icd" in code.partition("//")[0].lower() for code in event_codes)
    for code in event_codes:
        yield Event(code, time, "", get_status(procedure.status), AT_END if is_billed else None)


def iterate_immunization_events(immunization: resources.Immunization) -> Iterator[Event]:
    time = immunization.occurrence_date_time or immunization.recorded
    for code in list_codes(immunization.vaccine_code):
        yield Event(code, time, immunization.recorded, immunization.status)


def iterate_medication_events(
    use: resources.MedicationUse, find_codes: Callable[[resources.MedicationUse], Sequence[str]]
) -> Iterator[Event]:
    """Some systems state that a dose was not given only as its method."""
    known_time = use.authored_on or use.when_handed_over or use.date_asserted
    time = use.effective_date_time or _get_start(use.effective_period) or known_time
    status = (
        "not done"
        if use.do_not_perform
        else get_status(use.intent if use.intent in _UNDONE_STATUSES else use.status)
    )
    if isinstance(use, resources.MedicationAdministration):
        method = get_text(use.dosage.method if use.dosage else None)
        status = method if method.lower().startswith("not ") else status
    elif status == "on-hold":  # The order was placed.
        status = "active"
    for code in find_codes(use):
        yield Event(code, time, known_time if known_time != time else "", status)
