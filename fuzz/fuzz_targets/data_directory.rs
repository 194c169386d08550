//! Opens a data directory with altered files. It may lose entries, and never returns a wrong one.
#![no_main]

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, mpsc};

use libfuzzer_sys::fuzz_target;
use nuvale_fuzz::{GENESIS, Mutation, RECORDS, SAMPLE_CHAIN};
use nuvale_storage::{Leaf, Storage, StorageError, StorageOptions};
use walkdir::WalkDir;

struct Sample {
    files: Vec<(PathBuf, Vec<u8>)>,
    leaves: Vec<Leaf>,
}

fn open_storage(
    directory: &Path,
    on_durable: impl FnMut(Result<u64, StorageError>) + Send + 'static,
) -> Result<Storage, StorageError> {
    let options = StorageOptions {
        segment_bytes: 4096,
        direct_io: false,
        snapshot_interval_bytes: 1,
        scrub_bytes_per_second: Some(0),
        ..StorageOptions::default()
    };
    nuvale_storage::open(directory, GENESIS.clone(), options, on_durable)
}

fn read_leaves(storage: &Storage) -> Result<Vec<Leaf>, StorageError> {
    let size = storage.ledger.get_certificate().map_or(0, |known| known.checkpoint().size);
    storage.ledger.get_reader().read_leaves(0..size, usize::MAX, |_, _| true)
}

static SAMPLE: LazyLock<Sample> = LazyLock::new(|| {
    let directory = tempfile::tempdir().unwrap();
    let (sender, durable_counts) = mpsc::channel();
    let mut storage =
        open_storage(directory.path(), move |count| drop(sender.send(count))).unwrap();
    storage.log.append(RECORDS.clone());
    while durable_counts.recv().unwrap().unwrap() < RECORDS.len() as u64 {}
    for commit in &SAMPLE_CHAIN.0 {
        storage.ledger_writer.apply_commit(commit).unwrap();
    }
    let leaves = read_leaves(&storage).unwrap();
    drop(storage);
    let paths = WalkDir::new(&directory).sort_by_file_name().into_iter();
    let paths = paths.map(|entry| entry.unwrap().into_path()).filter(|path| path.is_file());
    let read_file = |path: PathBuf| {
        (path.strip_prefix(&directory).unwrap().to_owned(), fs::read(&path).unwrap())
    };
    Sample { files: paths.map(read_file).collect(), leaves }
});

fuzz_target!(|mutations: Vec<Mutation>| {
    let directory = tempfile::tempdir().unwrap();
    let write_file = |path: &Path, bytes: &[u8]| {
        let path = directory.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    };
    SAMPLE.files.iter().for_each(|(path, bytes)| write_file(path, bytes));
    for mutation in mutations {
        let (path, bytes) = mutation.select_sample(&SAMPLE.files);
        write_file(path, &mutation.alter_bytes(bytes));
    }
    if let Ok(leaves) = open_storage(directory.path(), drop).and_then(|it| read_leaves(&it)) {
        assert!(SAMPLE.leaves.starts_with(&leaves), "{leaves:?}");
    }
});
