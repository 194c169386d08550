"""`recovery export` during a start on a full disk. Needs root and mkfs.btrfs."""

import subprocess

from full_disk_support import mount_disk, restart_on_disk, run_or_skip
from support import BINARY, run_command


def test_export_refuses_a_node_that_waits_for_space(stopped_cluster):
    cluster, image = stopped_cluster, stopped_cluster.directory / "image"
    run_command("truncate", "--size", "128M", image)
    run_or_skip("mkfs.btrfs", "-q", image)
    restart_on_disk(cluster, mount_disk(cluster, "data", "-o", "loop", image), is_full=True)
    command = [BINARY, "recovery", "export", "--cluster-dir", cluster.directory, "--node", "0"]
    command += ["--output", cluster.directory / "report"]
    # A single export could coincide with an attempt to open the storage.
    for _ in range(3):
        assert subprocess.run(command, timeout=20).returncode != 0
