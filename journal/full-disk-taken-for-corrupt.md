# A nearly full disk was taken for a corrupt one

**Found by** an independent test of the storage layer, with replicas on small tmpfs volumes.

**How it showed.** After a power loss with 20 MB free, the only disk with versions 6 to 9 reported no log. The two others, one of them rolled back, started at
version 5, and the first replica then deleted the last copy. With three such disks the cluster advised `recover`, and stayed halted after space was freed.

**Cause.** etcd copies the 64 MB segment before it repairs a torn last record. It logs the failed copy as a warning, and exits with `failed to repair WAL: unexpected EOF`.
The supervisor read only the fatal line, took "unexpected EOF" for corruption, and never examined the disk again during a halt.

**Fix.** A lack of space, memory or descriptors in any line of the output rules out corruption, and so does a failed repair: etcd attempts one only for a torn tail.
A halted replica that has reported no log examines its disk again every 10 s, so a halt also ends when a volume is mounted late.

Keeping every log that is ahead of the others was rejected. A corrupt disk often has the newest, uncommitted entries, and would then halt the cluster for good.

**Cost.** A disk that is both full and corrupt in a way that only etcd notices is recognized only once it has space.

**Tests.** `tests/storage/test_full_disk.py`, whose three cases fail on 0.3.1.
