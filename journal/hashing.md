# Hashing two messages at a time

## Problem

SHA-256 took 1.7 to 1.9 of 15 to 20 cores at 150,000 entries/s. Each node hashes a salt and a leaf per entry, and a digest per submission. With the SHA extensions, a block
takes 32 instructions that each wait for the previous one: 128 cycles on Zen 3, where the unit could start one every 2 cycles. So the limit is half the time.

An [earlier attempt](signatures.md#decoding-a-submission) stayed within one submission and found too little to overlap. Most submissions have one to four entries.

## Decision

`DigestBatch` copies padded messages into a buffer of 16 KiB and runs two lanes over it. A lane that ends a message takes the next one, so lengths need not match. Decoding a
batch first parses all submissions, and then hashes all salts, all leaves and all digests. The copy also replaces six `update` calls per leaf and an allocation per submission.

µs per entry of 500 B, on a quiet AMD EPYC machine, in three alternating runs of `cargo bench -p nuvale-types`:

| Entries per submission | Alone, before | After | In a batch of 16, before | After |
|---|---|---|---|---|
| 1 | 0.87 to 0.88 | 0.85 to 0.88 | 0.94 to 0.97 | 0.54 |
| 2 | 0.70 to 0.71 | 0.45 to 0.47 | 0.73 to 0.75 | 0.41 |
| 64 | 0.53 to 0.54 | 0.29 | 0.53 to 0.54 | 0.29 |

The last row has 10.5 blocks per entry, whose limit is 0.21 µs. A busy Intel Xeon gains less: 0.45 to 0.36 µs for a leaf, and 0.083 to 0.049 for a salt.

## Not kept or not built

| Idea | Result |
|---|---|
| Tree nodes in pairs, level by level | A node fell from 0.14 to 0.09 µs in a loop. Execution needs them in post-order, so about 0.04 cores would remain for seven nodes. Not built |
| 16 lanes of AVX-512 | An earlier prototype took 0.30 µs per leaf, and gained nothing at 16 leaves. The processors that need it most lack it |

A node hashes no leaf or tree node of an append twice: the index takes the parents from the execution. A read hashes its entries again, because that is its check for damage.
