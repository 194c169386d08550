# Printing a million receipts

`append --lines` must reach half the SDK's rate. The SDK only verifies an acknowledgement, while the command
also extracts an inclusion proof and prints about 3,200 bytes of JSON for a 200-byte entry.

All figures are for 1,000,000 lines of 200 bytes and seven nodes on one 32-core machine. Other work kept its
load average between 45 and 60, so wall times vary by a factor of two, and CPU times are the better guide.

| Version | Wall time to `/dev/null` | User CPU | SDK alone, run just before |
|---|---|---|---|
| Parallel formatting, each certificate serialized once per 128 lines | 9.0 s | 11.2 s | 3.2 s |
| Plus fewer checkpoint saves and `const-hex` | 4.1, 4.9, 2.4 s | 8.8, 9.6, 9.8 s | 3.1, 2.6, 2.5 s |

The two changes were not timed separately. The first affects waiting and the second CPU time.

- **Checkpoint saves.** P3 across commands needs the checkpoint on disk before a receipt is printed. The
  first version saved it, with two flushes, before each group of 16,384 receipts, on a disk that the nodes
  keep busy. A save stores the client's highest checkpoint, which mostly covers the next groups too, so those
  now skip it. Saving only at exit was rejected: a `read` that starts after a receipt could then miss the entry.
- **Hexadecimal text.** `hex` allocates a string per digest. Replacing it gained less than expected, about
  2 s of CPU. The profile now starts with an iterator in the formatting jobs (18%) and JSON escaping (12%).

`verify` keeps certificates as unparsed text and checks each distinct one once per group of lines. It takes
3.0 to 3.3 s for the 3.2 GB of receipts.

## Epoch proofs in receipts

A receipt of a later epoch needs every epoch proof, and each holds a whole configuration with 400 member
keys. On every line they would multiply the output by more than ten. On the first line only, a single line
copied from a small output would not verify. So lines carry them until 32 MiB is spent, and after that only the
first line of each new epoch does.

## SIGABRT after an error message

10 of 4,000 failing `append` commands ended with SIGABRT on a loaded machine. AWS-LC's exit handler locks every thread's random generator.
A thread that first uses its generator afterward takes its own lock twice, and the library aborts. The command line now exits without
handlers. The SDK cannot do that to its application, so its handshakes take their randomness from the operating system.
