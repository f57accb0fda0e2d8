"""Process utilities that all packages share: logging, concurrency, allocation and failpoints."""
