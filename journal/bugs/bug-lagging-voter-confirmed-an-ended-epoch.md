# A lagging voter helped two faulty ones confirm an ended epoch

**Found by:** an independent review of the lease on an epoch, on real processes.

**How it showed:** Four voters grew to seven while one was cut off. After `submit` had returned, two others turned faulty. With the cut-off node they were a quorum of the ended epoch, and followers on their side skipped a payment.

**Cause:** The argument assumed that an honest voter knows of its epoch's end, and `submit` waited only for the new voters.

**Fix:** `submit` waits until every quorum of the ended epoch has an honest voter that knows, and otherwise exits 3. No client can detect the case, because such a quorum can also sign certificates.
A second review found that this covered only the previous epoch, so two replacements in turn passed where one change with both would have waited. The count now applies to every earlier epoch.
The first review also found that a committed nonce counted in any known epoch. It now needs the newest, which has no test.

**Cost:** A committed change can exit 3 while nodes are down. It takes all four voters to grow from 4 to 7, all three others to replace one of 4, and all but one of the others to replace one of 7, or all of them after an earlier replacement.
So while one of 7 nodes is down, each rotation of a host key after the first exits 3, which `a_node_that_has_missed_the_rotation_of_all_its_peers_reconnects` now expects. With four voters, a faulty one that withholds its report makes each replacement exit 3.

**Tests:** `a_second_replacement_needs_every_retained_voter_of_the_epoch_before_the_first`, `submit_confirms_no_change_while_lagging_voters_could_confirm_the_previous_epoch`, and [a model](../../crates/model/src/epoch_leases.rs) with six mutations.
