//! Nodes may end an epoch at different heights (C3).

use nuvale_execution::LogRecord;
use nuvale_execution::fixtures::{Branch, ChainBuilder};
use nuvale_types::fixtures::sign_configuration_record;
use nuvale_types::{ControlRecord, Epoch, Height};
use tempfile::tempdir;

use crate::harness::*;

#[test]
fn a_logged_block_above_the_end_of_its_epoch_is_available_for_a_peers_repair() {
    let genesis = build_genesis();
    let record = sign_configuration_record(&genesis, genesis.configuration().clone());
    let branch = Branch::new(genesis.clone())
        .add_control_record(ControlRecord::Configuration(record.into()))
        .add_pipelined_entry("skipped");
    let [last, uncommitted] = [0, 1].map(|index| &branch.blocks[index].full_block);
    let mut builder = ChainBuilder::new(genesis);
    let mut records = Vec::from_iter(builder.commit_batches(last.batches.clone()).iter_records());
    records.insert(1, LogRecord::Block(uncommitted.clone()));
    records.extend(builder.commit_batches(Vec::new()).iter_records());
    let directory = tempdir().unwrap();
    TestNode::open(directory.path(), build_options()).append(records).unwrap();

    let node = TestNode::open(directory.path(), build_options());
    let read_block = |(epoch, height)| {
        let stored = node.storage.ledger.read_block_after_epoch_end(Epoch(epoch), Height(height));
        stored.unwrap().map(|stored| stored.block)
    };
    assert_eq!(read_block((0, 2)), Some(uncommitted.block.clone()));
    assert_eq!(
        [(0, 0), (0, 1), (0, 3), (1, 2), (u64::MAX, 2)].map(read_block),
        [const { None }; 5]
    );
}
