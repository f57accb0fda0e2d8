"""Whether the default settings give sound heads on data that they were not tuned to. See docs/quality.md."""
