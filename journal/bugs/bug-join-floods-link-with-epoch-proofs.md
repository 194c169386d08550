# A joining node flooded its own link with epoch proofs

**Found by** an independent model tester of operations.

**Symptom.** A wiped node that lacked 24 epoch proofs, 0.4 MB in all, received 60 MB over a link of 1 MB/s and did not join.

**Cause.** It polled every voter each 100 ms, answered or not, and every reply carried the next four proofs. The following four waited behind that growing queue.

**Fix.** The node paces each voter separately. Only a request that follows a reply asks for proofs, and for the same ones at most once a second. Repetitions
of an unanswered request ask for none, and back off to 1 s. The messages are unchanged.

**Cost.** The first proofs arrive one poll later. Each voter may still send one copy of each proof, which keeps a faulty voter from delaying the join.

**Test.** `a_joiner_that_lacks_many_epoch_proofs_does_not_flood_its_link`.
