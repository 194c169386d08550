"""A member selects recent entries by time while every archive is unreachable."""

import os
import signal
import subprocess
import time
from datetime import datetime, timezone

from support import BINARY, TIMEOUT_S, run_command, wait_until


def test_a_member_lists_a_local_time_range_in_an_archive_outage(stopped_cluster, tmp_path):
    cluster, archive = stopped_cluster, tmp_path / "archive"
    options = ["--cluster", cluster.cluster_file, "--key", cluster.get_key_file()]

    def run_member_command(*arguments):
        command = list(map(str, [BINARY, *arguments, *options, "--timeout=4s"]))
        return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)

    def append_and_check_eviction():
        writer.append_many([os.urandom(500) for _ in range(500)])
        return not any(cluster.directory.glob("nodes/*/data/log/0000000000.segment"))

    for node_id in cluster.node_ids:
        cluster.initialize_archive(archive / str(node_id), node_id)
        (cluster.directory / f"nodes/{node_id}/node.toml").write_text(
            "[storage]\nsegment_bytes = 262144\n[archive]\nmax_local_bytes = 3000000\n"
            f'url = "{(archive / str(node_id)).as_uri()}"\n'
        )
    cluster.start_all_nodes()
    cluster.create_client().open_stream(9).append(b"old")
    writer = cluster.create_client().open_stream(0)
    wait_until(append_and_check_eviction, "every node has evicted its first segment", 0.1)
    since = "--since=" + datetime.now(timezone.utc).strftime("%FT%T.%fZ")
    # Block times are whole milliseconds, so one within this millisecond would precede `since`.
    time.sleep(0.01)
    writer.append_many([b"recent"] * 5)
    for node_id in cluster.node_ids:
        cluster.stop_process(node_id, signal.SIGTERM)
    archive.rename(tmp_path / "unmounted")
    cluster.start_all_nodes()
    assert run_command(BINARY, "read", *options, since).count("payload_base64") == 5
    result = run_member_command("list", since)
    assert (result.returncode, result.stdout.count("payload_base64")) == (0, 5), result.stderr
    result = run_member_command("export", since)
    assert (result.returncode, result.stdout.count("payload_base64")) == (0, 5), result.stderr
