"""The events of each type of FHIR resource."""

import re
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

from mtfed.data.features import BIRTH_CODE
from mtfed.data.sources.fhir import resources
from mtfed.data.sources.fhir.codings import (
    find_linked_id,
    format_answer,
    get_target_id,
    get_text,
    list_codes,
    list_plain_codes,
)
from mtfed.data.sources.standard import codes
from mtfed.data.sources.standard.table import AT_END, REPORT_CODE

ERROR_STATUS = "entered-in-error"

_UNDONE_STATUSES = (
    "planned",
    "draft",
    "preparation",
    "intended",
    "proposal",
    "plan",
    "option",
    "differential",
)
_GENDERS = {"female": codes.FEMALE, "male": codes.MALE}
_PERSON_TYPE = re.compile(r"(?:^|/)(?:Patient|RelatedPerson)(?:$|[/?])")
_OTHER_PERSON = re.compile(r"(?i)\b(?:fo?etus|baby|twin|donor|mother|father|spouse)\b")
_INTERPRETATIONS = {
    "POS": "Positive",
    "NEG": "Negative",
    "DET": "Detected",
    "ND": "Not detected",
    "RR": "Reactive",
    "NR": "Non-reactive",
    "S": "Susceptible",
    "R": "Resistant",
}
_VERIFICATION_STATUSES = {
    **{name: name for name in (ERROR_STATUS, "refuted", "differential")},
    "723510000": ERROR_STATUS,
    "410516002": "refuted",
    "410594000": "refuted",
    **{name: name for name in ("unconfirmed", "provisional", "confirmed")},
    "410605003": "confirmed",
    "410515003": "confirmed",
    "415684004": "provisional",
}
"""By priority. The numbers are SNOMED's."""
STANDARD_STATUSES = ["", "unknown", "unconfirmed", "triaged", "onleave"]
"""Those of FHIR R4 that are unknown in a table."""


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
    elif patient.deceased_boolean:
        yield Event(codes.UNDATED_DEATH, codes.UNDATED_DEATH_TIME)


def iterate_observation_events(observation: resources.Observation) -> Iterator[Event]:
    """A panel's own code is no event, nor is a result that is absent or only ordered."""
    period = observation.effective_period
    time = observation.effective_date_time or observation.effective_instant or _get_start(period)
    if _has_other_focus(observation):
        return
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
        return f"{quantity.value:.9g}", quantity.comparator, "", _get_unit(quantity)
    if result.value_integer is not None:
        return str(result.value_integer), "", "", ""
    if result.value_boolean is not None:
        return "", "", "yes" if result.value_boolean else "no", ""
    if (ratio := result.value_ratio) and (text := _join_quantities(":", ratio.numerator, ratio.denominator)):
        return "", "", text, ""
    if limits := result.value_range:
        if text := _join_quantities(" to ", limits.low, limits.high):
            return "", "", text, ""
        for comparator, limit in ((">=", limits.low), ("<=", limits.high)):
            if limit and limit.value is not None:
                return f"{limit.value:.9g}", comparator, "", _get_unit(limit)
    text = result.value_string.strip() or format_answer(result.value_codeable_concept)
    findings = (_INTERPRETATIONS.get(code, "") for code in list_plain_codes(*result.interpretation))
    return "", "", text or next(filter(None, findings), ""), ""


def _join_quantities(separator: str, *parts: resources.Quantity | None) -> str:
    """One number of two is no result."""
    texts = [f"{part.comparator}{part.value:g}" for part in parts if part and part.value is not None]
    return separator.join(texts) if len(texts) == len(parts) else ""


def _get_unit(quantity: resources.Quantity) -> str:
    """A numeric `code` is an identifier of another system than UCUM, such as SNOMED CT."""
    is_identifier = quantity.code.isdigit() and "unitsofmeasure" not in quantity.system
    return (quantity.unit if is_identifier else "") or quantity.code or quantity.unit


def _has_other_focus(observation: resources.Observation) -> bool:
    """Decide whether the result is that of another person, such as a fetus, and not of a device or a site."""
    if not observation.focus:
        return False
    subject = get_target_id(observation.subject, "Patient")
    contained_types = {f"#{item.id}": item.resource_type for item in observation.contained}
    for focus in (item for item in observation.focus if find_linked_id(item, "Patient") != subject):
        name = contained_types.get(focus.reference) or focus.type
        if _PERSON_TYPE.search(name or focus.reference) or (not name and _OTHER_PERSON.search(focus.display)):
            return True
    return False


def iterate_contained_events(
    container: resources.DiagnosticReport, observation: resources.Observation
) -> Iterator[Event]:
    """A contained result has the times of its report, unless it has its own."""
    if not (observation.effective_date_time or observation.effective_instant or observation.effective_period):
        observation.effective_date_time = container.effective_date_time
        observation.effective_period = container.effective_period
    observation.issued = observation.issued or container.issued
    if container.status in (ERROR_STATUS, "cancelled"):
        observation.status = container.status
    return iterate_observation_events(observation)


def format_linked_ids(resource: object) -> str | None:
    """Return the `LINKED_IDS` of a panel's members or an encounter's diagnoses. A search links nothing."""
    if isinstance(resource, resources.Observation):
        name, references = "Observation", resource.has_member
    elif isinstance(resource, resources.Encounter):
        name, references = "Condition", [item.condition for item in resource.diagnosis if item.condition]
    else:
        return None
    targets = (find_linked_id(item, name) for item in references)
    return " ".join(sorted({f"{name}/{target}" for target in targets if target})) or None


def iterate_report_events(report: resources.DiagnosticReport) -> Iterator[Event]:
    """Any report but a final one may be followed by another version of its results, or bring one."""
    status = "" if report.status == "final" else "preliminary"
    for reference in report.result if report.issued else ():
        if result_id := get_target_id(reference, "Observation"):
            yield Event(
                REPORT_CODE, report.issued, report.issued, status, result_id=f"Observation/{result_id}"
            )


def iterate_condition_events(condition: resources.Condition) -> Iterator[Event]:
    """Only an entry of the problem list is known when it is recorded."""
    categories = set(list_plain_codes(*condition.category))
    is_charted = (
        condition.recorded_date and categories and categories <= {"problem-list-item", "health-concern"}
    )
    time = condition.onset_date_time or _get_start(condition.onset_period) or condition.recorded_date
    stated = [code.lower() for code in list_plain_codes(condition.verification_status)]
    known = (status for code, status in _VERIFICATION_STATUSES.items() if code in stated)
    status = get_status(next(known, "") or get_text(condition.verification_status))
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
