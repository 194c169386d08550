"""`recovery export` during a start on a full disk. Needs root."""

import itertools
import shutil
import signal
import subprocess
from contextlib import suppress

from full_disk_support import mount_disk
from support import BINARY, wait_until


def test_export_refuses_a_node_that_waits_for_space(stopped_cluster):
    cluster = stopped_cluster
    path = mount_disk(cluster, "data", "-t", "tmpfs", "-o", "nr_inodes=1000", "tmpfs")
    cluster.start_all_nodes()
    cluster.create_client(pinned_node=0).open_stream().append(b"entry")
    cluster.stop_process(0, signal.SIGTERM)
    # A start waits if it has no inode for the directory of the index.
    shutil.rmtree(path / "index")
    with suppress(OSError):
        for index in itertools.count():
            (path / f"filler-{index}").touch()
    cluster.start_nodes([0])
    log_file = cluster.directory / "0.log"
    wait_until(lambda: "the node waits for space" in log_file.read_text(), "the node waits")

    command = [BINARY, "recovery", "export", "--cluster-dir", cluster.directory, "--node", "0"]
    command += ["--output", cluster.directory / "report"]
    # A single export could coincide with an attempt to open the storage.
    for _ in range(3):
        result = subprocess.run(command, timeout=20, capture_output=True, text=True)
        assert result.returncode != 0
        assert "another process uses the data directory" in result.stderr
