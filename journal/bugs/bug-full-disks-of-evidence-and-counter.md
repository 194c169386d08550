# Evidence on a full disk stalled a node

**Found by** the developers, from reading and from a review of the tests.

**Cause.** `Output::StoreEvidence` retried its write on the consensus thread until the disk had space, so the node followed no commit meanwhile.

**Fix.** That thread makes one attempt. After a lack of space the evidence is served from memory, and the `repair-files` thread repeats the write.

**Cost.** A node that restarts before its disk has space forgets that evidence. It has sent it to its peers, which a stalled node did not.

**See also:** [`status` did not name a full counter disk](bug-status-did-not-name-a-full-counter-disk.md).

**Test.** `python/tests/operations/test_full_disks.py`.
