use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use nuvale_execution::Commit;
use nuvale_execution::fixtures::ChainBuilder;
use nuvale_storage::StorageOptions;
use nuvale_types::fixtures::build_committee;
use nuvale_types::{Epoch, Height, MemberId, StreamId, StreamKey};

use super::expect_failure;

const FIRST_SEGMENT: &str = "log/0000000000.segment";

#[tokio::test]
async fn adjacent_blocks_are_repaired_although_their_rows_are_damaged_in_two_tables() {
    expect_failure(async {
        let (directory, genesis) = (tempfile::tempdir().unwrap(), build_committee(4, 1));
        let mut builder = ChainBuilder::new(genesis.clone());
        let stream = StreamKey { member_id: MemberId(0), stream_id: StreamId(0) };
        let commits = Vec::from_iter((0..500).map(|_| builder.commit_entries(stream, &["entry"])));
        let open_storage = || {
            let options = StorageOptions { snapshot_interval_bytes: 0, ..Default::default() };
            nuvale_storage::open(directory.path(), genesis.clone(), options, drop).unwrap()
        };
        open_storage().log.append(commits.iter().flat_map(Commit::iter_records).collect());
        // This start writes the tables and the snapshot.
        drop(open_storage());
        for (name, offset, length) in [
            (FIRST_SEGMENT, 4096, 8192),
            ("index/blocks.table", 0, 8),
            ("index/submissions.table", 0, 8),
        ] {
            let file = File::options().write(true).open(directory.path().join(name)).unwrap();
            file.write_all_at(&vec![0xff; length], offset).unwrap();
        }
        let storage = open_storage();
        let ledger = &storage.ledger;
        ledger.read_blocks(Epoch(0), Height(10), 0).unwrap_err();
        let deadline = Instant::now() + Duration::from_secs(15);
        while ledger.get_status().has_local_damage() && Instant::now() < deadline {
            for (_, height) in ledger.list_damaged_blocks(None, usize::MAX) {
                ledger.repair_block(&commits[height.0 as usize - 1].blocks[0].full_block).ok();
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        !ledger.get_status().has_local_damage()
    })
    .await;
}
