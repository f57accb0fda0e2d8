"""The batches of a MEDS directory, and the MEDS files that are derived from them."""
