# Keyed rounds of 62 to 510 keys failed with nodes of 0.8.0

**Found by** independent tests of the clients and of an upgrade, before any release had the defect.

**Symptom.** A new client appended a file of 100 or 400 keyed records to nodes of 0.8.0. Every attempt exited 3, while 10 records committed.

**Cause.** The longest framed request had grown from 1 to 8 KiB under the same protocol name. Those nodes close the connection at a longer frame.
No test ran this build against 0.8.0: `.ci/upgrade` built only 0.7.0, which has no framed reads.

**Fix.** The limit is 1 KiB again, and the node's extra charge for longer requests is deleted. `.ci/upgrade` also builds 0.8.0.

**Cost.** A lookup of 62 to 510 keys uses gRPC, as in 0.8.0. That was not timed. A second protocol name would have kept the frames, but the lookup is due to be redesigned.

**Test.** `upgrade::format_2_release`, whose clients of both releases append and repeat 300 keys at each step of a rolling upgrade.
