# The append path on event loops

## Problem

Release 0.2.0 passed an append through Tokio tasks and several threads that woke each other, and 34 timing controllers lengthened their
waits in response. Tuning them gained nothing. A prototype on three event loops had halved p99 with AVX-512 IFMA, and gained a quarter without.

Unless stated, a figure is p50 / p99 in ms at 150,000 appends/s, from one run of 4 to 5 s on 32 virtual cores with IFMA. That host is
noisy, so a difference under 15% means little. The alternating comparison of the whole change is in `docs/performance.md`.

## Design

Three stages without I/O, each on its own loop, and the SDK's writers on up to eight loops: see `docs/architecture.md`. A loaded loop sleeps
until its next turn, so that a client's write wakes no thread. The leader executes a block once, the index reuses the Merkle tree's hashes,
and the cache of recent batches shares the pool's buffers.

The stages, the SDK's loops and those three changes were measured only together: 10.0 / 16.2 and 10.8 / 17.6, against 10.9 to 12.3 / 17.8 to
20.5 for 0.2.0. **That is far less than the prototype's gain.** The prototype has a minimal client, where the real SDK and the generator take a
quarter of the machine.

## Single changes

| Change | Without | With | Kept |
|---|---|---|---|
| Touch 160 MiB of heap at start, never purge, and give the log's buffer huge pages | 12.8 / 21, and up to 35 / 174 while the host had to supply pages. 202 MiB | 10.0 / 16.2, 265 to 294 MiB | Only the huge pages: see [Memory](#memory) |
| Transparent huge pages for the whole heap | 10.0 / 16.2 | 8.8 to 9.1 / 15 to 21, 351 MiB | No: over the memory goal, for no gain in p99 |
| The leader waits up to 4 ms for its busy disk | 13.8 / 22 | 10.0 / 16.2 | Yes |
| Fill segments with zeros, so that a write changes no metadata | 10.0 / 16.2 | 15.2 / 27.9 and 19.5 / 44 | No: it doubles the bytes on a disk that seven nodes share |
| A scheduler slice of 100 µs | | No change | No |
| Data in tmpfs, as a bound for any work on the disk | 10.0 / 16.2 | 6.6 / 15.4 | |
| One payload thread per peer in place of two in all, without IFMA. The group interval doubled too | 16 to 20 / 33 to 165, with leader changes | 14.1 to 15.2 / 21.5 to 23.1 | Yes |
| On 4,000 connections: batches at a quarter of the latency, not an eighth, and SDK turns of 500 µs, not 150 | 39.9 / 67.1 | 34.1 / 53.8 | Yes |
| That batch interval on 400 connections | 11.2 / 17.2 | 11.9 / 19.5 | No: so it follows only the latency beyond 3 ms |
| Also turns of 400 µs and a slower generator tick there | 11.9 / 19.5 | 13.2 / 21.4 | No: so a turn takes 1 µs per writer |
| 16 SDK threads in place of 8, on 4,000 connections | 39.9 / 67.1 | 41.4 / 71.3 | No |

## Wrong guesses

- **Fewer threads are always faster.** Two payload threads were best with IFMA. Without it they saturated, and the build was much worse than
  0.2.0. Only the second kind of processor showed that.
- **The disk causes the tail.** In tmpfs, p50 falls by a third and p99 hardly moves. The tail is waiting for a core.
- **A hidden queue explains 4,000 connections.** The exported mean of a commit, 7 ms, includes the warm-up's many fast batches. No queue was found.

## The remaining bottleneck

Seven nodes and the generator keep 21 to 24 of 32 virtual cores busy. Cores in use on 4,000 connections, where 72,000 submissions a second
carry the 150,000 entries:

| Threads | Running | Waiting for a core |
|---|---|---|
| `payload` | 6.6 | 3.7 |
| The SDK's writers | 5.5 | 1.2 |
| `append` | 3.1 | 1.2 |
| `consensus` | 2.8 | 1.5 |
| `committer` | 2.5 | 0.5 |
| `log-write` and the enclaves | 1.2 | 1.8 |

A submission cost the SDK 75 µs, 30% of it in the kernel, and no function had over a tenth. The virtual disk serves one request at a time,
about 20,000 a second. An overwrite of 4 KiB takes 129 µs, and a first write 189 µs.

## Following the bottleneck

| Change | Without | With | Kept |
|---|---|---|---|
| One write per vote, as an overwrite (`one-write.md`) | 12.3 / 19.4 | 10.6 / 17.9 | Yes |
| Ed25519 tables of our own, against the library alone, three alternating pairs | 15.0 to 16.9 / 25.6 to 28.6 | 12.5 to 15.2 / 24.1 to 32.4 | Yes: the medians fall by 17% and 11% |
| The same on 4,000 connections | 54 / 120 | 39 / 61 | |
| The generator's lock (`load-generator.md`), on 4,000 connections | 14.6 ms from index to receipt | 2.1 ms | Yes |
| A writer runs only when it is due, and streams are found by hash | | Not measured alone | Yes |
| No group interval up to 400 submissions (`group-interval.md`), with the steps above | 12.5 / 20.4 | 10.2 / 16.6 | Yes |
| Four payload threads in place of eight, on AVX2 | 15.7 / 29.4 | 15.3 / 27.2 | Yes |
| One payload thread, on AVX2; none besides the consensus thread | | 24 / 164; 24 / 51 | No |
| Pin each node to three cores; each thread to one | 12.5 / 20.4 | 10.9 / 18.0; 12.1 / 19.7 | No: within the noise |
| The consensus thread spins, at 3,000/s | p50 4.3 | 3.7 | No: it costs a core |
| jemalloc | | No gain in latency | No |

A trace at the peak, before the last change to the group interval, had these means in ms: group 3.4, to the node 1.0, batch 0.25, to the leader 0.6,
wait for a proposal 2.1, validation 0.5, write and votes 3.75, index 0.45, receipt 0.6. The shared disk was 70% busy, and no step dominates.

## Memory

The largest node at the peak is the one with the subscriber.

| Heap | MiB after 8 to 15 s | p99 |
|---|---|---|
| 128 or 160 MiB touched at the start, never purged | 305 to 353 | 16.7, 19.4 and 22.9 |
| 96 MiB touched, purged after 2 or 3 s | 299 to 322 | |
| **The allocator's defaults** | 235 to 290 | 17.4, 37.0 and 20.7, alternating with the first row |
