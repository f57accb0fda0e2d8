"""Screening features and encoders on pooled real data, against LightGBM. See journal/encoder-search.md."""
