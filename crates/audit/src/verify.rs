//! The checks of a record that need no other record: hashes, limits and signatures.

use std::sync::Arc;

use bytes::Bytes;
use nuvale_execution::{FullBlock, LogRecord};
use nuvale_storage::StoredBlock;
use nuvale_types::{
    Batch, BatchHeader, BlockId, Committee, EpochChain, NodeSignature, SignatureBatch,
    SignedStatement, Statement, VerifiedVotes, VerifyError,
};

use crate::source::{Content, Item};

pub(crate) struct CheckedItem {
    pub item: Item,
    /// Absent if the item is no record.
    pub record: Option<Result<LogRecord, VerifyError>>,
    /// Material for evidence. Absent unless the record is valid.
    pub record_without_batches: Option<LogRecord>,
    /// The votes of the record's certificate or justification.
    pub votes: VerifiedVotes,
}

pub(crate) fn hash_item(mut item: Item) -> CheckedItem {
    if let Content::EncodedBlock(body) = item.content {
        // Its slices then count their references apart from those of other threads' blocks.
        let body = Bytes::from_owner(body);
        item.content = StoredBlock::decode(body).map_or_else(Content::Malformed, Content::Block);
    }
    CheckedItem {
        record: hash_record(&item.content),
        item,
        record_without_batches: None,
        votes: VerifiedVotes::default(),
    }
}

/// Verifies the signatures of all `items` together, or item by item if any is invalid.
pub(crate) fn verify_signatures(items: &mut [CheckedItem], epochs: &EpochChain) {
    if verify_items(items, epochs).is_err() {
        for item in &mut *items {
            if let Err(error) = verify_items(std::slice::from_mut(item), epochs) {
                item.record = Some(Err(error));
            }
        }
    }
    for item in items {
        item.record_without_batches = item.record.iter().flatten().next().map(remove_batches);
    }
}

fn remove_batches(record: &LogRecord) -> LogRecord {
    let LogRecord::Block(full_block) = record else { return record.clone() };
    let (id, block) = (full_block.id, full_block.block.clone());
    LogRecord::Block(Arc::new(FullBlock { id, block, batches: Vec::new() }))
}

fn verify_items(items: &mut [CheckedItem], epochs: &EpochChain) -> Result<(), VerifyError> {
    let (mut signatures, mut vote_lists, mut outputs) =
        (SignatureBatch::default(), Vec::new(), Vec::new());
    for CheckedItem { record, votes, .. } in items {
        let Some(Ok(record)) = record else { continue };
        let Some(epoch) = record.find_epoch() else { continue };
        let committee = &**epochs.get_committee(epoch)?;
        queue_verification(record, committee, &mut signatures)?;
        if let Some((block, signed)) = find_votes(record) {
            vote_lists.push((committee, block, signed));
            outputs.push(votes);
        }
    }
    signatures.verify()?;
    for (output, votes) in outputs.into_iter().zip(VerifiedVotes::verify_all(&vote_lists)?) {
        *output = votes;
    }
    Ok(())
}

fn hash_record(content: &Content) -> Option<Result<LogRecord, VerifyError>> {
    match content {
        Content::Block(stored) => {
            Some(stored.clone().hash_batches().map(|block| LogRecord::Block(Arc::new(block))))
        }
        Content::Certificate(certificate) => Some(Ok(LogRecord::Certificate(certificate.clone()))),
        Content::Malformed(error) => Some(Err(error.clone())),
        Content::EncodedBlock(_) => unreachable!("a block is decoded before it is hashed"),
        Content::Damage(..) | Content::TornTail | Content::MissingContinuation => None,
    }
}

/// Checks the record's content, and queues every signature that [`find_votes`] does not return.
fn queue_verification<'key>(
    record: &LogRecord,
    committee: &'key Committee,
    signatures: &mut SignatureBatch<'key>,
) -> Result<(), VerifyError> {
    match record {
        LogRecord::Block(block) => {
            block.validate_content(committee)?;
            // C5: operators sign this block's certificate, which the replay verifies.
            if block.block.header.is_recovery() {
                return Ok(());
            }
            for batch in &block.batches {
                batch.queue_verification(committee, signatures)?;
            }
        }
        LogRecord::Certificate(certificate) => return certificate.get_claim(committee).map(drop),
        LogRecord::LastVote(_) => return Ok(()),
    }
    let statements = list_statements(record, committee).into_iter();
    for signed in statements.filter(|signed| !matches!(signed.statement, Statement::Vote(_))) {
        let message =
            signed.statement.encode_signed_bytes(committee.ledger_id(), committee.epoch());
        let key = &committee.get_voter(signed.node_id)?.enclave_key;
        signatures.push(key, &message, &signed.signature)?;
    }
    Ok(())
}

/// The nodes' votes in the record's certificate or justification, and the block that they are for.
fn find_votes(record: &LogRecord) -> Option<(BlockId, &[NodeSignature])> {
    match record {
        LogRecord::Block(full_block) => {
            let justification = full_block.block.justification.as_ref()?;
            match justification.get_statement(&full_block.block.header) {
                Statement::Vote(block) => Some((block, justification.signatures())),
                _ => None,
            }
        }
        LogRecord::Certificate(certificate) if !certificate.header.is_recovery() => {
            Some((certificate.header.compute_id(), &certificate.votes))
        }
        _ => None,
    }
}

/// The statements of enclaves that `record` holds.
pub(crate) fn list_statements(record: &LogRecord, committee: &Committee) -> Vec<SignedStatement> {
    match record {
        LogRecord::Block(full_block) => {
            let block = &full_block.block;
            let justifying = block.justification.iter().flat_map(|justification| {
                let statement = justification.get_statement(&block.header);
                justification.signatures().iter().map(move |signed| signed.attach_to(statement))
            });
            justifying.chain([block.get_proposal(full_block.id, committee)]).collect()
        }
        LogRecord::Certificate(certificate) if !certificate.header.is_recovery() => {
            let vote = Statement::Vote(certificate.header.compute_id());
            certificate.votes.iter().map(|signed| signed.attach_to(vote)).collect()
        }
        LogRecord::Certificate(_) | LogRecord::LastVote(_) => Vec::new(),
    }
}

/// The batches of a defective block up to its first bad submission. If a batch differs from its
/// digest although each signature is valid, none of that batch is included.
pub(crate) fn extract_intact_prefix(
    stored: &StoredBlock,
    committee: &Committee,
) -> Vec<Arc<Batch>> {
    let mut prefix = Vec::new();
    for (encoded, digest) in stored.batches.iter().zip(&stored.block.batch_digests) {
        let Ok(batch) = Batch::decode(encoded.clone()) else { break };
        let submissions = batch.submissions();
        let bad_index =
            submissions.iter().position(|submission| submission.clone().verify(committee).is_err());
        if let Some(bad_index) = bad_index {
            let header = BatchHeader { control_records: Vec::new(), ..*batch.header() };
            prefix.push(Arc::new(Batch::new(header, submissions[..bad_index].to_vec())));
        }
        if bad_index.is_some() || batch.digest() != *digest {
            break;
        }
        prefix.push(Arc::new(batch));
    }
    prefix
}
