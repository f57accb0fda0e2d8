"""The seeded synthetic cohort, written as MEDS."""

from mtfed.simulation.synthetic.synthesis import synthesize_cohort

__all__ = ["synthesize_cohort"]
