//! A start reads back the chain of an old vote for which the log has no proof.

use nuvale_execution::LogRecord;
use nuvale_types::Height;
use tempfile::tempdir;

use crate::harness::*;

#[test]
fn the_chain_of_a_committed_or_discarded_vote_is_restored() {
    let mut history = History::with_blocks(10);
    let mut fork = history.clone();
    fork.add_entries(build_stream(0, 7), &["discarded"]);
    let mut records: Vec<_> = history.commits.iter().flat_map(build_records).collect();
    records.extend(fork.iter_blocks().skip(10).map(|block| LogRecord::Block(block.clone())));
    history.add_blocks(300);
    records.extend(history.commits[10..].iter().flat_map(build_records));
    let directory = tempdir().unwrap();
    TestNode::open(directory.path(), build_options()).append(records).unwrap();
    let node = TestNode::open(directory.path(), build_options());

    // The replay yields the heights from 118 on.
    for (branch, prepared_height, vote_height) in
        [(&history, 0, 12), (&fork, 8, 11), (&history, 110, 125)]
    {
        let chain: Vec<_> = branch.iter_blocks().take(vote_height).skip(prepared_height).collect();
        let mut recovered = node.storage.recovered.clone();
        assert!(!recovered.recent_blocks.contains(&chain[0].block));
        let (vote, prepared_height) = (chain.last().unwrap().id, Height(prepared_height as u64));
        node.storage.ledger.restore_vote_chain(&mut recovered, vote, prepared_height).unwrap();
        assert!(chain.iter().all(|it| recovered.recent_blocks.contains(&it.block)), "{vote:?}");
    }
}
