"""Exports, predictions, and fitting a finished version to one site."""
