//! Several clusters that share one epoch file.

use std::sync::Barrier;

use nuvale_api::epoch_file::{extend_epoch_file, extend_from_file};
use nuvale_client::EpochChain;

use crate::mock::MockCluster;

#[tokio::test]
async fn concurrent_writers_leave_the_newest_epoch_in_the_file() {
    let (mock, directory) = (MockCluster::start().await, tempfile::tempdir().unwrap());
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
    }
}
