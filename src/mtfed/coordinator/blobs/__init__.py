"""Replicating, reading, repairing and deleting the immutable blobs."""
