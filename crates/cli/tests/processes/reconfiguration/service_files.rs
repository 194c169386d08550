//! The files that root creates for a node that runs as another user.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};
use std::path::Path;

use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::NodeId;

use super::lost_history::{declare_loss, install_later_lost_blocks, restore_lost_log};
use crate::support::{EXECUTABLE, Invocation, TestCluster};

const NODE_USER_ID: u32 = 60_001;
const BLOCK_COMMAND: &str = "block --cluster-dir . --node 0 member:0";

fn invoke_with_restrictive_umask(cluster: &TestCluster, arguments: &str) -> Invocation {
    Invocation::from_executable(Path::new("sh"), "-c")
        .with_arguments([&format!("umask 077; exec \"$0\" {arguments}"), EXECUTABLE])
        .with_working_directory(cluster.get_directory().path())
}

fn read_mode(path: &Path) -> u32 {
    fs::metadata(path).unwrap().mode() & 0o777
}

/// Returns false unless the test runs as root.
fn assign_node_user(cluster: &TestCluster, names: &[&str]) -> bool {
    let owner = Some(NODE_USER_ID);
    names.iter().all(|name| chown(cluster.resolve_path(name), owner, owner).is_ok())
}

#[tokio::test]
async fn the_blocked_keys_and_the_objects_of_archive_init_are_readable_under_any_umask() {
    let cluster = TestCluster::create(4).await;
    invoke_with_restrictive_umask(&cluster, BLOCK_COMMAND).run().await.expect_exit_code(0);
    assert_eq!(read_mode(&cluster.resolve_path("nodes/0/blocked-keys.toml")), 0o644);

    let archive_directory = cluster.resolve_path("archive");
    fs::create_dir(&archive_directory).unwrap();
    let init = format!("archive init --cluster . --node 0 file://{}", archive_directory.display());
    invoke_with_restrictive_umask(&cluster, &init).run().await.expect_exit_code(0);
    for name in ["ledger-id", "instance-id", "node-0.owner"] {
        assert_eq!(read_mode(&archive_directory.join(name)), 0o644, "{name}");
    }
}

#[tokio::test]
async fn an_installed_loss_is_readable_under_any_umask() {
    let mut cluster = install_later_lost_blocks().await;
    restore_lost_log(&mut cluster, NodeId(4)).await;
    declare_loss(&mut cluster, &[0, 1, 4, 5]).await;
    let install = invoke_with_restrictive_umask(&cluster, "recovery install --cluster . loss.json");
    install.run().await.expect_exit_code(0);
    let paths = fs::read_dir(cluster.resolve_path(".")).unwrap().map(|it| it.unwrap().path());
    let loss_files = paths.filter(|path| path.extension() == Some("loss".as_ref()));
    assert_eq!(loss_files.map(|path| read_mode(&path) & 0o004).min(), Some(0o004));
}

#[tokio::test]
async fn block_fails_if_the_user_of_the_node_cannot_read_its_file() {
    let cluster = TestCluster::create(4).await;
    let is_root = assign_node_user(&cluster, &[".", "nodes", "nodes/0", "nodes/0/host.key"]);
    let (private_directory, path) =
        (cluster.resolve_path("private"), cluster.resolve_path("nodes/0/blocked-keys.toml"));
    fs::create_dir(&private_directory).unwrap();
    symlink("../../private/keys.toml", path).unwrap();
    for (mode, exit_code) in [(0o700, i32::from(is_root)), (0o755, 0)] {
        fs::set_permissions(&private_directory, Permissions::from_mode(mode)).unwrap();
        let block = invoke_with_restrictive_umask(&cluster, BLOCK_COMMAND);
        block.run().await.expect_exit_code(exit_code);
    }
}

#[tokio::test]
async fn root_leaves_no_file_of_its_own_in_the_state_of_another_user() {
    let mut cluster = TestCluster::start(4).await;
    cluster.rotate_keys(NodeId(0)).await;
    cluster.stop_nodes(&[NodeId(0)]).await.unwrap();
    let key_names = ["nodes/0/host.key", "nodes/0/enclave.key"];
    if assign_node_user(&cluster, &[key_names[0], key_names[1], "nodes/0/data"]) {
        let lock_file = cluster.get_state_path(NodeId(0), StatePart::Data).join("lock");
        fs::remove_file(&lock_file).unwrap();
        for command in ["wipe --node 0", "recovery export --node 0 --output 0.report"] {
            let invocation = cluster.invoke_in_directory(command);
            let invocation = invocation.with_working_directory(cluster.get_directory().path());
            invocation.expect_error(2, "runuser").await;
            assert!(!lock_file.exists(), "{command}");
        }
    }
    let read_owner = |name| fs::metadata(cluster.resolve_path(name)).unwrap().uid();
    let expected = key_names.map(read_owner);
    cluster.run_as_operator("keygen activate --cluster-dir . --node 0").await;
    assert_eq!(key_names.map(read_owner), expected);
}
