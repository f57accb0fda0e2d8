"""The codes of FHIR concepts, named as in the OHDSI vocabularies, and the targets of references."""

import functools
import re

from mtfed.data.sources.fhir.resources import Coding, Concept, Reference

_VOCABULARIES = {
    "LOINC": ("loinc.org", "2.16.840.1.113883.6.1"),
    "SNOMED": ("snomed.info/sct", "2.16.840.1.113883.6.96"),
    "RxNorm": ("nlm.nih.gov/research/umls/rxnorm", "2.16.840.1.113883.6.88"),
    "NDC": ("hl7.org/fhir/sid/ndc", "2.16.840.1.113883.6.69"),
    "CVX": ("hl7.org/fhir/sid/cvx", "2.16.840.1.113883.12.292"),
    "ATC": ("whocc.no/atc", "2.16.840.1.113883.6.73"),
    "CPT4": ("ama-assn.org/go/cpt", "2.16.840.1.113883.6.12"),
    "HCPCS": ("cms.gov/medicare/coding/hcpcsreleasecodesets", "2.16.840.1.113883.6.285"),
    "ICD9CM": ("hl7.org/fhir/sid/icd-9-cm", "2.16.840.1.113883.6.103"),
    "ICD10": ("hl7.org/fhir/sid/icd-10", "2.16.840.1.113883.6.3"),
    "ICD10CM": ("hl7.org/fhir/sid/icd-10-cm", "2.16.840.1.113883.6.90"),
    "ICD10GM": ("fhir.de/codesystem/bfarm/icd-10-gm", "fhir.de/codesystem/dimdi/icd-10-gm"),
    "ICD10PCS": ("cms.gov/medicare/coding/icd10", "2.16.840.1.113883.6.4"),
}
_NAMES = {system: name for name, systems in _VOCABULARIES.items() for system in systems}
_NULL_SYSTEM = re.compile(r"(?i)(?:nullflavor|data-absent-reason|2\.16\.840\.1\.113883\.5\.1008)/?$")
"""Such a coding states that there is no code."""
_SYSTEM_VERSION = re.compile(r"\|.*|(?<=snomed\.info/sct)/\d.*")
_ANSWERS = {
    "SNOMED//10828004": "Positive",
    "SNOMED//260385009": "Negative",
    "SNOMED//260373001": "Detected",
    "SNOMED//260415000": "Not detected",
    "SNOMED//373066001": "Yes",
    "SNOMED//373067005": "No",
}
_IDENTIFIER = re.compile(r"^\d{6,}$|^LA\d+-\d$")
"""Of SNOMED CT, or of LOINC's answers."""
_SYSTEM_PREFIX = re.compile(r"^(?:https?://(?:www\.)?|urn:oid:)")
_REFERENCE = re.compile(r"(?:urn:(?:uuid|oid):|(?:.*/)?(?P<type>[A-Z][A-Za-z]+)/)?(?P<id>[^/?]+)")
_VERSION_SUFFIX = re.compile(r"/_history/[^/]*$")


@functools.cache
def _name_system(system: str) -> str:
    """A local system is named by the last part of its URL."""
    key = _SYSTEM_PREFIX.sub("", system.strip().rstrip("/"))
    return _NAMES.get(_SYSTEM_VERSION.sub("", key.lower()), key.rpartition("/")[2] or "LOCAL")


@functools.cache
def _is_null_system(system: str) -> bool:
    return bool(_NULL_SYSTEM.search(system))


def list_codings(concept: Concept | None) -> list[Coding]:
    return [item for item in concept.coding if not _is_null_system(item.system)] if concept else []


def list_codes(concept: Concept | None) -> list[str]:
    """List each standard code of `concept`, or else its first local one, or else its text."""
    if concept is None:
        return []
    codings = list_codings(concept)
    pairs = [(_name_system(item.system), item.code.strip()) for item in codings if item.code]
    pairs = [pair for pair in pairs if pair[0] in _VOCABULARIES] or pairs[:1]
    if not pairs and (text := get_text(Concept(codings, concept.text))):
        return [f"TEXT//{text}"]
    return list(dict.fromkeys(f"{name}//{code}" for name, code in pairs))


def list_plain_codes(*concepts: Concept | None) -> list[str]:
    return [item.code for concept in concepts if concept for item in concept.coding]


def get_text(concept: Concept | None) -> str:
    """Return the words of a concept that is a result, without SNOMED's tag such as `(qualifier value)`."""
    if concept is None:
        return ""
    texts = [*(item.display for item in list_codings(concept)), concept.text]
    texts += [*(item.display for item in concept.coding), *list_plain_codes(concept)]
    return re.sub(r" \((?:qualifier value|finding)\)$", "", next(filter(None, texts), "").strip())


def format_answer(concept: Concept | None) -> str:
    """Return the text of a coded result. An identifier without words has its system, so it is no number."""
    codings, text = list_codings(concept), get_text(concept)
    if not (codings and text == codings[0].code and _IDENTIFIER.search(text)):
        return text
    names = list_codes(concept)
    return next((_ANSWERS[name] for name in names if name in _ANSWERS), names[0])


@functools.lru_cache(maxsize=1 << 16)
def _parse_reference(text: str, resource_type: str) -> str:
    if text.startswith("#"):  # The `id` of a contained resource is unique only within its container.
        return ""
    if not (match := _REFERENCE.fullmatch(_VERSION_SUFFIX.sub("", text))):
        raise ValueError(f"the reference {text[:100]!r} names no resource by its id")
    return match["id"] if match["type"] in (None, resource_type) else ""


def get_target_id(reference: Reference | None, resource_type: str) -> str:
    """Return the `id` in a relative or absolute URL or a UUID. It is empty for another type of resource."""
    return _parse_reference(reference.reference, resource_type) if reference and reference.reference else ""


def find_linked_id(reference: Reference | None, resource_type: str) -> str:
    """Like `get_target_id`, for a link that the events do not need. It is empty for a search."""
    return "" if reference and "?" in reference.reference else get_target_id(reference, resource_type)
