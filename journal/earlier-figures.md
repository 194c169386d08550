# Figures of earlier releases

The [manual](../docs/reference/performance.md) has the current figures. These were not measured again by the same method.

## Latency against rate

![p99 against rate for release 0.1.0, enclave-only and PirateShip](latency-by-rate.svg)

The plot shows release 0.1.0 on one machine, in runs of 4 s. PirateShip 459624c ran on the same machine in the same hour, with 7
nodes, 512 B entries, Byzantine commit, every block signed and closed-loop load. With p99 under 50 ms it reached 102,000/s with
fsync patched in, and 173,000/s as shipped, without fsync. Its best known figure with fsync on this kind of machine is 163,000/s.

## A needed node on a slow link

Seven processes of the test build ran on one idle machine, once per cell. One node's link had the stated rate and a round trip of 60 ms,
through the proxy of `bench --faults`. The quorum needed that node, because two others were killed or had links of 20 kB/s.
The percentage is the payloads' share of all bytes that the link carried to it.

| The node restarts, and lacks | Link | Two nodes killed: share, current after, next commit after | Two nodes slow |
|---|---|---|---|
| 10 MB | 1 MB/s | 94%, 10.9 s, 11.2 s | 97%, 10.7 s, 11.5 s |
| 100 MB | 15 MB/s | 99%, 7.4 s, 7.8 s | 99%, 7.4 s, 7.6 s |
| 250 MB | 250 MB/s | 99%, 2.0 s, 2.4 s | 99%, 2.1 s, 3.8 s |

| The node is current, and one writer appends | Link | Two nodes killed: share, last receipt after | Two nodes slow |
|---|---|---|---|
| 6 MB | 1 MB/s | 84%, 8.1 s | 87%, 8.6 s |
| 30 MB | 15 MB/s | 91%, 3.7 s | 92%, 3.7 s |
| 30 MB | 250 MB/s | 94%, 1.8 s | 97%, 1.8 s |

The writer was pinned to a node with a fast link. The share is lower if many writers each hedge a long submission, because
each hedge is another batch. The [threat model](../docs/reference/threat-model.md#slow-links) has that limit and the delays that faulty peers can add. At 1 and 15 MB/s the view advanced by 3 to 9 during a burst, skipped views included.
Peers that stay connected and silent [cost more](catch-up.md#what-a-faulty-peer-gains-from-saturation).

```sh
cargo test --workspace --test processes -- transfers --ignored --nocapture --test-threads 1
```

## Archiving

These figures are of 0.3.0, on one machine with AVX-512 IFMA, from builds without link-time optimization. Each is the median of three runs, with the worst in parentheses.

Seven nodes take 50,000 appends/s for 14 s, which is 11 times their `max_local_bytes` of 39 MB. They [archive](../docs/operate/archive.md) to a MinIO server on the same machine, on tmpfs and at idle priority. The runs alternate.

| Nodes that archive | p50 (ms) | p99 (ms) |
|---|---|---|
| None | 8.9 (9.6) | 14.8 (19.9) |
| One, so that the disk has one archiver, as with a machine per node | 9.9 (10.0) | 17.2 (23.5) |
| All | 13.2 (13.8) | 25.1 (25.7) |

So p99 misses the goal of at most 10% more. The shared disk is never idle, and this limit makes segments 2.4 MB long: [journal/archive.md](archive.md#the-cost-in-latency) has the trace.
At the peak, seven archivers on that disk fall behind. A disk per node and a store on another machine were not measured.

In one run of 200 s at 40,000/s with a limit of 448 MB, the nodes archived 11.7 times that. From the second quarter to the last, the largest node's disk use went from 413 to 416 MB.
Its memory rose for 80 s, and then stayed between 424 and 447 MB. No append failed, but the last second had a p99 of 5.2 s, for an unknown reason.
The limit of 39 MB was exceeded by up to 15 MB, because the newest file of each table stays local.

## Audit

The same machine and method. The ledgers come from `generate_ledger`, and no run finds their files in the page cache. Rates are GB/s of payload.

| Ledger | Payload | Target | Data directory | Directory archive | MinIO |
|---|---|---|---|---|---|
| 150 entries per block, as at the peak | 0.5 GB | 1.1 | 1.43 (1.15) | 1.37 (1.36) | 1.29 (1.15) |
| | 5 GB | 1.1 | 2.13 (1.83) | 2.11 (1.97) | 1.62 (1.61) |
| 3 entries per block, as at 3,000/s | 0.2 GB | 0.5 | 0.51 (0.46) | 0.60 (0.58) | 0.49 (0.47) |
| | 2 GB | 0.5 | 0.63 (0.57) | 0.74 (0.72) | 0.58 (0.57) |

On a busier host, single audits from MinIO reached 1.07, 1.10, 0.45 and 0.61 GB/s. The audit of 0.2 GB lasts under half a second, so its start counts. Each block has six signatures, so shorter blocks are slower: about 0.3 GB/s with one entry each.
