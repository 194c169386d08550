//! Each change to a log is reported at its position.

use std::fs;
use std::sync::Arc;

use bytes::Bytes;
use nuvale_audit::FindingKind::{Damaged, Invalid};
use nuvale_audit::Report;
use nuvale_execution::LogRecord;
use nuvale_types::fixtures::{derive_member_key, sign_submission};
use nuvale_types::{Batch, Justification, MemberId, SkipList, StreamHead, Submission};

use crate::harness::{
    Chain, DataDirectory, ENTRIES_PER_BLOCK, ENTRIES_PER_SUBMISSION, PAYLOAD_BYTES, build_genesis,
    edit_block, expect_finding, format_payload,
};

const BLOCK_COUNT: usize = 50;
/// The block that the tests change, its first position, and that of its second batch.
const BLOCK_INDEX: usize = 25;
const BLOCK_START: u64 = BLOCK_INDEX as u64 * ENTRIES_PER_BLOCK;
const BATCH_START: u64 = BLOCK_START + 2 * ENTRIES_PER_SUBMISSION;
const LAST_SUBMISSION_START: u64 = BATCH_START + ENTRIES_PER_SUBMISSION;
const ENCODED_ENTRY_BYTES: usize = Submission::ENTRY_OVERHEAD_BYTES + PAYLOAD_BYTES as usize;

fn build_chain() -> Chain {
    Chain::with_blocks(build_genesis(), BLOCK_COUNT)
}

/// Audits the log as someone would leave it who recomputes the checksums after `edit`.
fn audit_edited_records(edit: impl FnOnce(&mut Vec<LogRecord>)) -> Report {
    let chain = build_chain();
    let mut records = chain.build_records();
    edit(&mut records);
    DataDirectory::write(&chain.genesis, records).run_audit()
}

fn audit_edited_batch(edit: impl FnOnce(&mut Vec<Submission>)) -> Report {
    audit_edited_records(|records| {
        edit_block(&mut records[BLOCK_INDEX], |block| {
            let mut submissions = block.batches[1].submissions().to_vec();
            edit(&mut submissions);
            block.batches[1] = Arc::new(Batch::new(block.batches[1].header().clone(), submissions));
        });
    })
}

fn audit_edited_submission(edit: impl FnOnce(&mut Vec<u8>)) -> Report {
    audit_edited_batch(|submissions| {
        let mut encoded = submissions[1].encoded().to_vec();
        edit(&mut encoded);
        submissions[1] = Submission::decode(Bytes::from(encoded)).unwrap();
    })
}

#[test]
fn a_flipped_bit_is_located_in_the_first_a_middle_and_the_last_block() {
    let chain = build_chain();
    for position in [0, LAST_SUBMISSION_START + 1, chain.get_checkpoint().size - 1] {
        let directory = chain.write_directory();
        directory.flip_bit(format_payload("entry", position).as_bytes());
        expect_finding(directory.run_audit(), Damaged, position);
    }
}

#[test]
fn several_damaged_bytes_are_located_to_their_submission() {
    let directory = build_chain().write_directory();
    let payload = format_payload("entry", LAST_SUBMISSION_START + 1);
    directory.flip_bit(payload.as_bytes());
    directory.flip_bit(&payload.as_bytes()[1..]);
    expect_finding(directory.run_audit(), Damaged, LAST_SUBMISSION_START);
}

#[test]
fn a_flipped_bit_with_a_recomputed_checksum() {
    let report = audit_edited_submission(|encoded| *encoded.last_mut().unwrap() ^= 1);
    expect_finding(report, Invalid, LAST_SUBMISSION_START);
}

#[test]
fn a_removed_entry() {
    let report = audit_edited_submission(|encoded| {
        encoded.truncate(encoded.len() - ENCODED_ENTRY_BYTES);
        let entry_count_offset = Submission::FIXED_BYTES - 64 - 4;
        encoded[entry_count_offset] -= 1;
    });
    expect_finding(report, Invalid, LAST_SUBMISSION_START);
}

#[test]
fn reordered_entries() {
    let report = audit_edited_submission(|encoded| {
        encoded[Submission::FIXED_BYTES..].rotate_left(ENCODED_ENTRY_BYTES);
    });
    expect_finding(report, Invalid, LAST_SUBMISSION_START);
}

#[test]
fn a_removed_or_reordered_submission() {
    expect_finding(
        audit_edited_batch(|submissions| drop(submissions.remove(0))),
        Invalid,
        BATCH_START,
    );
    expect_finding(audit_edited_batch(|submissions| submissions.reverse()), Invalid, BATCH_START);
}

#[test]
fn a_removed_block() {
    let report = audit_edited_records(|records| drop(records.remove(BLOCK_INDEX)));
    expect_finding(report, Invalid, BLOCK_START);
}

#[test]
fn a_wrong_proposal_signature_or_justification() {
    for is_proposal in [true, false] {
        let report = audit_edited_records(|records| {
            edit_block(&mut records[BLOCK_INDEX], |full_block| {
                let block = Arc::make_mut(&mut full_block.block);
                let Some(Justification::Votes(votes)) = &mut block.justification else { panic!() };
                match is_proposal {
                    true => block.proposal_signature = votes[0].signature,
                    false => votes[0].signature = votes[1].signature,
                }
            });
        });
        expect_finding(report, Invalid, BLOCK_START);
    }
}

#[test]
fn a_certificate_with_a_wrong_vote_or_too_few_votes() {
    for vote_count in [6, 4] {
        let report = audit_edited_records(|records| {
            let Some(LogRecord::Certificate(certificate)) = records.last_mut() else { panic!() };
            let votes = &mut Arc::make_mut(certificate).votes;
            votes[5].signature = votes[0].signature;
            votes.truncate(vote_count);
        });
        expect_finding(report, Invalid, (BLOCK_COUNT as u64 - 1) * ENTRIES_PER_BLOCK);
    }
}

/// Every node has signed the block, so only the member's signature shows the forgery.
#[test]
fn a_certified_entry_that_its_member_did_not_sign() {
    let mut chain = Chain::with_blocks(build_genesis(), BLOCK_INDEX).end_epoch();
    let stream = chain.commits[0].blocks[0].full_block.batches[0].submissions()[0].stream();
    let header = *chain.builder.sign_next_submission(stream, &["forged"]).header();
    let other_key = derive_member_key(MemberId(3));
    let forged = Submission::sign(chain.genesis.ledger_id(), header, &["forged"], &other_key);
    let batch = chain.builder.build_batch(vec![forged.unwrap()], Vec::new());
    chain.commits.push(chain.builder.commit_batches(vec![batch]));
    let report = chain.add_blocks("entry", 3).write_directory().run_audit();
    expect_finding(report, Invalid, BLOCK_START + 1);
}

/// Every node has signed a checkpoint that holds a stream's first entries twice.
#[test]
fn a_certified_entry_with_a_used_sequence_number() {
    let mut chain = Chain::with_blocks(build_genesis(), BLOCK_INDEX);
    let stream = chain.commits[0].blocks[0].full_block.batches[0].submissions()[0].stream();
    let repeated = sign_submission(&chain.genesis, stream, StreamHead::EMPTY, &["again"]);
    let next = chain.builder.sign_next_submission(stream, &["next"]);
    let [repeated, next] = [repeated, next]
        .map(|submission| vec![chain.builder.build_batch(vec![submission], Vec::new())]);
    let execution = chain.builder.state.execute(&[], &next, SkipList::EMPTY);
    chain.commits.push(chain.builder.commit_execution(repeated, execution));
    expect_finding(chain.write_directory().run_audit(), Invalid, BLOCK_START);
}

/// Its signatures are valid, and its header has a checkpoint that its entries do not give.
#[test]
fn an_uncertified_block_with_a_wrong_checkpoint() {
    let mut chain = Chain::with_blocks(build_genesis(), BLOCK_INDEX);
    let stream = chain.commits[0].blocks[0].full_block.batches[0].submissions()[0].stream();
    let [logged, executed] = ["logged", "executed"].map(|payload| {
        let submission = chain.builder.sign_next_submission(stream, &[payload]);
        vec![chain.builder.build_batch(vec![submission], Vec::new())]
    });
    let execution = chain.builder.state.execute(&[], &executed, SkipList::EMPTY);
    chain.commits.push(chain.builder.commit_execution(logged, execution));
    let mut records = chain.build_records();
    records.pop();
    expect_finding(DataDirectory::write(&chain.genesis, records).run_audit(), Invalid, BLOCK_START);
}

/// The workers get their states from a replay that compares only each chunk's last checkpoint.
#[test]
fn a_wrong_checkpoint_within_a_later_chunk_that_the_next_block_corrects() {
    let mut chain = Chain::with_blocks(build_genesis(), 700);
    let stream = chain.commits[0].blocks[0].full_block.batches[0].submissions()[0].stream();
    let submission = chain.builder.sign_next_submission(stream, &["late"]);
    let batches = vec![chain.builder.build_batch(vec![submission], Vec::new())];
    for (logged, executed) in [(Vec::new(), &batches[..]), (batches.clone(), &[])] {
        let execution = chain.builder.state.execute(&[], executed, SkipList::EMPTY);
        chain.commits.push(chain.builder.commit_execution(logged, execution));
    }
    let report = chain.add_blocks("entry", 700).write_directory().run_audit();
    expect_finding(report, Invalid, 700 * ENTRIES_PER_BLOCK);
}

#[test]
fn a_removed_block_within_a_chunk_that_others_follow() {
    let chain = Chain::with_blocks(build_genesis(), 1700);
    let mut records = chain.build_records();
    records.remove(700);
    let report = DataDirectory::write(&chain.genesis, records).run_audit();
    expect_finding(report, Invalid, 700 * ENTRIES_PER_BLOCK);
}

/// Calls `damage` with the directory, and expects the first position of segment 2.
fn check_segment_damage(damage: impl FnOnce(&DataDirectory)) {
    let directory = build_chain().write_directory();
    let find_segment =
        |position| directory.find_bytes(format_payload("entry", position).as_bytes()).0;
    let position = (0..).find(|position| find_segment(*position) == 2).unwrap();
    damage(&directory);
    expect_finding(directory.run_audit(), Damaged, position);
}

#[test]
fn swapped_segments() {
    check_segment_damage(|directory| {
        let [second, third, temporary] = [2, 3, 999].map(|index| directory.get_segment_path(index));
        for (from, to) in [(&second, &temporary), (&third, &second), (&temporary, &third)] {
            fs::rename(from, to).unwrap();
        }
    });
}

#[test]
fn a_missing_segment_or_one_of_another_node() {
    check_segment_damage(|directory| fs::remove_file(directory.get_segment_path(2)).unwrap());
    check_segment_damage(|directory| {
        let other = build_chain().write_directory();
        fs::copy(other.get_segment_path(2), directory.get_segment_path(2)).unwrap();
    });
}
