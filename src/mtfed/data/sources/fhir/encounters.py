"""What an Encounter resource states: its kind, its period and its outcome."""

import re
from typing import NamedTuple

from mtfed.data.sources.fhir import resources
from mtfed.data.sources.fhir.codings import list_codings, list_plain_codes
from mtfed.data.sources.fhir.events import get_status
from mtfed.data.sources.standard import codes
from mtfed.data.sources.standard.dispositions import CLAIM_CODES, is_ambiguous_disposition, parse_disposition

_CLASSES_ELSEWHERE = ("HH", "VR", "FLD", "HOME", "VIRTUAL")
"""Such care is no stay in hospital, at any length."""
_CLASS_KINDS = {
    **dict.fromkeys(("IMP", "ACUTE", "NONAC", "OBSENC", "SS", "INPATIENT"), codes.HOSPITAL),
    **dict.fromkeys(("EMER", "EMERGENCY"), codes.EMERGENCY),
    **dict.fromkeys(("AMB", "PRENC", "AMBULATORY", "OUTPATIENT", *_CLASSES_ELSEWHERE), codes.OUTPATIENT),
}
_PATIENT_CLASS_SYSTEM = re.compile(r"v2[-/]0004$|2\.16\.840\.1\.113883\.(?:12\.4|18\.5)$")
_PATIENT_CLASS_KINDS = {"I": codes.HOSPITAL, "E": codes.EMERGENCY, **dict.fromkeys("OPR", codes.OUTPATIENT)}
_CLAIM_SYSTEM = re.compile(r"(?i)nubc|v2[-/]0112$|2\.16\.840\.1\.113883\.(?:6\.301\.5|12\.112)$")
_SURVIVAL = re.compile(r"(?i)\b(?:home|discharged|transfer(?:red)?|alive|facility|snf|rehab)\b")
_INTENSIVE_CARE = {"305351004", "309904001", "ICU"}
"""SNOMED's admission to such a unit and the unit itself, and HL7's location."""


class Parent(NamedTuple):
    """The Encounter that another is `partOf`."""

    subject: str
    may_be_stay: bool


class EncounterFacts(NamedTuple):
    """The columns of `ENCOUNTER_SCHEMA` from `status` on."""

    status: str
    kind: str
    start: str
    end: str
    may_be_inpatient: bool
    is_part: bool
    disposition: str | None
    unknown_kind: str | None
    ambiguous_disposition: str | None


def describe_encounter(encounter: resources.Encounter, subject: str, parent: Parent | None) -> EncounterFacts:
    """An end is planned until the encounter is finished. A newborn's stay may be `partOf` its mother's."""
    coding, kind = encounter.encounter_class, _find_class_kind(encounter.encounter_class)
    is_part = bool(encounter.part_of) and (parent is None or parent.subject == subject)
    if is_part and kind == codes.HOSPITAL:
        if _INTENSIVE_CARE.intersection(list_plain_codes(*encounter.type, encounter.service_type)):
            kind = codes.INTENSIVE_CARE
        elif is_part := parent is None or parent.may_be_stay:
            kind = codes.WARD
    period = encounter.period or resources.Period()
    stay = encounter.hospitalization or resources.Hospitalization()
    lacks_class = not kind and (
        coding.code.upper() in ("", "UNK") or not list_codings(resources.Concept([coding]))
    )
    disposition, ambiguous_disposition = _read_disposition(stay.discharge_disposition or resources.Concept())
    return EncounterFacts(
        status=get_status(encounter.status),
        kind=kind or codes.OUTPATIENT,
        start=period.start,
        end="" if encounter.status in ("arrived", "triaged", "in-progress", "onleave") else period.end,
        may_be_inpatient=lacks_class
        or (bool(stay.admit_source) and coding.code.upper() not in _CLASSES_ELSEWHERE),
        is_part=is_part,
        disposition=disposition,
        unknown_kind=None if kind or lacks_class else f"class {coding.system}|{coding.code}",
        ambiguous_disposition=ambiguous_disposition,
    )


def describe_parent(encounter: resources.Encounter, subject: str) -> Parent:
    """A visit may become a stay until it has ended."""
    facts = describe_encounter(encounter, subject, None)
    is_visit = facts.kind in (codes.EMERGENCY, codes.OUTPATIENT) and not facts.unknown_kind
    has_ended = bool(facts.end) or facts.status == "finished"
    return Parent(subject, may_be_stay=facts.may_be_inpatient or not (is_visit and has_ended))


def _find_class_kind(coding: resources.Coding) -> str | None:
    if _PATIENT_CLASS_SYSTEM.search(coding.system) and coding.code in _PATIENT_CLASS_KINDS:
        return _PATIENT_CLASS_KINDS[coding.code]
    return _CLASS_KINDS.get(coding.code.upper()) or _CLASS_KINDS.get(coding.display.strip().upper())


def _read_disposition(concept: resources.Concept) -> tuple[str | None, str | None]:
    """Return `disposition` and `ambiguous_disposition`."""
    texts = [*(text for item in concept.coding for text in (item.code, item.display)), concept.text]
    numbered = [item for item in concept.coding if item.code in CLAIM_CODES]
    claims = (CLAIM_CODES[item.code] for item in numbered if _CLAIM_SYSTEM.search(item.system))
    if disposition := next(claims, None) or parse_disposition(texts):
        return disposition, None
    if any(_SURVIVAL.search(text) and not is_ambiguous_disposition(text) for text in texts):
        return None, None
    return None, next(filter(is_ambiguous_disposition, texts), None)
