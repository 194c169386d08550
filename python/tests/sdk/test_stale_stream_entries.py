"""The files in `*.streams` after the ledger has lost entries."""

import shutil
import subprocess

from support import BINARY, TIMEOUT_S, run_command


def test_a_restored_checkpoint_file_forgets_later_entries(stopped_cluster, tmp_path):
    cluster, checkpoint_file = stopped_cluster, tmp_path / "checkpoint"
    options = ["--cluster", cluster.cluster_file, "--key", cluster.get_key_file()]
    options += ["--checkpoint-file", checkpoint_file]

    def restart_with_copy(source, destination):
        for node_id in cluster.node_ids:
            cluster.stop_process(node_id)
        shutil.rmtree(destination, ignore_errors=True)
        run_command("cp", "-a", source, destination)
        cluster.start_all_nodes()

    cluster.start_all_nodes()
    run_command(BINARY, "append", *options, "--lines=-", input="kept\n")
    saved_checkpoint = checkpoint_file.read_bytes()
    restart_with_copy(cluster.directory / "nodes", tmp_path / "backup")
    run_command(BINARY, "append", *options, "--lines=-", input="lost\n" * 5)
    restart_with_copy(tmp_path / "backup", cluster.directory / "nodes")
    checkpoint_file.write_bytes(saved_checkpoint)
    cluster.create_client(1).open_stream().append_many([b"other"] * 10)
    assert run_command(BINARY, "read", *options).count("payload_base64") == 1
    command = list(map(str, [BINARY, "read", *options, "--node=0"]))
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 0, result.stderr
