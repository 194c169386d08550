# Compression

## Problem

Payment messages have about 2 KB. At 150,000 a second each node would write 0.3 GB/s, and one machine's disk sustains 1.1 to 1.4 GB/s for all seven. The ledger stored 1.17 bytes
per payload byte. The aim was 0.35, with no change to leaves or receipts and at most 2% more for incompressible entries.

## The algorithm

Groups of the generator's pacs.008 messages of 2,048 B, with one signature per three. Each cell has the stored bytes per payload byte, and the µs per entry to compress and to
decompress, in one run on a busy Intel Xeon.

| Entries | LZ4 | Zstandard, level -1 | Level 1 |
|---|---|---|---|
| 1 | 0.76, 4.2, 0.8 | 0.71, 7.5, 2.2 | 0.59, 13.5, 5.0 |
| 4 | 0.52, 3.7, 0.6 | 0.48, 5.3, 1.4 | 0.38, 7.3, 2.6 |
| 14 | 0.46, 3.7, 0.6 | 0.42, 4.6, 1.1 | 0.31, 5.2, 1.8 |
| 28 | 0.45, 4.1, 0.7 | 0.41, 4.6, 1.1 | 0.30, 5.0, 1.6 |
| 14 random ones of 500 B | 1.10, 0.2, 0 | 1.10, 0.6, 0 | 1.10, 1.4, 0 |

We expected to choose LZ4, which had given a ratio of 4.8 on less varied messages. Identifiers, names and amounts need an entropy coder, so only level 1 meets the aim. Chunks have 32 KiB, since twice
that saves 3% and doubles the cost of reading one entry. A dictionary would help the short batches of a quiet day. One trained on our own generator would prove nothing, and it would be part of the format forever.

Trying level 1 on random entries would cost the origin 1.4 to 3.5 µs each. It first counts the distinct values among 256 sampled bytes, which takes 0.2 µs per batch. That misses repeats of random bytes.

## The digest covers the compressed bytes

The first design kept the batch's digest independent of its encoding. A faulty origin could then send each node another encoding of one batch, and the logs would have records of different lengths. A repair
overwrites a damaged record with a peer's copy, and the index has offsets into it, so no copy might fit. Compressing again to check a canonical form would cost each node 5 µs per entry, and would freeze the compressor's version.

So a compressed batch's digest also covers the SHA-256 of its bytes, and a digest still determines every byte of a record. Leaves, roots, submission digests, signatures and the form of a receipt are unchanged, as are the
digests of uncompressed batches.

**Equal digests mean equal bytes and equal entries**, unless SHA-256 collides:

1. The hashed message is `header, list<(submission digest, signature)>`, followed by the SHA-256 of the encoding exactly if the batch is compressed. The header and the list state their own lengths, so the message is
   read in one way only, and no compressed batch has the message of an uncompressed one.
2. For two uncompressed batches the earlier argument holds: a submission's digest covers its header and payloads, and the encoding is canonical.
3. Two compressed batches have one SHA-256 of all their bytes, including the flag, the groups' boundaries and the padding.
4. In both cases the list covers the entries. So even a defective decoder can only fail to read a block. It cannot return other entries under the block's digest.

The converse does not hold: one list of submissions has many digests. It had them before, through the header's nonce. Execution drops a repeated submission by its stream and sequence number, and no rule
uses a batch's digest to find repeats. Only the origin compresses, before it announces a digest. Every other path passes on `Batch::encoded`.

## Bounds against a faulty peer

The queues of frames, pages and audit items count encoded bytes. Rather than teach each of them about expansion, the format bounds it: the submissions, their leaf hashes and 256 B per submission may take 8 times the encoding's length.
Uncompressed entries of one byte already needed 7.4 times. The decoder checks the declared lengths before it allocates, and the entry count before it hashes. An origin pads a batch that shrinks more, which caps the ratio at 8.

The protocol's limits count uncompressed bytes. So do flow control, the roles and the length of a read's page, because members can observe those.

## One verdict on a chunk

A faulty origin chooses the compressed bytes. If voters accept a frame that another node or an auditor refuses, or reads differently, a committed block is unreadable there.

The reference library promises nothing for malformed frames. Its fast Huffman decoder, which x86 processors without BMI2 skip, does not check that a stream is used up. Of 300,000 frames with up to two flipped bits,
it accepted 41,594 that the other decoder refused, and returned other bytes for 4,162 that both accepted.

| Option | Result |
|---|---|
| Build with `-DHUF_DISABLE_FAST_DECODE`, and fail a node's build without it | The first fix. It broke `cargo install --git`, left other users of `nuvale-types` unprotected, and still depended on the library's version |
| `ZSTD_d_disableHuffmanAssembly` | Selects the fast decoder's C version, with the same counts |
| Forbid Huffman literals | Level -1 has none and stores 0.42 bytes, above the aim. The library would still judge the sequences |
| Compress again and compare | 5 µs per entry on every node, and it freezes the compressor |
| Check each frame, and let the library decode it | The check has to decode every bit stream |
| A format of our own | Needs a compressor too, and auditors could use no existing tool |
| **Our own decoder for frames of one block** | `nuvale-zstd`, about 500 lines of safe Rust. The stored bytes are unchanged |

The decoder is a function of its input: it keeps no table between calls, and has no code for particular processors. It accepts only well-formed frames, so any conforming library reads a committed ledger.
The library still compresses. If a later version emits several blocks, the origin stores the chunk raw.

One test pins the result of every flipped bit of a frame. Another mutates frames, and requires the library to return the same bytes for each one that our decoder accepts. It agreed on 60 million mutations of 300,000 frames, and in 3.5 million
runs of the fuzz target `zstd_frame`.

It costs time. In µs per payment message on a busy AMD EPYC (Zen 5), as the best of 60 alternating rounds:

| Messages per chunk | The library, with its fast decoder | Ours |
|---|---|---|
| 1 | 5.5 | 8.2 |
| 4 | 2.4 | 3.3 |
| 14 | 1.8 | 2.6 |

That is 0.1 cores per node at 150,000 messages a second. These changes each stayed within the noise of 8%: interleaving the Huffman streams by symbol (kept), copies of 64 or 128 bytes without a loop, reading bits by
rotation and a mask table, and references to the states.

## Reads

A submission's row names its group, and uses the 11 spare bits of the extent's length for its index. No table changed, so old indexes stay valid. A first design kept the uncompressed length in the row and
rounded the group's length up. A read could then pass the durable end of the log, and would wait for it.

Thread time and bytes read, including the index, for 27,000 messages in the page cache. One run of a test build on a busy machine:

| Submissions | One entry | Compressed | Per entry of a range | Compressed |
|---|---|---|---|---|
| 3 entries | 57 µs, 10 kB | 78 µs, 13 kB | 4.4 µs | 7.8 µs |
| 450 entries | 77 µs, 10 kB | 190 µs, 36 kB | 4.1 µs | 7.4 µs |

Damage now spoils a chunk and not one entry. An audit then names the first position of the batch.

## Result

`workloads/iso20022.toml` for 10 s at 150,000/s, with seven nodes on a quiet 32-core machine without IFMA:

| Run | p50 / p99 in ms | The nodes' cores | Log and index, per payload byte |
|---|---|---|---|
| 1 | 19.6 / 32.5 | 17.6 | 0.310 + 0.025 |
| 2 | 18.0 / 28.8 | 17.8 | 0.312 + 0.025 |
| 3 | 21.4 / 36.4 | 17.5 | 0.309 + 0.025 |

No append failed. Without compression that load needs about twice the disk's rate, so it was not run.

## One member per group

A group first held any members' submissions. A member who saw the lengths on the nodes' links could then [test guesses](bugs/bug-compressed-lengths-revealed-payloads.md) of another's payload.

| Option | Result |
|---|---|
| No compression by default | 1.17 stored bytes per payload byte |
| Pad each batch to a coarser length | A guess can move the length across a step, so it only takes more guesses |
| Sort a batch by member first | Not tried. It would merge a member's submissions that others separate |
| **End a group where the member changes** | Chosen. The format and the decoder are unchanged |

The log's bytes per payload byte for `iso20022.toml` with a phase of 4 s, on 4 nodes of a busy machine, in one run each:

| Rate | Before | After |
|---|---|---|
| 3,000/s | 0.41 | 0.53 |
| 30,000/s | 0.30 | 0.35 |

The peak was not measured again. A message that is alone in its group takes 0.59, which bounds the cost.

## Tests

Many process tests filled a segment, a disk or a link with a repeated byte. Compression would have weakened them without failing them, so at first all test clusters ran with `--no-compression`, unlike a real one.
They now use the default, and those tests append incompressible payloads of the same lengths. Others, such as the load beside faults and archives, append compressible ones.
