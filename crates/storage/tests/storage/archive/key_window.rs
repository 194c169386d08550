//! An archived snapshot has the key window.

use super::*;
use crate::key_window::{KEYED_HISTORY, assert_key_window, build_keyed_genesis};

#[test]
fn a_node_without_its_window_files_takes_the_window_from_an_archived_snapshot() {
    let tiers = Tiers { root: tempfile::tempdir().unwrap(), store: FaultyStore::new() };
    fs::create_dir(tiers.get_data_path("")).unwrap();
    fs::create_dir(tiers.get_archive_path()).unwrap();
    let archive_options = ArchiveOptions::new(tiers.get_url(), "node-0".into());
    initialize_archive(build_keyed_genesis().ledger_id(), &archive_options).unwrap();
    let open_node = || {
        let options = tiers.change_options(|archive| archive.scrub_bytes_per_second = Some(0));
        TestNode::open_with_genesis(&tiers.get_data_path(""), build_keyed_genesis(), options)
    };
    let (mut node, mut history) = (open_node(), KEYED_HISTORY.clone());
    history.commits.chunks(20).for_each(|commits| node.commit(commits));
    // No later block has a key, so the window can only come from a snapshot.
    let keyed_segment = node.storage.ledger.get_log_end().segment;
    let snapshot_index = keyed_segment / 16 + 1;
    let snapshot_path = tiers.get_object_path(&format!("snapshots/{snapshot_index:010}.snapshot"));
    let mut add_blocks = |node: &mut TestNode| {
        history.add_blocks(20);
        node.commit(node.get_missing(&history));
    };
    while node.storage.ledger.get_log_end().segment < 16 * snapshot_index + 10 {
        add_blocks(&mut node);
    }
    wait_until("a later snapshot is archived", || {
        add_blocks(&mut node);
        let is_archived = snapshot_path.exists();
        is_archived
            || snapshot_path.with_file_name(format!("{:010}.snapshot", snapshot_index + 1)).exists()
    });
    drop(node);

    for entry in fs::read_dir(tiers.get_data_path("index")).unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with("window-") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    let requested_paths = Arc::new(Mutex::new(Vec::new()));
    let paths = requested_paths.clone();
    tiers.store.set_hook(move |_, path| {
        paths.lock().push(path.to_owned());
        Response::Normal
    });
    let node = open_node();
    assert_key_window(&history, &node.storage.recovered.state);
    assert!(!requested_paths.lock().iter().any(|path| path.ends_with(SEGMENT)));
}
