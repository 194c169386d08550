# A leader without its enclave kept its view on an idle ledger

**Found by** an independent model tester of the core.

**Symptom.** The leader's enclave died just after an append, and the ledger stayed idle for 15 s. A node that caught up later served a receipt for that entry whose time was 15 s late.

**Cause.** The leader could not sign the empty block that carries the entry's certificate (B5). It could not time out either, because the enclave records timeouts.
Its heartbeats continued, and no follower had a batch waiting, so nobody ended the view.

**Fix.** A leader sends no heartbeat while a proposal has waited `min_view_timeout` for its signature. The followers time out, and the next leader carries the certificate.

**Cost.** An enclave that stalls for two view timeouts costs its leader the view on an idle ledger too.

**Test.** `block_times::the_blocks_certify_an_entry_within_a_second_although_the_leaders_enclave_stops` in the simulator.
