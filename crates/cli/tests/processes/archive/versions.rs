//! Data directories and archives that earlier versions wrote.

use std::path::Path;

use nuvale_api::files::read_cluster_file;
use nuvale_storage::{ArchiveOptions, ArchiveStatus, Leaf, Storage, StorageOptions};
use nuvale_testkit::local_cluster::copy_directory;
use nuvale_types::{Committee, Receipt};
use serde_json::Value;
use tempfile::TempDir;

use super::*;

struct Fixture(TempDir);

impl Fixture {
    fn copy(name: &str) -> Self {
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name);
        let directory = tempfile::tempdir().unwrap();
        copy_directory(&source, directory.path()).unwrap();
        Self(directory)
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn get_url(&self) -> String {
        format!("file://{}", self.get_path("archive").display())
    }

    fn read_json_lines(&self, name: &str) -> Vec<Value> {
        let text = fs::read_to_string(self.get_path(name)).unwrap();
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    async fn open_and_wait(&self, is_done: impl Fn(ArchiveStatus) -> bool) -> Storage {
        let archive = ArchiveOptions::new(self.get_url(), "node-0".into());
        let genesis = read_cluster_file(self.get_path("cluster.toml")).unwrap();
        let genesis = Committee::from_genesis(genesis).unwrap();
        fs::create_dir_all(self.get_path("archive")).unwrap();
        nuvale_storage::initialize_archive(genesis.ledger_id(), &archive).unwrap();
        let options =
            StorageOptions::from_archive(ArchiveOptions { max_local_bytes: 0, ..archive });
        let storage = nuvale_storage::open(&self.get_path("data"), genesis, options, drop).unwrap();
        let get_status = || storage.ledger.get_status().archive.unwrap();
        wait_until("the archiver has run", async || is_done(get_status())).await;
        storage
    }

    async fn assert_audit_equals(&self, source: [&str; 2], line_index: usize) {
        let audit = Invocation::new("audit --json --cluster cluster.toml").with_arguments(source);
        let actual = audit.with_working_directory(self.0.path()).read_json().await;
        for field in ["entry_count", "root", "payload_byte_count"] {
            assert_eq!(actual[0][field], self.read_json_lines("audit.json")[line_index][field]);
        }
    }

    async fn assert_complete(&self, storage: &Storage) {
        let size = self.read_json_lines("audit.json")[0]["entry_count"].as_u64().unwrap();
        let (reader, mut leaves) = (storage.ledger.get_reader(), Vec::new());
        while (leaves.len() as u64) < size {
            let positions = leaves.len() as u64..size;
            leaves.extend(reader.read_leaves(positions, 1 << 20, |_, _| true).unwrap());
        }
        for line in self.read_json_lines("receipts.jsonl") {
            let Receipt { position, entry, .. } = serde_json::from_value(line).unwrap();
            assert_eq!(leaves[position.0 as usize], Leaf::Entry(entry));
        }
        self.assert_audit_equals(["--data-dir", "data"], 0).await;
    }
}

#[tokio::test]
async fn a_version_1_data_directory_archives_and_reads_back_whole() {
    let fixture = Fixture::copy("version-1");
    fixture.open_and_wait(|status| status.evicted_file_total > 0).await;
    assert!(!fixture.get_path("data").join(FIRST_SEGMENT).exists());
    fixture.assert_complete(&fixture.open_and_wait(|_| true).await).await;
}

#[tokio::test]
async fn a_version_2_archive_opens_whole_and_continues_after_its_initialization() {
    let fixture = Fixture::copy("version-2-archive");
    fixture.assert_audit_equals(["--archive", &fixture.get_url()], 1).await;
    let has_saved_url = || {
        let manifest = fs::read(fixture.get_path("data/log/archive.manifest")).unwrap();
        String::from_utf8_lossy(&manifest).contains(&fixture.get_url())
    };
    let is_done = |status: ArchiveStatus| status.scrub_pass_total > 0 && has_saved_url();
    let storage = fixture.open_and_wait(is_done).await;
    assert_eq!(storage.ledger.get_status().archive.unwrap().damaged_file_count, 0);
    fixture.assert_complete(&storage).await;
}
