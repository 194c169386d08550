# `nuvale check` did not finish a minute of the peak

**Found by:** the runs on separate machines, whose six generators each gave it 30 to 50 s.

**Cause:** I expected a quadratic step, and found none. A profile shows 3.3 s of CPU time per million entries, a third of it hashing. But one thread fetched a page of 2 MiB, hashed it and replayed it in turn.
All six checks also chose node 0, whose link then had to carry the ledger six times, and one page that took 3 s restarted the replay at another node. Those two are from reading.

**Fix:** A task fetches pages of 8 MiB ahead, and other threads hash them. A check takes a random one of the longest copies, and a page may take 30 s. No check has changed.

Release builds on loopback, one run each, on a machine with a load average of 130. The wall times are therefore mostly waits for a core.

| Entries | In the histories | Before: wall time, CPU time, memory | After |
|---|---|---|---|
| 1.0 million | All | 11.7 s, 3.2 s, 71 MB | 4.9 s, 3.1 s, 158 MB |
| 4.0 million | All | 21.7 s, 13.0 s, 118 MB | 14.3 s, 13.2 s, 207 MB |
| 4.0 million | A quarter | 25.0 s, 15.0 s, 256 MB | 15.0 s, 14.4 s, 352 MB |
| 0.3 million, mostly single appends | All | 2.8 s, 2.1 s, 84 MB | 1.9 s, 2.1 s, 181 MB |
| The same | Almost none | 2.8 s, 3.0 s, 201 MB | 2.0 s, 3.2 s, 284 MB |

In the first three rows the overloaded generator put many entries into each submission. By extrapolation, 9 million single appends take 60 to 90 s of CPU time. No run had that size.

**Test:** None, because targets are benchmarks.
