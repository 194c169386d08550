# A crash or a clean stop lost conflicting votes

**Found by** the developers, who recorded it as a limit. An independent model tester of consensus reproduced it.

**Symptom.** With 13 nodes, votes go only to the leader. A follower voted twice, the leader was killed right after the receipt, and
no evidence formed. From the code, a clean stop could do the same.

**Cause.** Only the statement store compared votes, up to 1.5 s after their arrival. A stopping node hurried them to the store, but
exited after 200 ms whether or not the write had finished. The argument that some time always passes before a write covers neither.

**Fix.** The witness already keeps each signer's highest vote. A different one in that slot is now verified and made durable as
evidence before its message has any other effect. A peer gets one such verification per store request. A stopping node waits, for at
most 5 s, until the statements that arrived during its handover are stored.

**What remains.** A crash still loses votes of the last 1.5 s whose conflict only the store would find. No design removes that
window, and these would shorten it. Neither was built:

| Option | Why not |
|---|---|
| Store committed votes every 200 ms | Five times the syncs and journal bytes, on the log's disk |
| Do not wait 1 s for a vote's block to commit | Whenever commits are slow, all nodes would store and share every vote, against honest signers' quotas |

**Cost.** A stop takes up to 5 s longer while the disk is full or hung.

**Failed attempt.** Doing the same for proposals and view starts broke two tests that rely on the store's timing. P5 concerns votes, so the
other kinds are left to the store.

**Tests.** `a_second_vote_in_the_newest_slot_is_evidence_without_the_store`, `a_clean_stop_waits_until_the_received_statements_are_stored`.
