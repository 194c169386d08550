//! How many copies the archives of several nodes are.

use nuvale_types::{ArchiveId, count_independent_copies};
use object_store::local::LocalFileSystem;

use super::*;

/// The node has evicted files to `directory`. For an S3 URL, that simulates the server.
fn open_node(tiers: &Tiers, node_name: &str, url: Option<&str>, directory: &Path) -> TestNode {
    let options = tiers.change_options(|archive| {
        archive.node_name = node_name.into();
        archive.url = url.map_or(format!("file://{}", directory.display()), String::from);
        if url.is_some() {
            archive.store = Some(Arc::new(LocalFileSystem::new_with_prefix(directory).unwrap()));
        }
        initialize_archive(build_genesis().ledger_id(), archive).unwrap();
    });
    let mut node = tiers.open(options);
    super::backups::commit_missing_blocks(&mut node, &History::with_blocks(400));
    tiers.wait_until_evicted(&[SEGMENT]);
    node
}

fn get_archive_id(node: &TestNode) -> Option<ArchiveId> {
    let archive_id = node.storage.ledger.find_archive_id().unwrap();
    assert_eq!(get_status(node).archive_id, archive_id);
    archive_id
}

#[test]
fn nodes_count_once_exactly_if_they_share_a_directory_or_a_server() {
    for url in [None, Some("s3://ledger/archive")] {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let link_path = directories[1].path().join("link");
        std::os::unix::fs::symlink(directories[0].path(), &link_path).unwrap();
        let [first, shared, separate] = [directories[0].path(), &link_path, directories[1].path()]
            .map(|path| get_archive_id(&open_node(&Tiers::new(), "node-0", url, path)));
        assert_eq!(count_independent_copies([first, shared]), 1);
        assert_eq!(count_independent_copies([first, shared, separate]), 2);
    }
}

#[test]
fn prefixes_of_one_bucket_count_once() {
    let server = tempfile::tempdir().unwrap();
    let archive_ids = ["s3://ledger/0", "s3://ledger/1"]
        .map(|url| get_archive_id(&open_node(&Tiers::new(), "node-0", Some(url), server.path())));
    assert_eq!(count_independent_copies(archive_ids), 1);
}

/// The first node's requests hang, so it reports what it has read before each change.
#[test]
fn a_shared_directory_counts_once_after_its_lowest_prefix_and_its_instance_id_change() {
    let (tiers, directory) = ([(); 2].map(|()| Tiers::new()), tempfile::tempdir().unwrap());
    let first = open_node(&tiers[0], "node-0", None, directory.path());
    let second = open_node(&tiers[1], "node-1", None, directory.path());
    tiers[0].store.set_hook(|_, _| Response::Hang);
    let count_copies =
        |second| count_independent_copies([&first, second].map(|it| get_status(it).archive_id));
    let id_path = directory.path().join("instance-id");
    fs::create_dir(directory.path().join("node-0-0000000000000000")).unwrap();
    fs::remove_file(&id_path).unwrap();
    wait_for_fault(&second, ArchiveFault::Foreign);
    assert_eq!(count_copies(&second), 1);

    create_archive(directory.path(), "node-1");
    wait_until("the outage ends", || get_status(&second).unreachable_since.is_none());
    assert_eq!(get_archive_id(&second), get_status(&first).archive_id);

    fs::write(id_path, "replaced").unwrap();
    wait_until("the archive is unidentified", || {
        get_status(&second).archive_id == Some(ArchiveId::default())
    });
    assert_eq!(count_copies(&second), 1);
}

#[test]
fn a_copy_of_a_shared_directory_counts_separately_once_it_is_initialized_anew() {
    let tiers = Tiers::with_history();
    let original = get_archive_id(&open_node(&tiers, "node-0", None, &tiers.get_archive_path()));
    let copy = copy_directory(&tiers.get_archive_path());
    let get_copy_id = || get_archive_id(&open_node(&tiers, "node-0", None, copy.path()));
    assert_eq!(count_independent_copies([original, get_copy_id()]), 1);
    for name in ["instance-id", OWNER_OBJECT] {
        fs::remove_file(copy.path().join(name)).unwrap();
    }
    assert_eq!(count_independent_copies([original, get_copy_id()]), 2);
}
