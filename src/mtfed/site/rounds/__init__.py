"""A site's part in a round. `participation` is the entry point."""
