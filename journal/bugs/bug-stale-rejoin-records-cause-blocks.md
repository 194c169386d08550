# Rejoin records from an outage caused empty blocks long after it

**Found by** the simulator, in seed 24 with long faults and 7 nodes, once other changes had altered its schedule.

**Symptom.** The ledger still committed empty blocks 15 s after the faulty nodes had stopped. No append was delayed.

**Cause.** One node kept hundreds of its peers' batches without entries through an outage of 70 s, after which the others restarted. It offered them one at a time, and the leader committed each.

**Fix.** Of a peer's batches of rejoin records that have waited for the maximum view timeout, a node retires all but the newest 16. A retired batch still serves a block that names it,
and its origin keeps offering it.

**Cost.** None measured.

**Test.** `only_the_newest_stale_rejoin_records_of_a_peer_stay_uncommitted`.

**Second cause.** The search ended at the peer's first batch with entries. A peer that had such a batch after every ten records kept all of them, and one node offered about 20 a second
for over 15 s after the outage (seed 394 of the long faults). The search now passes those batches, up to 1,024 per scan. The test is `batches_with_entries_keep_no_stale_rejoin_record_uncommitted`.
