# A replica trusted its seed and its address file

**Found by** the project's conformance check (the seed), and an independent test of the storage layer (the addresses).

**How it showed.** A flipped bit in `seed.msgpack` started a cluster with a momentum of 0.65 instead of 0.9. A flipped generation in one replica's `addresses.v1.msgpack`
made another, healthy replica exit as replaced, at every start.

**Cause.** Neither file had a checksum, and both still decoded.

**Fix.** Both start with their hash, as a backup's metadata does. A replica with a corrupt seed waits for a peer to seed the store, and a single replica stops and names the file.
A seed of 0.3.1 is still read. The former address file is not: the metadata and the peers have the same addresses.

**Cost.** Two new format versions.

**Tests.** `tests/coordinator/test_corrupt_files.py`, whose three cases fail on 0.3.1.
