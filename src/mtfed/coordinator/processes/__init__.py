"""The child processes of a replica, and the sockets to them. No byte of these sockets leaves the host."""
