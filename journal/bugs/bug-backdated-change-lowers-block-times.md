# A backdated block that ended an epoch could lower block times

**Found by** the developers, from reading. It was shown for the rule alone, and not with faulty processes.

**Cause.** C8 assumed that a block without votes does not commit, and that the last header of an ended epoch binds the next block. But `k` faulty reports [make a backdated block a base](bug-leader-backdates-block.md),
and an epoch's first block may precede the previous epoch. If such a block ended its epoch, the next one started at its time.

**Fix (C8).** A voter rules a decrease out only once a committed header of the current epoch has reached the block time. The nodes get the record after that, so its block descends from that header, and no honest node logs it with an earlier time (B3).
On an idle ledger, an operator's request for the status makes the node request that block (B7), if its time has reached the block time.

**Rejected.** A logging rule against an early last block needs the same bound on all nodes, and they end an epoch with different certificates.

**Cost.** A change can wait for one empty block, and an operator's `status` can cause it. A change with `--lower-block-times` has no such protection.

**Tests.** `no_logged_header_precedes_the_block_time_once_c8_allows_a_change` replaces a test that exempted headers without votes. `no_header_of_an_ended_epoch_bounds_the_time_of_the_next_block` covers the first block.
