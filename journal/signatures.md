# The cost of signature verification

## Problem

Every node verifies every member signature. At 150,000 entries/s with one signature per entry, a
verification of 40 µs would cost 6 cores per node, against 0.1 core for hashing the entries. Batches
arrive with about 4 to 16 signatures, by any of 400 known keys.

All figures are from one core of a shared AMD EPYC machine with AVX-512 IFMA and SHA extensions. Each
is the median of 41 or 101 samples. Each comparison ran three times, alternating, and the tables give
the lowest and highest of the three. Other load on the machine changed results by up to 30%.

## Options

### A verifier of our own over curve25519-dalek: kept

`ed25519-zebra` decompresses the public key in every batch. Our keys are known in advance, so
`PublicKey` holds the point. The acceptance rule is the same (ZIP 215), and tests compare the two on
all 14 encodings of small-order `R` with keys of mixed order.

### The AVX-512 backend: kept

`curve25519-dalek` compiles this backend only with `--cfg curve25519_dalek_backend="avx512"` or when the
target enables IFMA. It then still selects the backend at run time. `.cargo/config.toml` sets the flag
for x86-64 alone, because the library's build fails with it on other targets.

`cargo bench -p nuvale-types`, in µs per signature, with distinct keys:

| Batch size | zebra, AVX2 | Ours, AVX2 | zebra, AVX-512 | Ours, AVX-512 |
|---|---|---|---|---|
| Single, key already decompressed | 40.3 to 40.8 | 41.3 to 42.2 | 22.4 to 27.3 | 27.4 to 28.1 |
| 4 | 26.6 to 33.9 | 24.6 to 28.2 | 18.3 to 23.6 | 14.3 to 18.7 |
| 5 | 24.7 to 32.2 | 20.9 to 26.4 | 17.6 to 22.7 | 13.6 to 18.0 |
| 8 | 22.5 to 29.8 | 18.7 to 24.0 | 16.4 to 20.9 | 12.4 to 16.3 |
| 16 | 21.6 to 28.8 | 17.7 to 23.0 | 16.6 to 21.3 | 12.3 to 16.6 |
| 21 | 21.5 to 28.5 | 17.6 to 23.0 | 16.6 to 20.6 | 12.8 to 16.5 |
| 67 | 22.6 to 30.2 | 18.6 to 24.3 | 17.7 to 23.0 | 13.8 to 17.8 |
| 256 | 17.5 to 24.2 | 13.6 to 17.4 | 14.1 to 17.9 | 9.7 to 12.6 |

Alone, the cached key saves about 4 µs per signature in a batch (17% at size 8), and the backend about
6 µs (33%). Together they save 45%. Single verification gains only from the backend. The single figure
for zebra repeats one signature, which favors it, and ours cycles through 400.

The cost per signature is flat from 8 to 67, so waiting to collect more than 8 signatures gains nothing.
It drops again from 95 signatures, where the library changes from Straus's method to Pippenger's.

### Tables for the known keys: rejected

The expectation was that fixed keys must make precomputation pay. The multiplication alone, in µs per
batch, with AVX-512:

| Signatures | No tables | `VartimeEdwardsPrecomputation` | One `EdwardsBasepointTable` per key |
|---|---|---|---|
| 4 of 400 keys | 33 to 46 | 212 to 301 | 74 to 122 |
| 8 of 400 keys | 55 to 72 | 240 to 343 | 130 to 195 |
| 16 of 400 keys | 98 to 134 | 313 to 433 | 277 to 490 |
| 6 of 7 keys | 45 to 58 | 35 to 46 | 95 to 142 |

The precomputation recodes and scans a scalar for all 400 keys, although most are zero, and its
interface cannot select a subset. Basepoint tables use constant-time scalar code, so one lookup-based
multiplication costs more than a key's share of the vectorized sum. For the 7 node keys the
precomputation saves 10 µs per certificate, which did not justify a second verification path.

The benchmark is in the commit "Compare BLS certificates and key tables with Ed25519 lists".

### Tables with eight IFMA lanes of our own: kept

The rejection above was of the library's tables, not of tables. `nuvale-ed25519` computes `[s]B - [k]A` from a table per
key and compares its encoding with `R`. That needs no square root and no random coefficients, and a batch's signatures share one
inversion. The lanes split one signature, so a single vote gains as much as a batch.

It only confirms. Whatever it does not confirm goes to the library, which keeps ZIP 215 for unusual encodings and for keys
of mixed order. Tests compare the field operations with big integers at the limbs' bounds, and whole equations with the
library. Its one `unsafe` block is the call after the feature detection.

µs per signature with 400 keys, one run each, on a machine with 60 to 80 other runnable threads:

| Variant | Single | Batch of 8 | Batch of 256 |
|---|---|---|---|
| `ed25519-zebra`, in the same runs | 34 to 46 | 18 to 24 | 17 to 20 |
| 64 windows of 4 bits per key (48 KiB), no doublings | 20 to 23 | 12 to 15 | 9 to 14 |
| A signed comb per key (6 KiB), 7 doublings | 13.9 | 5.8 | 5.3 |

The guess for the large tables was 2.5 µs. Over half of their time was cache misses, because 400 of them take 19 MB.
In a running node even the base point's table of 96 KiB, which the last row had, missed the cache: selecting entries took
half of the verification time. The kept version therefore has a 6 KiB table for the base point too, and prefetches the
keys' tables. A table takes 0.2 ms to build.

A whole node gains much less than the loop suggests. On seven 4-core machines at the peak, the network threads used
0.78 cores with the tables and 0.87 without.

| Not used | Why |
|---|---|
| `ed25519-simd`, which publishes 4 µs | It selects AVX-512 at compile time, so one binary could not serve every processor |

### The same tables on AVX2: kept

Counting operations had predicted 15 µs against the library's 18 to 23, so this was at first not built. It takes 9 to 11 µs in
batches of 8 to 32, beside 18 to 24 for the library, on a loaded machine. Both backends share the comb and the point formulas.

The inversion was a chain of 254 squarings in vectors whose other lanes were idle. The variable-time scalar one of `crypto-bigint`
took a single signature with IFMA from 18 to 13.4 µs, and one in a batch of 8 from 4.8 to 3.2 µs.

## Halving the cost again

On 4,000 connections, p99 fell from 260 to 80 ms when followers skipped the members' signatures. That was on a processor without IFMA, so AVX2 came first.

### The roofline

A signature took 96 additions and 7 doublings, each of 7 multiplications. The integer AVX2 code spent about 2,350 vector instructions on one such step for four
signatures. Now there are 63 steps of 1,390 arithmetic instructions: 7 × 179 for multiplications with their carries, 36 for sums and 100 to unpack a table entry. That is 22,000
per signature.

| Processor | Limit | Measured, batches of 64 |
|---|---|---|
| AMD EPYC without IFMA, 3.2 GHz, alone on its core, 4 vector pipes | 1.7 µs | 4.0 µs |
| Intel Xeon at about 3 GHz, 3 pipes that a busy sibling thread shares | 2.4 µs with all pipes, 4.9 with half | 4.1 µs |

### Each change

µs of thread time per equation in batches of 16, with 400 keys in random order. The machine was an Intel Xeon with 60 to 100 other runnable threads. Each figure is the
median of 8 samples that alternated with the old code, which took 10.8 to 10.9 with AVX2 and 3.3 to 3.4 with IFMA throughout.

| Change, each on top of the last kept one | AVX2 | IFMA | |
|---|---|---|---|
| Double-precision limbs for AVX2, one carry chain per factor, halved table entries, and only the coordinates that the next step needs | 9.3 | 3.1 | Kept |
| The large tables (56 additions) in every call, prefetched three additions ahead | 5.4 | 2.3 | Kept |
| 16 teeth for the basepoint (48 additions, 6 MiB) | 5.5 | 2.2 | No gain: the cache misses cost what the additions save |
| An empty `asm!` after each product, which also stopped the inlining of the multiplication. For IFMA, an opaque shift count | 4.4 | 2.25 | Kept |
| Products by row instead of by column | 4.45 | 2.2 | Kept, because `llvm-mca` predicts 85 instead of 103 cycles on Zen 3 |
| Inversion by divsteps of our own | 4.3 to 4.5 | 2.15 to 2.6 | Kept: a single equation fell from 12.4 to 9.1, and from 9.8 to 7.0 |
| SHA-512 in four lanes, which these columns leave out | 0.62 to 0.47 | The same | Kept from 3 signatures on. Two took 0.83 each |

The first two rows and the `asm!` are commit 30c2dd60, "Verify signatures with fewer and cheaper additions". Its parent has the integer AVX2 code.

The earlier conclusion that large tables lose to cache misses was wrong about the cause. A signature touches about as many cache lines in a table of 48 KiB
as in one of 6 KiB. The old code issued all prefetches at once and then waited for them. The price is 19 MB per node for 400 keys. A key gets its large table at the 128th use, and
building tables in lanes keeps that near the cost of a small one (0.18 ms, from 0.24).

Doubles hold 53 bits, so a product of two 43-bit limbs needs two fused multiplications and two additions. That is still 179 instructions with the carries, against
about 240 for the best integer schedule that we could count. Five limbs would take 160, but leave no slack in the bounds.

On the quiet EPYC machine, with `cargo bench -p nuvale-types` and three alternating runs, including SHA-512:

| Batch size | Before | After | `ed25519-zebra` |
|---|---|---|---|
| 1 | 19.3 to 19.5 | 9.7 to 9.9 | 38 to 46 |
| 5 | 11.9 | 5.6 to 5.8 | 28 to 30 |
| 16 | 10.3 to 10.4 | 4.7 to 5.0 | 24 to 26 |

Seven nodes on that machine at 150,000/s, in the same runs. "Before" is the same commit with the old verifier and the old [hashing](hashing.md):

| Load | Before: p50 / p99 in ms, and the nodes' cores | After |
|---|---|---|
| 4,000 connections | 53 / 96, 50 / 97, 49 / 85; 18.7 to 19.0 | 36 / 59, 30 / 49, 30 / 50; 15.6 to 16.6 |
| 400 connections | 13.9 / 21, 14.0 / 888, 13.2 / 20; 15.5 to 17.4 | 12.3 / 879, 10.9 / 500, 12.1 / 1,063; 12.5 to 13.1 |

Four runs of the second row had a stall of 0.5 to 1 s, which also lowers their core counts. Each followed the deletion of the first row's ledger. The cause was not established.

A turn now verifies the batches of all its connections together. Alone, that was not measured in a node. The table above gives its bound: it moves signatures from the first rows to the last.

### What is left

The EPYC machine takes 2.4 times its limit. The multiplication has 275 instructions for 161 arithmetic ones, and spills to slots that are not aligned. These variants ran only on the Intel machine,
whose pipes are already full. Each range is of three runs in batches of 16:

| Variant | µs | |
|---|---|---|
| The kept code | 4.1 to 4.3 | |
| Volatile loads of the right factor: 230 instructions and no spills | 4.2 to 4.3 | Not kept. Try it on Zen 3 |
| Also inlined, by column, in groups of three products, with sums on the multipliers, with the carries in a call, or prefetching six additions ahead | 4.1 to 4.4 | No gain |
| Also 16 teeth for the basepoint, which had gained nothing before the `asm!` | 3.8 to 4.0 | Not kept: 6 MiB more per process, and not measured in a node, where other work evicts the table |

On the quiet Zen 3 machine, those guesses were then timed. Each cell is the median of three alternating runs, in µs per equation without SHA-512, and each run counts its best 256 equations:

| Variant | Alone | Batches of 4 | Of 16 | |
|---|---|---|---|---|
| Before | 9.1 | 4.75 | 4.28 | |
| The right factor stays in memory, and the left one wraps: 218 instructions | 8.7 | 4.22 | 3.78 | Kept |
| Only an order of the multiplications in which none needs its predecessor | 9.0 | 4.44 | 4.00 | Kept |
| Both | 8.7 | 4.06 | 3.59 | |
| Also half of a reduction's additions on the multipliers | 8.5 | 4.03 | 3.53 | Kept |
| Both, and one row's sums on the multipliers (without the order), inlining, or a longer prefetch | 8.3 to 8.9 | 4.1 to 4.5 | 3.6 to 3.9 | No gain |
| Both, and 16 teeth for the basepoint | 8.6 | 3.85 | 3.38 | Not kept, as above |

That is 18% less, and 2.1 times the limit. A disturbed run was up to 1.6 times slower. Zen 5 gains under 10%, probably because it reorders across a whole multiplication. There the multiplications take 55% of the time,
at 53 cycles against their limit of 39. The rest is the reductions, and unpacking the entries.

### Not built

| Idea | Why not |
|---|---|
| A batch equation with merged keys | It needs a square root for each `R`, about 165 multiplications, and at least 250 for `[z]R`. That is the whole present cost of 441, and 400 keys hardly merge in a batch of 16 |
| Half-size scalars | They need a multiplication of `R` without a table |
| Affine additions with shared inversions | They save one multiplication in 7, need an inversion per level, and have special cases |
| Signing in lanes | A member signs one submission at a time. One signature in lanes, in constant time, would take about 9.6 µs by the count, which is what `aws-lc-rs` takes on the EPYC machine. The crate would also have to handle secrets |

### The verdict

The crate still only confirms, with exact arithmetic and without random coefficients. Everything else goes to the library, so no batch, table or processor changes a verdict.
The 222 vectors of Wycheproof and `ed25519-speccheck` ran once, outside the repository. 12 have a signature of the wrong length, and 12 a key that a configuration refuses.
The other 198 had the verdict of `ed25519-zebra` in batches of 1 to 13, without a table and with both sizes of them, and both backends confirmed the same ones.

## Decoding a submission

`Submission::decode`, in µs per entry of 500 B, over three runs:

| SHA-256 of 500 B | 1 entry | 8 entries | 64 entries |
|---|---|---|---|
| 0.34 to 0.35 | 0.80 to 0.86 | 0.55 to 0.59 | 0.51 to 0.55 |

The payload alone is 8 SHA-256 blocks. The format needs 10.5 per entry: 9 for the leaf, 1 for its salt,
and half for its share of the submission's digest. That floor is 0.44 µs, so long submissions run at
85% of it. A single entry needs 13 blocks (0.55 µs), and its signature costs 15 times the whole decoding.

| Attempt | Result at 64 entries |
|---|---|
| Unchanged | 0.538 to 0.550 |
| Derive the next entry's salt before hashing this leaf, so that the two can overlap | 0.533 to 0.581 |
| Derive all salts first | 0.529 to 0.539 |
| Compress blocks of two messages alternately (compression only, 9 blocks) | 0.26 to 0.38, against 0.34 to 0.45 |

None was kept. The first two are within the noise. The third could save 0.07 µs per entry, or 0.07 core
per node at 1,000,000 entries/s, and needs SHA-256 padding code of our own.
