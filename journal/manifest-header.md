# A manifest's header, and proofs

Every site downloaded every manifest, which grows by 0.45 kB for each site: 2.2 MB with 5,000 sites, against a step of
0.08 MB. A version now also signs a **header**, in which the root of a Merkle tree replaces the per-site lists.

- The manifest and its hash are unchanged, so old versions stay valid, and the audit still reads each task's updates.
- The hash of a site's ID selects its leaf. One path therefore proves inclusion or absence, and a root cannot prove both.
  A sorted list would need two paths for an absence, and a site could not check that it is sorted.
- The header is derived from the manifest's stored bytes, so a later release with further fields derives the same one.

A proof has under 4 kB with 5,000 sites. An export's `manifest.json` is now the header, so it no longer names the sites.
