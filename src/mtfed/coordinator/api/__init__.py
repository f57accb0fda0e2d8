"""The HTTP handlers that sites, administrators, peers and monitoring systems call."""
