"""Deriving labels from a task definition, and keeping them current in a MEDS directory."""
