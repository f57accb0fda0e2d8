"""The files of a MEDS directory."""
