"""Carrying weights over to another feature schema or encoder. `planning` is the entry point."""
