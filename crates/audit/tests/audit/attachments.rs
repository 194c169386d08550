//! S3: the last blocks of a crashed node, which only its counter file has.

use std::os::unix::net::UnixStream;
use std::sync::Arc;

use nuvale_enclave::{Enclave, Request, Response, read_frame, write_frame};
use nuvale_execution::fixtures::Branch;
use nuvale_execution::{Attachment, FullBlock, LogRecord};
use nuvale_types::encoding::encode;
use nuvale_types::fixtures::derive_enclave_key;
use nuvale_types::{NodeId, Signature, View};

use crate::harness::{DataDirectory, build_genesis};

/// Audits a node whose enclave has `attached`, after an attachment that does not decode.
fn count_audited_entries(logged: &[Arc<FullBlock>], attached: &[Arc<FullBlock>]) -> u64 {
    let (genesis, records) = (build_genesis(), logged.iter().cloned().map(LogRecord::Block));
    let directory = DataDirectory::write(&genesis, records.collect());
    let (key, path) = (derive_enclave_key(NodeId(0)), directory.get_path().join("../enclave"));
    let enclave = Enclave::open(key, genesis.ledger_id(), false, &path).unwrap();
    let (host, server) = UnixStream::pair().unwrap();
    std::thread::spawn(move || enclave.serve_connection(&server));
    let logged_height = logged.iter().map(|block| block.id.height).max().unwrap_or_default();
    let request = Request::Vote { headers: vec![attached[0].block.header], vote_count: 1 };
    for attachment in [vec![1], encode(&Attachment { logged_height, blocks: attached.into() })] {
        write_frame(&host, &request).and_then(|()| borsh::to_writer(&host, &attachment)).unwrap();
        assert!(matches!(read_frame(&host), Ok(Response::Signed { .. })));
    }
    let report = directory.run_audit();
    assert!(report.outcome.is_ok(), "{:?}", report.outcome);
    report.copies[0].entry_count + report.copies[0].uncertified_entry_count
}

#[test]
fn the_attached_blocks_continue_every_prefix_of_a_log_with_a_leader_change() {
    let base = Branch::new(build_genesis()).add_entries(&["a"]);
    let discarded = ["x", "y", "z"]
        .into_iter()
        .fold(base.clone(), |branch, payload| branch.add_pipelined_entry(payload));
    let continued = base.enter_view(View(2)).add_entries(&["b", "c", "d", "e"]);
    let blocks =
        Vec::from_iter(discarded.iter_full_blocks().chain(continued.iter_full_blocks().skip(1)));
    let counts = Vec::from_iter(
        (0..blocks.len()).map(|count| count_audited_entries(&blocks[..count], &blocks)),
    );
    assert_eq!(counts, [5; 8]);
}

#[test]
fn an_attached_block_with_an_invalid_signature_is_ignored_with_its_descendants() {
    let branch = Branch::new(build_genesis()).add_entries(&["a", "b", "c", "d"]);
    let mut blocks = Vec::from_iter(branch.iter_full_blocks());
    Arc::make_mut(&mut Arc::make_mut(&mut blocks[2]).block).proposal_signature = Signature::ZERO;
    assert_eq!(count_audited_entries(&blocks[..1], &blocks), 2);
}
