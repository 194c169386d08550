//! Logs that are no error, however they end.

use nuvale_execution::LogRecord;
use nuvale_types::Epoch;

use crate::harness::{
    Chain, DataDirectory, ENTRIES_PER_BLOCK, PAYLOAD_BYTES, build_genesis, expect_checkpoint,
    run_audit,
};

#[test]
fn an_empty_ledger_is_valid() {
    let chain = Chain::with_blocks(build_genesis(), 0);
    expect_checkpoint(&chain.write_directory().run_audit(), chain.get_checkpoint());
}

/// The epochs are longer than one job of the thread pool, which learns of each epoch late.
#[test]
fn a_ledger_is_verified_across_epochs() {
    let chain = Chain::with_blocks(build_genesis(), 700).end_epoch().end_epoch();
    let chain = chain.add_blocks("entry", 1400);
    let report = chain.write_directory().run_audit();
    expect_checkpoint(&report, chain.get_checkpoint());
    assert_eq!(report.verified.payload_byte_count, 2100 * ENTRIES_PER_BLOCK * PAYLOAD_BYTES);
    assert_eq!(report.epochs.current().epoch(), Epoch(2));
}

#[test]
fn a_repeated_submission_is_counted_once() {
    let mut chain = Chain::with_blocks(build_genesis(), 1);
    let batches = chain.commits[0].blocks[0].full_block.batches.clone();
    chain.commits.push(chain.builder.commit_batches(batches));
    let report = chain.write_directory().run_audit();
    expect_checkpoint(&report, chain.commits[0].certificate.checkpoint());
    assert_eq!(report.verified.payload_byte_count, ENTRIES_PER_BLOCK * PAYLOAD_BYTES);
}

#[test]
fn a_discarded_block_and_an_uncertified_tail_are_left_out() {
    let prefix = Chain::with_blocks(build_genesis(), 5);
    let discarded = prefix.clone().add_blocks("discarded", 1);
    let chain = prefix.add_blocks("entry", 5);
    let mut records = chain.build_records();
    records.insert(5, LogRecord::Block(discarded.commits[5].blocks[0].full_block.clone()));
    records.pop();
    let report = DataDirectory::write(&chain.genesis, records).run_audit();
    expect_checkpoint(&report, chain.commits[8].certificate.checkpoint());
    assert_eq!(report.copies[0].uncertified_entry_count, ENTRIES_PER_BLOCK);
    assert!(report.may_be_incomplete());
}

#[test]
fn a_receipt_certifies_the_tail_of_a_crashed_node() {
    let chain = Chain::with_blocks(build_genesis(), 5);
    let mut records = chain.build_records();
    records.pop();
    let directory = DataDirectory::write(&chain.genesis, records);
    let mut audit = directory.prepare_audit();
    audit.expectations.insert(&"a bank".into(), &chain.commits[4].certificate, None).unwrap();
    let report = run_audit(audit);
    expect_checkpoint(&report, chain.get_checkpoint());
    assert_eq!(report.copies[0].uncertified_entry_count, 0);
    assert!(!report.may_be_incomplete());
}

#[test]
fn a_torn_last_write_is_noted() {
    let chain = Chain::with_blocks(build_genesis(), 5);
    let directory = chain.write_directory();
    directory.flip_bit(&chain.commits[4].certificate.votes[0].signature.0);
    let report = directory.run_audit();
    expect_checkpoint(&report, chain.commits[3].certificate.checkpoint());
    assert!(report.copies[0].has_torn_tail && report.may_be_incomplete());
}

#[test]
fn copies_of_different_lengths_agree() {
    let short = Chain::with_blocks(build_genesis(), 5);
    let long = short.clone().end_epoch().add_blocks("entry", 20);
    let directories = [&short, &long].map(Chain::write_directory);
    let mut audit = directories[0].prepare_audit();
    audit.sources.push(directories[1].open_source());
    let report = run_audit(audit);
    expect_checkpoint(&report, long.get_checkpoint());
    assert_eq!(report.copies[0].entry_count, short.get_checkpoint().size);
}

#[test]
fn a_missing_segment_before_a_preallocated_one_does_not_pass_as_complete() {
    // Every block is certified, so that no uncertified entry marks the copy as incomplete.
    let chain = Chain::with_blocks(build_genesis(), 1);
    let mut records = chain.build_records();
    records.extend(vec![records[1].clone(); 200]);
    let directory = DataDirectory::write(&chain.genesis, records);
    let preallocated = std::fs::File::options().write(true).open(directory.get_segment_path(2));
    preallocated.unwrap().set_len(nuvale_storage::LogOffset::START.byte.into()).unwrap();
    let later_paths = (3..).map(|index| directory.get_segment_path(index));
    for path in later_paths.take_while(|it| it.exists()).chain([directory.get_segment_path(1)]) {
        std::fs::remove_file(path).unwrap();
    }
    let report = directory.run_audit();
    assert!(report.may_be_incomplete() || report.outcome.is_err(), "{report:?}");
}

#[test]
fn a_data_directory_that_is_cut_between_two_records_does_not_pass_as_complete() {
    let chain = Chain::with_blocks(build_genesis(), 2);
    let records = chain.commits.iter().flat_map(|commit| commit.iter_records()).collect();
    let directory = DataDirectory::write(&chain.genesis, records);
    assert!(!directory.run_audit().may_be_incomplete());
    let log = nuvale_storage::LogReader::open(&directory.get_path()).unwrap();
    let (offset, _) = log.scan_segment(0).into_headers().last().unwrap().unwrap();
    let segment = std::fs::File::options().write(true).open(directory.get_segment_path(0));
    segment.unwrap().set_len(offset.byte.into()).unwrap();
    let report = directory.run_audit();
    expect_checkpoint(&report, chain.commits[0].certificate.checkpoint());
    assert!(report.may_be_incomplete());
}

#[test]
fn discarded_blocks_do_not_hide_the_gap_before_a_joined_part() {
    let prefix = Chain::with_blocks(build_genesis(), 20);
    let chain = prefix.clone().add_blocks("entry", 20);
    let joined = DataDirectory::write(&chain.genesis, chain.build_records().split_off(22));
    let open_after_tail = |label, is_committed: bool| {
        let mut records = prefix.clone().add_blocks(label, 2).build_records();
        records.truncate(records.len() - usize::from(!is_committed));
        let directory = DataDirectory::write(&chain.genesis, records);
        directory.add_joined_part(&joined);
        let ledger_id = chain.genesis.ledger_id();
        let source = nuvale_audit::DirectorySource::open(&directory.get_path(), ledger_id);
        source.map(|_| run_audit(directory.prepare_audit()))
    };
    expect_checkpoint(&open_after_tail("entry", false).unwrap(), chain.get_checkpoint());
    assert!(open_after_tail("forked", true).unwrap().outcome.is_err());
    let result = open_after_tail("discarded", false);
    assert!(matches!(result, Err(nuvale_storage::StorageError::MissingHistory)), "{result:?}");
}

#[test]
fn padding_before_a_joined_part_leaves_a_gap_unless_its_first_blocks_are_logged_again() {
    let prefix = Chain::with_blocks(build_genesis(), 20);
    let chain = prefix.clone().add_blocks("entry", 50);
    let open_with_joined_records = |records: &[LogRecord]| {
        let certificate = prefix.build_records().pop().unwrap();
        let joined = DataDirectory::write(&chain.genesis, [&[certificate], records].concat());
        convert_first_record_to_padding(&joined);
        let mut earlier_records = prefix.clone().add_blocks("discarded", 2).build_records();
        earlier_records.pop();
        let directory = DataDirectory::write(&chain.genesis, earlier_records);
        directory.add_joined_part(&joined);
        nuvale_audit::DirectorySource::open(&directory.get_path(), chain.genesis.ledger_id()).err()
    };
    let records = chain.build_records();
    let error = open_with_joined_records(&[&records[22..60], &records[20..]].concat());
    assert!(error.is_none(), "{error:?}");
    let error = open_with_joined_records(&records[22..]);
    assert!(matches!(error, Some(nuvale_storage::StorageError::MissingHistory)), "{error:?}");
}

/// Simulates the repair of a damaged record that is no committed block. The body stays.
fn convert_first_record_to_padding(directory: &DataDirectory) {
    let mut bytes = std::fs::read(directory.get_segment_path(0)).unwrap();
    let log_id = nuvale_storage::LogReader::open(&directory.get_path()).unwrap().log_id();
    let offset = nuvale_storage::LogOffset::START;
    let header = &mut bytes[offset.byte as usize..][..16];
    header[0] = nuvale_storage::RecordKind::Padding as u8;
    let location = nuvale_types::encoding::encode(&(log_id, offset));
    let checksum = crc_fast::crc32_iscsi(&[&location[..], &header[..12]].concat());
    header[12..].copy_from_slice(&checksum.to_le_bytes());
    std::fs::write(directory.get_segment_path(0), bytes).unwrap();
}
