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

## Votes below the highest, and at different heights

A pair below the signer's highest vote still waited 1.5 s for the store, and so did a pair at different heights. The witness now keeps each signer's
1,536 highest votes, so any pair in one slot is evidence before its message has another effect. Votes of different heights need headers, and so the store.
One of them usually contradicts a block in the log. Such a vote sends its sender's queue to the store at once, which leaves the time of one write.
A peer gets that once a second, because its signature is not verified yet.

**What remains.** A vote for the logged chain waits 1.5 s, and its only recipient can crash before the conflicting vote exists. Only a write per vote would
shorten that for all votes. Such a vote is in no certificate and has changed no output, so the run equals one in which the network dropped it.

**Cost.** About 0.3 MB per voter on a node that receives votes.

**Tests.** `conflicting_votes_survive_an_immediate_crash_of_their_only_recipient`, `a_second_vote_in_a_lower_slot_is_evidence_without_the_store` and
`a_vote_against_a_logged_block_is_stored_at_once_with_the_signers_other_votes`. `known_issue_a_first_vote_survives_a_crash_of_its_only_recipient` is expected to fail.

**The simulator's checker** counted time with a full disk toward the 2.5 s after which a statement must be stored. In seed 339 with long faults, the only recipient's disk filled
20 ms after a proposal arrived, and it lost power 0.6 s after the disk had space again. That time no longer counts.

## Padding evicted the recent votes

**Found by** an independent model reviewer of the manual's arguments, from reading. The 1,536 highest votes are unverified, so votes for distant views or heights evicted every real one.

**Fix.** Votes in reached slots are kept per view, for two views, and all others apart from them. Dropping the others would have lost the check on a node that is behind.
It costs up to 0.3 MB more per honest voter. **Test:** `padding_with_higher_slots_evicts_no_recent_vote`.

**What remains.** An invalid vote in the same slot replaces the real one, and uses up the peer's one check. Verifying each would put a flood's signatures on the consensus thread.
The store still finds the pair, unless the node crashes first. That test is expected to fail, as is the one for a recipient that is gone for good.

## Failed attempt: sharing committed votes

A node put each new sample of a committed vote into its shared list. `known_issue_a_first_vote_outlives_the_store_of_its_only_recipient` then passed.
But that list is kept forever, and a store takes up to two samples per signer and second, so it grew with time instead of with every 1,024 heights.
`committed_votes_take_constant_space_per_window_and_are_not_shared` and two other tests failed, and the change was dropped.

Sharing only a window's first vote would miss a fork above it, so a fix needs a second, replaceable list. No design covers a store that is lost before its node has sent anything.

The list has since got [replaceable entries](../evidence.md#one-vote-per-view-replaces-the-samples), and that test passes. The two tests of a recipient's crash now start with `assumption_`.

[An invalid vote](bug-invalid-vote-displaces-a-valid-one.md) and [a full disk](bug-full-disk-loses-received-votes.md) were fixed later.

## The spool

The 1.5 s are now 20 ms and one write: see [the spool](../vote-spool.md). `a_first_vote_survives_a_crash_of_its_only_recipient` passes, and `assumption_a_first_vote_survives_a_crash_that_precedes_its_write` shows the rest.
`a_spooled_vote_survives_two_crashes_that_precede_the_store` and `received_votes_reach_the_statement_store_after_a_crash` test the witness and the real node.
