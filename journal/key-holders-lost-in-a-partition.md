# A partition of the peer ports was blamed on the key holders

**Found by** an independent reading of the core, and reproduced.

**How it showed.** The replicas' peer ports were cut for 45 s after a seal. When they returned, the round was refused with `key_holders_lost`, which counts against its three healthy key holders.

**Cause.** Every replica refused the answers meanwhile. Their timeout ran on, and the key holders' processes expired.

**Fix.** [Such a period counts as an outage](refused-sites-taken-for-absent.md). A first attempt only restarted the answers' timeout; the round was still refused, because the key holders seemed absent.

**Cost.** None.

**Test.** `test_a_partition_of_the_peer_ports_after_the_seal_blames_no_key_holder`.
