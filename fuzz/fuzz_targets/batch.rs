//! A batch has one uncompressed encoding, and its digest determines its encoding.
#![no_main]

use std::sync::Arc;

use libfuzzer_sys::fuzz_target;
use nuvale_fuzz::{GENESIS, Mutation, SAMPLE_CHAIN};
use nuvale_types::{Batch, VerifiedBatch};

fuzz_target!(|mutation: Mutation| {
    let original = &mutation.select_sample(&SAMPLE_CHAIN.0).blocks[0].full_block.batches[0];
    let Ok(batch) = Batch::decode(mutation.alter_bytes(original.encoded()).into()) else { return };
    let uncompressed = Batch::new(batch.header().clone(), batch.submissions().to_vec());
    assert_eq!(batch.get_uncompressed_bytes(), uncompressed.encoded().len());
    assert!(batch == uncompressed || batch.get_buffer_bytes() > batch.encoded().len());
    assert_eq!(batch.digest() == original.digest(), batch.encoded() == original.encoded());
    let _ = VerifiedBatch::verify(Arc::new(batch), &GENESIS);
});
