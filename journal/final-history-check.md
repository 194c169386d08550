# Recorded histories after the last fixes of 0.9.0

## The question for separate machines

With format version 3, several writers of one member append under idempotency keys at once, and nodes answer from a key index. Does a real power loss or partition
under that load lose an acknowledged entry, commit a key twice, or change an inbox or a cutoff? On one machine the nodes share a kernel, and its power losses are emulated.
The last runs on separate machines measured speed, and replayed no history. Seven nodes and two clients are the smallest cluster that answers this.

## Method

The checker is by an author of none of the fixes. The build was `edcc867e` without the change to `recovery export` of `5c684f75`. The later change to the writer, `90ec4998`, was not run.

Python, the command and three gateways append to streams, compete for the same idempotency keys, follow inboxes, and ask for lookups, cutoffs and statements. Some are killed during a call.
Members' keys are rotated, replaced and suspended meanwhile. Every request and response is recorded. The checker recomputes the leaves and roots from the final ledger, and compares the record with it.
Then the competing members' committed keys are sent again, and a sample with other bytes. Each node's export is compared, and each disk is audited.

## Results

No promise that the checker decides was broken.

| Runs | Faults | Entries | With keys | Recorded requests | Epochs |
|---|---|---|---|---|---|
| 7 seeds of 90 or 100 s on one loaded machine, one of them with 4 nodes | About 200, such as kills, partitions, wipes, old disks, damage, wrong clocks and equivocations. A node lost its unsynced writes 138 times | 958,304 | 288,487 | 141,960 | 185 |
| 2 upgrades from 0.8.0 under that load | In one, a fault after each restart and a power loss at the activation | 190,548 | 21,252 | 28,489 | 53 |
| 1 upgrade with writers of both releases | After the activation, a kill of all nodes, of which three lost `index/` | | 9,869 | 3,341 | 2 |
| Competing keyed inputs and lists of up to 4,000 entries | 14 kills, pauses, wipes and changes, after two nodes joined a ledger without keys | | 222,600 | 298 | 4 |
| Separate machines, 160 s | See below | 4,162,367 | 3,943,833 | 87,062 | 63 |

**Upgrades.** No key committed twice. All 10,645 keys from before the activation that were sent again got their original positions. With writers of both releases, no request failed during the rolling restart,
and those of 0.8.0 got only unknown outcomes after the activation.

**Separate machines.** Each had 8 cores. Beside the recorded clients, `nuvale bench` offered 25,000 keyed appends/s on 80 connections, with 20 inbox followers. Two nodes lost power, and then all seven did five times:
once while two were cut off, after which the quorum needed those two; twice within 4 s after an equivocation; and once while the responses to the clients were dropped. There were also a 3/4 partition, a one-way partition, and four nodes cut off from the clients.

- `nuvale check` replayed the whole ledger in 22 s, and it agreed with 3,871,313 acknowledged entries and 37,838 reads.
- All seven exports were equal, and the audits of all seven disks gave one root. Every node had evidence against the equivocating node, and against no other.
- 132,019 appends of `bench` timed out. All were sent in the first 7 s of the last outage, which took 12 s with a timeout of 10 s. The p99 was back 5 s after the restart.

**Controls.** The checker reported all 51 alterations of a passing record. With `--commit-rule enclave-only`, an equivocation forks the ledger and the check fails.

## Two corrections of the checker

Both came from trials of the previous build, before these runs.

- It reported evidence against an honest node. That node had the behavior `omit-skips`, which makes its enclave sign a second proposal, so the evidence was right. That behavior and `forge-entries` now count as a broken enclave.
- During an upgrade, receipts of inboxes and lookups had the time of reading. That is an advisory of 0.8.0, so this one check starts once every node is upgraded.

## Not checked

Recoveries and signed losses, the expiry of keys, buckets, HSMs, nodes that lie to clients, more than 7 voters, the peak load, and latency.
