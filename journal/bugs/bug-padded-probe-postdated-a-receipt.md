# Two faulty nodes postdated a fetched receipt beside five honest ones

**Found by:** an independent test of the clients.

**How it showed:** A gateway returned a receipt that was 17 s late. One node padded a page for 5 s, which made the client probe whether other nodes were reachable. The second padded its answer to that probe. After 1 s the client
took the others for silent, and accepted that node's newest certificate.

**Cause:** The probe asked only `max_faulty` nodes, and did not replace one that was sending.

**Fix:** It asks all voters at once, so it ends in one round trip whenever `max_faulty + 1` nodes are reachable.

**Test:** `no_silent_nodes_delay_a_probe_that_two_others_answer`.
