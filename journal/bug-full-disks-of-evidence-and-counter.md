# Evidence on a full disk stalled a node, and `status` did not name a full counter disk

**Found by** the developers, from reading and from a review of the tests.

## Evidence

**Cause.** `Output::StoreEvidence` retried its write on the consensus thread until the disk had space, so the node followed no commit meanwhile.

**Fix.** That thread makes one attempt. After a lack of space the evidence is served from memory, and the `repair-files` thread repeats the write.

**Cost.** A node that restarts before its disk has space forgets that evidence. It has sent it to its peers, which a stalled node did not.

## Counter

**Symptom.** A node without a counter started on a full counter disk, and `status` said only that it had not voted since its start.

**Cause.** The health probe only read the counter, which succeeds in that state so that the node can serve reads.

**Fix.** After a start with lost state, the probe sends `CheckWrite` until one succeeds. An enclave that has no counter and cannot reserve its space refuses that with `FullDisk`.

**Rejected.** A new request would change the enclave's protocol version.

**Tests.** Both of `python/tests/operations/test_full_disks.py`.
