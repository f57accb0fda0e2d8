"""Fetching, installing and retaining the federation's versions."""
