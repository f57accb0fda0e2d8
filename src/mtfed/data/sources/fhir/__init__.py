"""Reading a FHIR R4 bulk export."""
