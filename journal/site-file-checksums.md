# One flipped bit in a site's file stopped it for good

**Found by** an independent test of the site client. A bit of the manifest hash in `version.msgpack` made the site blame
the coordinator and advise a restore. A review of the documents found that a lost `version.msgpack` hid a rollback.

**Cause.** A file counted as corrupt only if it did not decode. That was so for the identity, the epoch, the trust
record, the ledger and the baselines too.

**Fix.** Format version 2 of these files has a checksum. It is a key of the map, so that any MessagePack tool still
reads them. A corrupt file counts as lost, and `enroll` replaces a corrupt identity. The installed version's signature
is verified as well, which covers files of version 1, and the record in `retained/installed` stands in for a lost or
outdated one.

An independent test found that the identity, the epoch and the seed of an earlier release never got a checksum, since
nothing rewrites them. A running site now does (`test_the_files_of_an_earlier_release_get_a_checksum`).

**Cost.** Earlier releases cannot read a state directory that this one has written.

**Test.** `test_no_flipped_bit_of_a_state_file_is_trusted` flips every bit of four files.
`test_a_faulty_version_file_neither_stops_a_site_nor_lowers_its_version` and
`test_a_new_enrollment_repairs_a_corrupt_identity` run a site.
