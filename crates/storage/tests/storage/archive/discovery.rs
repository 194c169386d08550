//! Which copies a reader without a manifest finds in an archive.

use std::ops::Range;

use super::*;

static BLOCKS: LazyLock<History> = LazyLock::new(|| History::with_blocks(300));

/// A prefix in an archive has the layout of a data directory.
fn write_prefix(archive: &TempDir, name: &str, commit_indexes: &[Range<usize>]) {
    let options = StorageOptions { segment_bytes: 16 << 10, ..build_options() };
    let mut node = TestNode::open(&archive.path().join(name), options);
    let commits = commit_indexes.iter().flat_map(|indexes| &BLOCKS.commits[indexes.clone()]);
    node.append(commits.flat_map(build_records).collect()).unwrap();
}

fn open_copies(
    archive: &TempDir,
    prefix: &str,
) -> Result<Vec<(String, Vec<LogReader>)>, StorageError> {
    let url = format!("file://{}/", archive.path().display());
    let copies = LogReader::open_archived_copies(&format!("{url}{prefix}"))?;
    Ok(copies.into_iter().map(|(name, parts)| (name.replace(&url, ""), parts)).collect())
}

fn list_copy_names(archive: &TempDir, prefix: &str) -> Vec<String> {
    open_copies(archive, prefix).unwrap().into_iter().map(|(name, _)| name).collect()
}

fn write_archive(prefixes: &[(&str, Range<usize>)]) -> TempDir {
    let archive = tempfile::tempdir().unwrap();
    for (name, commit_indexes) in prefixes {
        write_prefix(&archive, name, std::slice::from_ref(commit_indexes));
    }
    archive
}

const FIRST: &str = "node-3-000000000000000a";
const JOINED: &str = "node-3-joined-000000000000000b";
const OTHER_NODE: &str = "node-30-000000000000000c";
/// Of the same node after the loss of its disk. It sorts before `FIRST`.
const NEW_FIRST: &str = "node-3-0000000000000001";

#[test]
fn a_joined_part_after_a_gap_is_an_error_that_names_it() {
    let archive = write_archive(&[(FIRST, 0..40), (JOINED, 50..300), (OTHER_NODE, 0..300)]);
    for prefix in ["", FIRST, JOINED] {
        let error = open_copies(&archive, prefix).unwrap_err();
        assert!(error.to_string().contains(JOINED), "{error}");
    }
    assert_eq!(list_copy_names(&archive, OTHER_NODE), [OTHER_NODE]);
}

#[test]
fn any_prefix_of_a_joined_node_selects_all_its_parts() {
    let archive = write_archive(&[(FIRST, 0..50), (JOINED, 50..300), (OTHER_NODE, 0..300)]);
    for prefix in [FIRST, JOINED] {
        assert_eq!(list_copy_names(&archive, prefix), [format!("{FIRST} and {JOINED}")]);
    }
}

#[test]
fn a_joined_part_continues_the_first_part_that_ends_at_it() {
    let archive = write_archive(&[(FIRST, 0..50), (JOINED, 50..250), (NEW_FIRST, 0..300)]);
    assert_eq!(list_copy_names(&archive, ""), [NEW_FIRST.into(), format!("{FIRST} and {JOINED}")]);
}

#[test]
fn a_joined_part_without_its_own_history_follows_the_start_of_a_longer_one() {
    let archive = write_archive(&[(JOINED, 50..250), (NEW_FIRST, 0..300)]);
    let count_blocks = |part: &LogReader| {
        part.scan_existing_segments(LogOffset::START).unwrap().into_headers().count()
    };
    let copies = open_copies(&archive, "").unwrap();
    let block_counts: Vec<Vec<_>> =
        copies.iter().map(|(_, parts)| parts.iter().map(count_blocks).collect()).collect();
    assert_eq!(block_counts[0], [300]);
    assert!(matches!(block_counts[1][..], [50..120, 200]), "{block_counts:?}");
}

#[test]
fn a_repaired_joined_part_may_start_with_blocks_that_precede_their_parents() {
    let archive = write_archive(&[(FIRST, 0..50)]);
    write_prefix(&archive, JOINED, &[60..63, 50..100]);
    assert_eq!(list_copy_names(&archive, ""), [format!("{FIRST} and {JOINED}")]);
}

#[test]
fn an_unreadable_directory_is_an_error_only_if_it_has_the_name_of_a_copy() {
    let archive = write_archive(&[(FIRST, 0..50)]);
    // Permissions do not bind root, but a loop of links fails the listing for every user.
    let add_unreadable_directory = |name| {
        let path = archive.path().join(name);
        fs::create_dir(&path).unwrap();
        std::os::unix::fs::symlink("loop", path.join("loop")).unwrap();
    };
    add_unreadable_directory("lost+found");
    assert_eq!(list_copy_names(&archive, ""), [FIRST]);
    add_unreadable_directory(OTHER_NODE);
    assert!(open_copies(&archive, "").is_err());
}

#[test]
fn a_gap_before_a_joined_part_of_another_disk_does_not_fail_a_selected_prefix() {
    let archive = write_archive(&[(FIRST, 0..40), (JOINED, 50..300)]);
    fs::create_dir(archive.path().join(NEW_FIRST)).unwrap();
    fs::write(archive.path().join(NEW_FIRST).join("ledger-id"), "marker").unwrap();
    assert_eq!(list_copy_names(&archive, FIRST), [FIRST]);
    for prefix in ["", JOINED] {
        let error = open_copies(&archive, prefix).unwrap_err();
        assert!(error.to_string().contains(JOINED), "{error}");
    }
}
