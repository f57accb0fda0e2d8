"""The decoders of the binary formats that only earlier releases wrote. Their arithmetic must not change."""
