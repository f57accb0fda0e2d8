"""Checking a dataset against the schema. The findings stay at the site."""
