//! The settings of the enclave's process.
#![cfg(target_os = "linux")]

use nuvale_enclave::{ProcessError, ProcessOptions, run_process};
use nuvale_files::ClusterDirectory;
use nuvale_types::NodeId;
use rustix::process::{DumpableBehavior, dumpable_behavior};

#[test]
fn core_dumps_are_disabled_before_the_key_is_read() {
    let directory = tempfile::tempdir().unwrap();
    let options = ProcessOptions {
        directory: ClusterDirectory::new(directory.path()),
        node_id: NodeId(0),
        state_directory: None,
        socket: directory.path().join("socket"),
        exit_with_parent: false,
        no_direct_io: false,
    };
    assert!(matches!(run_process(&options), Err(ProcessError::File(_))));
    assert_eq!(dumpable_behavior().unwrap(), DumpableBehavior::NotDumpable);
}
