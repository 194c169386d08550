//! The evidence that `nuvale audit` saves for two logs that fork.

#[allow(dead_code)]
#[path = "../../../audit/tests/audit/harness.rs"]
mod harness;

use std::fs::{self, File};

use nuvale_api::epoch_file::{extend_epoch_file, get_epoch_file};
use nuvale_api::files::write_cluster_file;
use tempfile::TempDir;

use self::harness::{Chain, DataDirectory, build_genesis};
use crate::support::{EXECUTABLE, Invocation};

/// Forks in epoch 1, which each side then ends. The auditor has the epochs of one side.
struct Fork {
    auditor_directory: TempDir,
    copies: [DataDirectory; 2],
}

impl Fork {
    fn create(known_side_index: usize) -> Self {
        let prefix = Chain::with_blocks(build_genesis(), 2).end_epoch().add_blocks("entry", 2);
        let sides = ["left", "right"].map(|label| prefix.clone().add_blocks(label, 3).end_epoch());
        let auditor_directory = tempfile::tempdir().unwrap();
        let cluster_file = auditor_directory.path().join("cluster.toml");
        write_cluster_file(&cluster_file, prefix.genesis.configuration()).unwrap();
        let epochs = sides[known_side_index].builder.state.epochs();
        extend_epoch_file(&get_epoch_file(&cluster_file), epochs).unwrap();
        Self { auditor_directory, copies: sides.each_ref().map(Chain::write_directory) }
    }

    /// Runs `shell_prefix` first.
    fn invoke_audit(&self, shell_prefix: &str) -> Invocation {
        let script = format!(r#"{shell_prefix} exec "$0" audit --cluster . "$@""#);
        Invocation::from_executable("sh".as_ref(), "-c")
            .with_arguments([&script, EXECUTABLE])
            .with_path("--data-dir", self.copies[0].get_path())
            .with_path("--data-dir", self.copies[1].get_path())
            .with_working_directory(self.auditor_directory.path())
    }

    async fn verify_evidence(&self) {
        let verify = Invocation::new("verify --cluster . audit-evidence.jsonl");
        let outcome = verify.with_working_directory(self.auditor_directory.path()).run().await;
        outcome.expect_exit_code(0);
    }
}

#[tokio::test]
async fn evidence_verifies_with_the_epochs_of_either_side_or_none() {
    for known_side_index in [0, 1] {
        let fork = Fork::create(known_side_index);
        fork.invoke_audit("").expect_error(1, "(fork)").await;
        fork.verify_evidence().await;
        fs::remove_file(fork.auditor_directory.path().join("cluster.epochs.json")).unwrap();
        fork.verify_evidence().await;
    }
}

#[tokio::test]
async fn a_failed_stdout_hides_neither_the_finding_nor_its_evidence() {
    let (fork, full_disk) = (Fork::create(0), File::create("/dev/full").unwrap());
    fork.invoke_audit("").with_stdout(full_disk).expect_error(1, "(fork)").await;
    fork.verify_evidence().await;
}

#[tokio::test]
async fn a_failed_write_leaves_no_partial_proof() {
    let fork = Fork::create(0);
    let limited = fork.invoke_audit("trap '' XFSZ; ulimit -f 1;");
    limited.expect_error(1, "cannot save the evidence").await;
    fork.invoke_audit("").expect_error(1, "proofs of broken enclaves").await;
    fork.verify_evidence().await;
}

#[tokio::test]
async fn new_proofs_start_on_a_new_line() {
    let fork = Fork::create(0);
    fork.invoke_audit("").expect_error(1, "proofs of broken enclaves").await;
    let path = fork.auditor_directory.path().join("audit-evidence.jsonl");
    fs::write(&path, fs::read(&path).unwrap().trim_ascii_end()).unwrap();
    let line_count = fs::read_to_string(&path).unwrap().lines().count();
    fork.invoke_audit("").expect_error(1, "proofs of broken enclaves").await;
    assert_eq!(fs::read_to_string(&path).unwrap().lines().count(), 2 * line_count);
    fork.verify_evidence().await;
}
