//! Whether a node with an archive counts as a complete copy.

use nuvale_types::Digest;

use super::*;

#[test]
fn a_challenge_fails_without_the_archive_although_it_samples_no_archived_entry() {
    let tiers = Tiers::with_history();
    let unmounted = tiers.root.path().join("unmounted");
    // The second node has no archiver.
    for options in [tiers.build_options(), build_options()] {
        let node = tiers.open(options);
        let answer = || node.storage.ledger.get_reader().answer_challenge(Digest::ZERO, 0);
        answer().unwrap();
        fs::rename(tiers.get_archive_path(), &unmounted).unwrap();
        assert!(matches!(answer(), Err(StorageError::Archive(_))));
        fs::rename(&unmounted, tiers.get_archive_path()).unwrap();
    }
}

#[test]
fn a_damaged_object_counts_after_a_restart_until_it_is_restored() {
    let tiers = Tiers::with_history();
    flip_bit(&tiers.get_object_path(SEGMENT), 5000);
    // Without the marker, the archiver starts no restoration.
    tiers.store.set_hook(|_, path| match path.ends_with("ledger-id") {
        true => Response::Hang,
        false => Response::Normal,
    });
    assert_read_fails(&tiers.open(tiers.build_options()), ArchiveFault::Altered);
    assert_eq!(get_status(&tiers.open(tiers.build_options())).damaged_file_count, 1);

    tiers.store.set_hook(|_, _| Response::Normal);
    restore_from_peers(&tiers.open(tiers.build_options()), 1);
    tiers.store.set_hook(|_, _| Response::Hang);
    assert_eq!(get_status(&tiers.open(tiers.build_options())).damaged_file_count, 0);
}
