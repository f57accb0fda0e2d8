"""The elements of FHIR R4 resources that give events. Decoding skips all others."""

import msgspec


class Element(msgspec.Struct, rename="camel", gc=False):
    pass


class Coding(Element):
    system: str = ""
    code: str = ""
    display: str = ""


class Concept(Element):
    coding: list[Coding] = []
    text: str = ""


class Reference(Element):
    reference: str = ""
    type: str = ""
    display: str = ""


class Period(Element):
    start: str = ""
    end: str = ""


class Quantity(Element):
    value: float | None = None
    comparator: str = ""
    unit: str = ""
    system: str = ""
    code: str = ""


class Range(Element):
    low: Quantity | None = None
    high: Quantity | None = None


class Ratio(Element):
    numerator: Quantity | None = None
    denominator: Quantity | None = None


class Extension(Element):
    url: str = ""
    value_boolean: bool | None = None


class Meta(Element):
    last_updated: str = ""
    version_id: str | int = ""


class Header(Element):
    resource_type: str = ""
    id: str = ""
    meta: Meta | None = None
    contained: list[msgspec.Raw] = []


class Resource(Header):
    status: str = ""
    subject: Reference | None = None
    patient: Reference | None = None
    encounter: Reference | None = None


class Link(Element):
    type: str = ""


class Patient(Resource):
    link: list[Link] = []
    gender: str = ""
    birth_date: str = ""
    deceased_date_time: str = ""
    deceased_boolean: bool | None = None


class Hospitalization(Element):
    admit_source: Concept | None = None
    discharge_disposition: Concept | None = None


class Diagnosis(Element):
    condition: Reference | None = None


class Encounter(Resource):
    encounter_class: Coding = msgspec.field(name="class", default_factory=Coding)
    type: list[Concept] = []
    service_type: Concept | None = None
    period: Period | None = None
    part_of: Reference | None = None
    diagnosis: list[Diagnosis] = []
    hospitalization: Hospitalization | None = None


class Result(Element):
    """An observation's component."""

    code: Concept | None = None
    value_quantity: Quantity | None = None
    value_codeable_concept: Concept | None = None
    value_string: str = ""
    value_boolean: bool | None = None
    value_integer: int | None = None
    value_ratio: Ratio | None = None
    value_range: Range | None = None
    data_absent_reason: Concept | None = None
    interpretation: list[Concept] = []


class Observation(Result):
    resource_type: str = ""
    id: str = ""
    status: str = ""
    subject: Reference | None = None
    focus: list[Reference] = []
    contained: list[Header] = []
    effective_date_time: str = ""
    effective_instant: str = ""
    effective_period: Period | None = None
    issued: str = ""
    component: list[Result] = []
    has_member: list[Reference] = []


class DiagnosticReport(Resource):
    effective_date_time: str = ""
    effective_period: Period | None = None
    issued: str = ""
    result: list[Reference] = []


class Condition(Resource):
    code: Concept | None = None
    category: list[Concept] = []
    verification_status: Concept | None = None
    onset_date_time: str = ""
    onset_period: Period | None = None
    recorded_date: str = ""


class Procedure(Resource):
    code: Concept | None = None
    performed_date_time: str = ""
    performed_period: Period | None = None


class Immunization(Resource):
    vaccine_code: Concept | None = None
    occurrence_date_time: str = ""
    recorded: str = ""


class Ingredient(Element):
    item_codeable_concept: Concept | None = None
    item_reference: Reference | None = None
    is_active: bool = True


class Medication(Header):
    code: Concept | None = None
    ingredient: list[Ingredient] = []


class Dosage(Element):
    method: Concept | None = None


class MedicationUse(Resource):
    """A MedicationRequest, MedicationDispense or MedicationStatement."""

    medication_codeable_concept: Concept | None = None
    medication_reference: Reference | None = None
    intent: str = ""
    do_not_perform: bool = False
    authored_on: str = ""
    when_handed_over: str = ""
    date_asserted: str = ""
    effective_date_time: str = ""
    effective_period: Period | None = None


class MedicationAdministration(MedicationUse):
    dosage: Dosage | None = None


class Request(Element):
    method: str = ""
    url: str = ""


class Entry(Element):
    full_url: str = ""
    resource: msgspec.Raw = msgspec.Raw()
    request: Request | None = None


class Bundle(Header):
    entry: list[Entry] = []
