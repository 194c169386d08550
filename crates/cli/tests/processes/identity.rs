//! A node whose files do not belong together says so, and changes nothing.

use std::fs;
use std::path::{Path, PathBuf};

use nuvale_api::files::{generate_key, read_key_file, write_key_file};
use nuvale_testkit::local_cluster::{ClusterSpecification, LocalCluster, StatePart};
use nuvale_types::NodeId;

use crate::support::{EXECUTABLE, Invocation, TestCluster};

const NODE_ID: NodeId = NodeId(0);
const OTHER_ID: NodeId = NodeId(1);

fn read_tree(path: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let Ok(entries) = fs::read_dir(path) else {
        return vec![(path.into(), fs::read(path).unwrap())];
    };
    let mut files: Vec<_> = entries.flat_map(|entry| read_tree(&entry.unwrap().path())).collect();
    files.sort();
    files
}

/// Expects node 0 to exit with each of `expected` in its error, and to leave its files as they are.
async fn expect_refusal(cluster: &TestCluster, options: &str, expected: &[&dyn ToString]) {
    let directory = cluster.get_directory().get_node_directory(NODE_ID);
    let before = read_tree(&directory);
    let node = cluster.invoke_in_directory(&format!("node --node 0 --restored {options}"));
    let stderr = node.run().await.expect_exit_code(2).stderr;
    for text in expected.iter().map(|text| text.to_string()) {
        assert!(stderr.contains(&text), "{text:?} is not in {stderr:?}");
    }
    assert!(before == read_tree(&directory), "the node changed its files");
}

fn get_counter_file(cluster: &LocalCluster, node_id: NodeId) -> PathBuf {
    cluster.get_state_path(node_id, StatePart::Counter).join("counter")
}

fn create_other_ledger() -> LocalCluster {
    let specification =
        ClusterSpecification { node_count: 4, member_count: 1, ..Default::default() };
    LocalCluster::create_temporary(EXECUTABLE, specification).unwrap()
}

#[tokio::test]
async fn a_wrong_host_key_is_refused() {
    let cluster = TestCluster::create(4).await;
    let (directory, nodes) = (cluster.get_directory(), &cluster.get_genesis().nodes);
    let file = directory.get_host_key_file(NODE_ID);
    for (key, cause) in [
        (read_key_file(directory.get_host_key_file(OTHER_ID)).unwrap(), "the host key of node 1"),
        (read_key_file(directory.get_enclave_key_file(NODE_ID)).unwrap(), "enclave key of node 0"),
        (generate_key(), "No known epoch lists it"),
    ] {
        fs::remove_file(&file).unwrap();
        write_key_file(&file, &key).unwrap();
        expect_refusal(
            &cluster,
            "",
            &[&file.display(), &key.public_key(), &nodes[0].host_key, &cause],
        )
        .await;
    }
}

#[tokio::test]
async fn another_nodes_counter_or_enclave_key_or_both_are_refused() {
    let cluster = TestCluster::create(4).await;
    let [own_key, other_key] = [0, 1].map(|index| cluster.get_genesis().nodes[index].enclave_key);
    let [key_file, other_key_file] =
        [NODE_ID, OTHER_ID].map(|id| cluster.get_directory().get_enclave_key_file(id));
    let counter_file = get_counter_file(&cluster, NODE_ID);
    let own_counter = fs::read(&counter_file).unwrap();

    fs::copy(get_counter_file(&cluster, OTHER_ID), &counter_file).unwrap();
    expect_refusal(&cluster, "", &[&counter_file.display(), &own_key, &other_key]).await;
    fs::copy(other_key_file, &key_file).unwrap();
    expect_refusal(&cluster, "", &[&key_file.display(), &own_key, &other_key]).await;
    fs::write(&counter_file, own_counter).unwrap();
    expect_refusal(&cluster, "", &[&key_file.display(), &own_key, &other_key]).await;
}

#[tokio::test]
async fn the_socket_of_another_nodes_or_ledgers_enclave_is_refused() {
    let (cluster, other) = (TestCluster::create(4).await, create_other_ledger());
    let [own, foreign] = [cluster.get_genesis(), other.get_genesis()];
    let keys = [&own.nodes[0], &own.nodes[1]].map(|node| node.enclave_key.to_string());
    let ledger_ids = [own, foreign].map(|genesis| genesis.compute_digest().to_string());
    for (owner, [expected, actual]) in [(&*cluster, keys), (&other, ledger_ids)] {
        let (directory, socket) =
            (owner.get_directory().path(), owner.get_directory().path().join("socket"));
        let enclave = Invocation::new("enclave --node 1").with_path("--cluster-dir", directory);
        let _enclave = enclave.with_path("--socket", &socket).spawn();
        expect_refusal(
            &cluster,
            &format!("--enclave-socket {}", socket.display()),
            &[&expected, &actual],
        )
        .await;
    }
}

#[tokio::test]
async fn the_data_and_counter_of_another_genesis_are_refused() {
    let mut cluster = TestCluster::start(4).await;
    cluster.append_lines(0, "entry").await;
    let node_ids = cluster.list_nodes();
    cluster.stop_nodes(&node_ids).await.unwrap();
    let (cluster_file, mut genesis) =
        (cluster.get_directory().get_cluster_file(), cluster.get_genesis().clone());
    let old_id = genesis.compute_digest();
    genesis.members.pop();
    fs::remove_file(&cluster_file).unwrap();
    nuvale_api::files::write_cluster_file(&cluster_file, &genesis).unwrap();

    let (data_directory, new_id) =
        (cluster.get_state_path(NODE_ID, StatePart::Data), genesis.compute_digest());
    expect_refusal(&cluster, "", &[&data_directory.display(), &old_id, &new_id]).await;
    cluster.wipe_state(NODE_ID, &[StatePart::Data]).unwrap();
    expect_refusal(
        &cluster,
        "",
        &[&get_counter_file(&cluster, NODE_ID).display(), &old_id, &new_id],
    )
    .await;
}

#[tokio::test]
async fn only_a_production_node_warns_that_it_can_read_its_enclave_key() {
    for test_ledger in [false, true] {
        let specification = ClusterSpecification {
            node_count: 4,
            member_count: 1,
            test_ledger,
            ..Default::default()
        };
        let mut cluster = TestCluster::create_from(specification).await;
        cluster.start_and_wait().await;
        let log = fs::read_to_string(cluster.get_log_file(NODE_ID)).unwrap();
        let metric = cluster.read_metric(NODE_ID, "nuvale_enclave_key_exposed").await;
        assert_eq!([log.contains("user can read"), metric == 1.0], [!test_ledger; 2]);
    }
}

/// A symbolic link to itself fails every access with `ELOOP`.
#[tokio::test]
async fn an_unreadable_optional_file_selects_no_default() {
    let cluster = TestCluster::create(4).await;
    for name in ["state-directory.txt", "nodes/0/node.toml"] {
        let path = cluster.resolve_path(name);
        fs::remove_file(&path).ok();
        for target in [path.clone(), cluster.resolve_path("unmounted/file")] {
            std::os::unix::fs::symlink(target, &path).unwrap();
            cluster.invoke_in_directory("node --node 0").expect_error(2, name).await;
            fs::remove_file(&path).unwrap();
        }
    }
}
