"""Mounts and fills the disks of node 0. Needs root."""

from contextlib import suppress

import pytest

from support import run_command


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
