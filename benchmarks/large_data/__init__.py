"""Benchmarks on the large variant of the synthetic cohort."""
