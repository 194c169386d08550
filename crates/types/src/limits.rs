//! Bounds that are part of the protocol: every node must refuse the same inputs.

/// The most entries in one submission.
pub const MAX_SUBMISSION_ENTRIES: usize = 4096;
/// The longest encoded submission.
pub const MAX_SUBMISSION_BYTES: usize = 1 << 20;
/// The highest value of the `max_entry_bytes` setting. Such an entry fits in one submission.
pub const MAX_ENTRY_BYTES: usize = 1_000_000;
/// The longest encoded batch, without compression.
pub const MAX_BATCH_BYTES: usize = 2 << 20;
/// How many bytes of memory one byte of a compressed batch may need once it is decoded. The leaf hashes
/// of uncompressed entries of one byte need about as many.
pub const MAX_BATCH_EXPANSION: usize = 8;
/// The most control records in one batch, unless they form a close record (T1).
pub const MAX_BATCH_CONTROL_RECORDS: usize = 4;
/// I2: the most keys in the keyed submissions of one batch.
pub const MAX_BATCH_KEYS: usize = 16_384;
/// The most batches in one block.
pub const MAX_BLOCK_BATCHES: usize = 1024;
/// The highest total length of the batches of one block, without compression.
pub const MAX_BLOCK_BYTES: usize = 8 << 20;
/// How far a block's height may exceed the height of its `prepared` ancestor (S2).
pub const PIPELINE_WINDOW: u64 = 64;
/// The most linking headers of evidence in one message or line.
pub const MAX_EVIDENCE_HEADERS: usize = 1024;
/// The fewest voting nodes in a configuration.
pub const MIN_NODES: usize = 4;
/// The most nodes, voting and standby, in a configuration.
pub const MAX_NODES: usize = 256;
/// The highest `quorum`, which is the number of signatures in a lock.
pub const MAX_LOCK_SIGNATURES: usize =
    crate::Quorums::new(MAX_NODES, crate::Quorums::get_highest_max_faulty(MAX_NODES)).quorum;
/// The most members, auditors and operators, together, in a configuration.
pub const MAX_CLIENTS: usize = 20_000;
/// The longest node address.
pub const MAX_ADDRESS_BYTES: usize = 260;
/// The most leaves or entries that one read returns.
pub const MAX_READ_LEAVES: u64 = 8192;
