# Health counted a node whose votes were invalid

**Found by** the developers, from reading.

**Cause.** Consensus verifies a vote only for a certificate, and health counted every vote that arrived. A node that signed with a wrong key
raised the number of tolerated failures.

**Fix.** The health thread verifies a peer's last vote of each sample, unless a certificate of that sample has the peer.

**Cost.** At most one verification per voter and 100 ms, outside the consensus thread.

**What remains.** Nothing distinguishes an honest node from one that will stop voting once it is needed. Above 12 nodes only the leader
receives the votes, so it can deny them.

**Test.** `a_vote_with_an_invalid_signature_does_not_count`.
