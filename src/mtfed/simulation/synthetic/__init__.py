"""The seeded synthetic cohort, written as MEDS."""

from mtfed.simulation.synthetic.cohort import synthesize_cohort

__all__ = ["synthesize_cohort"]
