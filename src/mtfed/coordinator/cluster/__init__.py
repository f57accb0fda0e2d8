"""A replica's part in the cluster: the live metadata, its peers, the election and its credentials."""
