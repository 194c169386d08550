"""A pinned client whose checkpoint file is replaced after all nodes have lost its entries."""

import json
import shutil
import subprocess
from pathlib import Path

from support import BINARY, TIMEOUT_S, LocalCluster, run_command


def restart_with_copy(cluster: LocalCluster, source: Path, destination: Path) -> None:
    for node_id in cluster.node_ids:
        cluster.stop_process(node_id)
    shutil.rmtree(destination, ignore_errors=True)
    run_command("cp", "-a", source, destination)
    cluster.start_all_nodes()


def test_lost_entries_are_not_blamed_on_the_pinned_node(
    stopped_cluster: LocalCluster, tmp_path: Path
) -> None:
    cluster, checkpoint_file = stopped_cluster, tmp_path / "checkpoint"
    options = [f"--cluster={cluster.cluster_file}", f"--key={cluster.get_key_file()}"]
    options.append(f"--checkpoint-file={checkpoint_file}")
    cluster.start_all_nodes()
    run_command(BINARY, "append", *options, "--lines=-", input="kept\n")
    restart_with_copy(cluster, cluster.directory / "nodes", tmp_path / "backup")
    run_command(BINARY, "append", *options, "--lines=-", input="lost\n" * 5)
    # Releases 0.5.0 to 0.7.0 recorded the newest entry of each stream in this directory.
    [ledger_id] = json.loads(checkpoint_file.read_text())
    streams_directory = tmp_path / f"checkpoint.{ledger_id[:16]}.streams"
    streams_directory.mkdir(exist_ok=True)
    (streams_directory / "entry-0-0-5-5").write_bytes(b"")
    restart_with_copy(cluster, tmp_path / "backup", cluster.directory / "nodes")

    other_key_file = cluster.get_key_file(1)
    other_options = [f"--cluster={cluster.cluster_file}", f"--key={other_key_file}"]
    run_command(BINARY, "append", *other_options, "--lines=-", input="other\n" * 10)
    shutil.copy(f"{other_key_file}.checkpoint", checkpoint_file)
    options.append("--node=0")
    for command in ["read", "list"]:
        assert run_command(BINARY, command, *options).count("payload_base64") == 1

    for node_id in cluster.node_ids[1:]:
        cluster.stop_process(node_id)
    assert run_command(BINARY, "read", *options, "--count=1").count("payload_base64") == 1
    command = [str(BINARY), "read", *options, "--timeout=2s"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert (result.returncode, result.stdout) == (3, "")
    assert "node 0" not in result.stderr
