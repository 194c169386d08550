use nuvale_types::Digest;
use nuvale_types::fixtures::build_configuration;

use super::*;

#[test]
fn concurrent_writers_keep_the_highest_checkpoint_of_each_ledger() {
    let directory = tempfile::tempdir().unwrap();
    let ledgers =
        [4, 5].map(|node_count| EpochChain::new(build_configuration(node_count, 1)).unwrap());
    let open = |epochs: &EpochChain| CheckpointFile {
        // These checkpoints have no certificate, so they cannot become pending records.
        lock_timeout: Duration::from_secs(3600),
        ..CheckpointFile::new(&directory.path().join("file"), epochs.ledger_id()).unwrap()
    };
    std::thread::scope(|scope| {
        for size in (1..=16).rev() {
            let epochs = &ledgers[size as usize % 2];
            let checkpoint = Checkpoint { size, root: Digest::ZERO };
            let highest = TrustedCheckpoint { checkpoint, certificate: None };
            scope.spawn(move || open(epochs).advance(&highest, &[], epochs).unwrap());
        }
    });
    assert_eq!(
        ledgers.map(|mut epochs| open(&epochs).load(&mut epochs).unwrap()[0].checkpoint.size),
        [16, 15]
    );
}
