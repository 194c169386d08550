# Concurrent pages, and receipts without their blocks

**Problem.** A reader had one page of 2 MiB in flight. The node's disk reads, its hashing, the transfer, the client's hashing and the printing
therefore ran one after another, at about 200,000 entries a second. A follower that had paused once never caught up with the peak of long entries. One old receipt
read 1.9 MB on three nodes, because each read the whole next block for the votes at its start.

**Roofline.** An entry of 500 B costs the node about 2.2 µs, and the client about 4 µs with its JSON line. Both spread over cores, so the serial
limits are one TLS connection and the write to the pipe, each above a million entries a second.

## Pages

A client does not know how many entries fill a page, so it does not know where the next one starts.

| Option | Result |
|---|---|
| Longer pages | Rejected without a run. The steps stay serial, and slow links time out |
| The node streams pages | Rejected without a run. It needs flow control and a failover of its own |
| Requests of a fixed count, with a further request for what a short page leaves | Chosen. The count is what filled three quarters of the last page |
| Discard the later pages after a short one | Rejected without a run. Uneven entries would be transferred several times |

The window grows by one per page that took under 125 ms, and halves otherwise, so a slow link keeps one page in flight. The gateway runs 64
readers, so all readers of a process share 32 pages beyond each one's next.

## Receipts

The record's checksum covers the batches, and the header does not cover the votes. The node now reads only the record's start, and verifies the
signatures in place of the checksum. If they fail, it reads the whole record, which reports the damage. Without that check, a damaged vote would make clients treat an honest node as faulty.

## Measurement

Seven nodes and the client on one 32-core machine, at a load average of 55 from compilers, with optimized builds without LTO. The ledger has 1,050,600
entries of the peak's traffic. One run each, just after the nodes' start. A second run of the new build gave the figures in parentheses.

| Read, to a pipe | Before | After |
|---|---|---|
| Auditor's `read` | 224,000/s | 545,000/s (668,000) |
| Auditor's `export` | 193,000/s | 597,000/s (616,000) |
| The largest member's `export`, 160,705 entries | 81,000/s | 354,000/s (399,000) |
| That member's `read`, mostly hashes | 275,000/s | 1,035,000/s (976,000) |
| Random receipts through the gateway, 24 callers | 720/s | 2,900/s (2,200) |
| Disk bytes per receipt, on three nodes together | 1,930 kB | 175 kB (187) |

A receipt still costs each of three nodes about 0.5 ms and 60 kB, in a dozen direct reads: the search of the stream, two proofs and three headers.
[Linked headers](envelope-load.md#reads) have since replaced two of those nodes.
