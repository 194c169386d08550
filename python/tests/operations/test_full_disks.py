"""Full disks of the counter and of the evidence. Needs root."""

import json
import shutil

from full_disk_support import fill_disk, mount_disk
from support import wait_until


def test_status_names_the_full_disk_of_a_node_without_a_counter(stopped_cluster):
    cluster = stopped_cluster
    shutil.rmtree(cluster.directory / "nodes/0/enclave")
    path = mount_disk(cluster, "enclave", "-t", "tmpfs", "-o", "size=1m", "tmpfs")
    fill_disk(path)
    cluster.start_nodes(cluster.node_ids)
    cluster.wait_until_ready([1, 2, 3])
    log_file = cluster.directory / "0.log"
    wait_until(lambda: '"has_lost_state":true' in log_file.read_text(), "node 0 has lost state")
    wait_until(
        lambda: "counter waits for disk space" in json.dumps(cluster.run_status()["nodes"][0]),
        "status names the full disk",
    )
    (path / "filler").unlink()
    cluster.create_client().open_stream().append(b"entry")
    cluster.wait_until_ready(cluster.node_ids)


def test_a_node_follows_commits_while_its_evidence_waits_for_space(stopped_cluster):
    """Only the evidence is on the full disk, so nothing else can stall node 0."""
    cluster = stopped_cluster
    path = mount_disk(cluster, "data/evidence", "-t", "tmpfs", "-o", "size=64k", "tmpfs")
    fill_disk(path)
    cluster.start_all_nodes()
    cluster.set_fault(3, "equivocate")
    log_file = cluster.directory / "0.log"
    with cluster.run_load(1):
        wait_until(lambda: "the disk is full" in log_file.read_text(), "node 0 has evidence")
    cluster.set_fault(3, "none")
    writer = cluster.create_client(member_id=1, pinned_node=1).open_stream()
    position = writer.append(b"after the evidence").position
    wait_until(
        lambda: cluster.get_metrics(0).get(("nuvale_committed_size",), 0) > position,
        "node 0 commits the entry",
    )
    (path / "filler").unlink()
    wait_until(lambda: any(path.glob("*.evidence")), "node 0 stores the evidence")
