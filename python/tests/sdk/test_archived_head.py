"""Streams whose last entry is only in the node's archive."""

import os
import signal

from gateway_support import lower_entry_limit
from support import BINARY, run_command, wait_until


def test_a_pinned_append_applies_the_current_limit(stopped_cluster, tmp_path):
    cluster, archive, input_file = stopped_cluster, tmp_path / "archive", tmp_path / "input"
    cluster.initialize_archive(archive, 0)
    (cluster.directory / "nodes/0/node.toml").write_text(
        "[storage]\nsegment_bytes = 262144\n[archive]\nmax_local_bytes = 3000000\n"
        f'url = "{archive.as_uri()}"\n'
    )
    cluster.start_all_nodes()
    cluster.create_client().open_stream().append(b"old")
    writer = cluster.create_client(1).open_stream()

    def append_and_check_eviction():
        writer.append_many([os.urandom(500) for _ in range(500)])
        return not (cluster.directory / "nodes/0/data/log/0000000000.segment").exists()

    wait_until(append_and_check_eviction, "node 0 has evicted its first segment", 0.1)
    cluster.stop_process(0, signal.SIGTERM)
    cluster.start_nodes([0])
    cluster.wait_until_ready(cluster.node_ids)
    lower_entry_limit(cluster)
    cluster.create_client(1, pinned_node=0).open_stream().append(b"in the new epoch")

    # This copy has no saved epochs.
    (tmp_path / "cluster.toml").write_text(cluster.cluster_file.read_text())
    input_file.write_text("short\n" + "x" * 3000)
    options = ["--cluster", tmp_path, "--key", cluster.get_key_file(), "--node=0", "--timeout=60s"]
    command = [BINARY, "append", *options, "--lines", input_file]
    assert run_command(*command, expected_code=1, expected_error="nothing was appended") == ""
