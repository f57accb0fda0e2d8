"""A site's own model, and its comparison with the federation's."""
