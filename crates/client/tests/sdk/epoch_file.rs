//! Several clusters that share one epoch file.

use std::sync::Barrier;

use nuvale_api::epoch_file::{extend_epoch_file, extend_from_file};
use nuvale_client::EpochChain;

use crate::mock::MockCluster;

#[tokio::test]
async fn concurrent_writers_leave_the_newest_epoch_in_the_file() {
    check_concurrent_writers(&tempfile::tempdir().unwrap()).await;
}

/// A node locks its data directory.
#[tokio::test]
async fn concurrent_writers_need_no_lock_on_the_directory() {
    let directory = tempfile::tempdir().unwrap();
    let lock = std::fs::File::open(directory.path()).unwrap();
    lock.lock().unwrap();
    check_concurrent_writers(&directory).await;
}

async fn check_concurrent_writers(directory: &tempfile::TempDir) {
    let mock = MockCluster::start().await;
    let chains = [1000, 2000, 3000].map(|max_entry_bytes| {
        let (mut configuration, mut ledger) = (mock.genesis.clone(), mock.lock_ledger());
        configuration.limits.max_entry_bytes = max_entry_bytes;
        ledger.change_configuration(configuration);
        EpochChain::clone(ledger.chain.state.epochs())
    });
    for round_index in 0..30 {
        let path = directory.path().join(format!("{round_index}.epochs.json"));
        let barrier = Barrier::new(chains.len());
        std::thread::scope(|scope| {
            for epochs in &chains {
                scope.spawn(|| {
                    barrier.wait();
                    extend_epoch_file(&path, epochs).unwrap();
                });
            }
        });
        let mut saved = EpochChain::new(mock.genesis.clone()).unwrap();
        extend_from_file(&mut saved, &path).unwrap();
        assert_eq!(saved.proofs().len(), chains.len(), "round {round_index}");
        assert_eq!(directory.path().read_dir().unwrap().count(), round_index + 1);
    }
}
