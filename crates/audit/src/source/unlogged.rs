//! Continues a crashed node's log with the blocks that only its enclave has (S3).

use std::path::PathBuf;

use nuvale_storage::{StoredBlock, read_unlogged_blocks};

use super::{Content, Item, Items};

pub(super) fn append_unlogged_blocks(logged: Items, data_directory: PathBuf) -> Items {
    let (mut logged, mut last_body, mut unlogged) = (logged.fuse(), None, Vec::new().into_iter());
    Box::new(std::iter::from_fn(move || {
        if let Some(item) = logged.next() {
            match item.as_ref().map(|item| &item.content) {
                Ok(Content::EncodedBlock(body)) => last_body = Some(body.clone()),
                Ok(Content::MissingContinuation) => last_body = None,
                _ => {}
            }
            return Some(item);
        }
        if let Some(Ok(StoredBlock { block, .. })) = last_body.take().map(StoredBlock::decode) {
            unlogged = read_unlogged_blocks(&data_directory, &block.header).into_iter();
        }
        let full_block = unlogged.next()?;
        let batches = full_block.batches.iter().map(|batch| batch.encoded().clone()).collect();
        let content = Content::Block(StoredBlock { block: full_block.block.clone(), batches });
        Some(Ok(Item { content, offset: None, sender: None, fraction: 1.0 }))
    }))
}
