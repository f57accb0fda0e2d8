"""Reading an export of the OMOP Common Data Model, version 5.3 or 5.4."""
