"""The time to target of real sites and replicas on separate machines. See docs/benchmarks.md."""
