"""What the readers of OMOP and FHIR exports share, so that both give the same events."""
