# One lagging node hid a new epoch

**Found by:** independent model testers of the clients and the connectors.

**How it showed:** With one node cut off during a configuration change, a gateway called a valid receipt invalid and a committed
entry absent. Commands denied the new member and applied the old stream limit.

**Cause:** `refresh_epochs` accepted the first node's empty list of proofs, and its callers turned that into a definite answer.

**Fix:** Those callers use `fetch_epochs_until`. It ends at a proof that settles the question, or when a quorum has no newer epoch
after the [read barrier](bug-stale-first-sequence.md), and otherwise times out. `refresh_epochs` asks every voter and needs only
one answer, because a disaster recovery fetches the epochs without a quorum.

**Cost:** An unknown member, a full set of streams, `GET /epochs` and a document of an unknown epoch get their answer only from a
quorum. With silent nodes and no quorum, `refresh_epochs` takes 1 s longer.

**Test:** `a_lagging_node_does_not_hide_an_epoch` and `a_member_is_unknown_only_according_to_a_quorum`.
