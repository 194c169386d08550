# A node that lacked one committed batch stood still

**Found by:** [the same run of 100 nodes](../returning-nodes.md).

**How it showed:** A node stayed at one height for 5 s, while 196 MB of later batches filled its pool. It then needed another long transfer, and never became current.

**Cause:** Peers keep 24 MiB of committed batches, so after a third of a second at the peak only a transfer can bring one. That started at a lag of 64 blocks, which can be 512 MiB, or after a stall of two commit latencies. The live traffic counted as a saturated link, which restarted that timer.

**Fix:** Once more than 24 MiB of batches wait, a stall of `retry_interval` starts the transfer, whatever the link does.

**Cost:** A node whose missing batch was only late fetches a few blocks twice.

**Test:** `a_saturated_link_defers_a_transfer_only_while_peers_still_keep_the_missing_batch`. A scripted simulation with one lost batch on a busy link did not reproduce the stall.
