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

A submission costs the SDK 75 µs, 30% of it in the kernel, and no function has over a tenth. The virtual disk serves one request at a time,
about 20,000 a second, and a vote takes about six. An overwrite of 4 KiB takes 129 µs, and a first write 189 µs. Not built: recycled segments,
which would avoid the metadata without the zeros, and one synchronous write per vote.
