"""Metrics and model cards from the counts that a version records. It needs neither PyTorch nor Polars."""
