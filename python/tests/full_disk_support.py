"""Mounts and fills the disks of node 0. Needs root."""

import signal
from contextlib import suppress

import pytest

from support import run_command, wait_until


def run_or_skip(*arguments):
    try:
        run_command(*arguments)
    except (AssertionError, OSError) as error:
        pytest.skip(f"{arguments[0]} failed: {error}")


def mount_disk(cluster, name, *arguments):
    """Mounts a disk at the directory `name` of node 0, and returns that."""
    path = cluster.directory / "nodes/0" / name
    run_or_skip("mount", "--mkdir", *arguments, path)
    cluster.callback(run_command, "umount", "--lazy", path)
    return path


def fill_disk(path):
    with (path / "filler").open("ab", buffering=0) as filler, suppress(OSError):
        for _ in range(1 << 15):
            filler.write(bytes(4096))
    run_command("sync", "--file-system", path)


def restart_on_disk(cluster, path, is_full):
    cluster.start_all_nodes()
    cluster.create_client(pinned_node=0).open_stream().append(b"entry")
    cluster.stop_process(0, signal.SIGTERM)
    # Each start frees a little space, which another program takes.
    for _ in range(5):
        if is_full:
            fill_disk(path)
            fill_disk(path)
        cluster.start_nodes([0])
        expected = "wait for disk space" if is_full else "ok"
        wait_until(lambda text=expected: text in cluster.request_path(0, "/readyz")[1], expected)
        if not is_full or "the node waits for space" in (cluster.directory / "0.log").read_text():
            return
        cluster.stop_process(0, signal.SIGTERM)
    pytest.skip("none of 5 starts waited for space")
