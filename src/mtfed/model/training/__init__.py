"""One site's training and validation in a round. `trainer` is the entry point."""
