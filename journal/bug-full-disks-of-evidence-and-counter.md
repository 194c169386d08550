# Evidence on a full disk stalls a node, and `status` does not name a full counter disk

**Found by** reading, and by a review of the tests. Both are open, and no fix was attempted.

**Evidence.** `Output::StoreEvidence` retries its write on the consensus thread until the disk has space, so the node follows no commit meanwhile.
The write would have to move to another thread.

**Counter.** A node without a counter file starts on a full counter disk, and cannot vote. `status` says only that it has not voted since it started.

**Tests.** Both tests of `python/tests/known_issues/test_full_disks.py` are expected to fail.
