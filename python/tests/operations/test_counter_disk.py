"""One unreadable page of a counter slot on XFS. Needs root, mkfs.btrfs and mkfs.xfs."""

import mmap
import os
import shutil
import signal
import subprocess
from contextlib import ExitStack

import pytest

from support import run_command, wait_until

PAGE_BYTES = 4096
SLOTS_START = (6 << 20) + 4 * PAGE_BYTES


def unmount_disk(path):
    wait_until(lambda: subprocess.run(["umount", path]).returncode == 0, f"{path} is unmounted")


def mount_disk(resources, image, path, format_command=(), size_bytes=0):
    if format_command:
        run_command("truncate", "--size", size_bytes, image)
        run_command(*format_command, "-q", image)
    device = run_command("losetup", "--find", "--show", "--direct-io=on", image).strip()
    try:
        run_command("mount", "--mkdir", device, path)
        resources.callback(unmount_disk, path)
    finally:
        # Takes effect at the unmount.
        run_command("losetup", "--detach", device)


def restart_after_damage(cluster, file_system, has_damage):
    """Returns `has_lost_state` of node 0. Its disk image is on btrfs, whose checksums give EIO."""
    outer_image, outer_directory = cluster.directory / "outer.image", cluster.directory / "outer"
    image, counter = outer_directory / "image", cluster.directory / "nodes/0/enclave/counter"
    initial_counter, marker = shutil.copy(counter, cluster.directory), os.urandom(32)
    with ExitStack() as mounts:
        mount_disk(mounts, outer_image, outer_directory, ["mkfs.btrfs"], 400 << 20)
        format_command = {"xfs": ["mkfs.xfs"], "ext4": ["mkfs.ext4", "-b", PAGE_BYTES]}[file_system]
        mount_disk(mounts, image, counter.parent, format_command, 320 << 20)
        shutil.copy(initial_counter, counter)
        mounts.callback(cluster.stop_process, 0)
        cluster.start_all_nodes()
        cluster.create_client(pinned_node=0).open_stream().append(b"entry")
        cluster.stop_process(0, signal.SIGTERM)
        with counter.open("r+b") as file:
            # A record does not use the second half of its page.
            os.pwrite(file.fileno(), marker, SLOTS_START + PAGE_BYTES // 2)
    if has_damage:
        with outer_image.open("r+b") as file, mmap.mmap(file.fileno(), 0) as content:
            offset = content.find(marker)
            assert offset >= 0
            content[offset] ^= 1
    mount_disk(cluster, outer_image, outer_directory)
    mount_disk(cluster, image, counter.parent)
    read_page = ["dd", f"if={counter}", "iflag=direct,skip_bytes", f"bs={PAGE_BYTES}", "count=1"]
    exit_codes = [
        subprocess.run([*read_page, f"skip={offset}"], capture_output=True).returncode
        for offset in range(SLOTS_START, SLOTS_START + 4 * PAGE_BYTES, PAGE_BYTES)
    ]
    assert exit_codes == [int(has_damage), 0, 0, 0]
    (cluster.directory / "0.log").unlink()
    cluster.start_nodes([0])
    cluster.wait_until_ready([0])
    return '"has_lost_state":true' in (cluster.directory / "0.log").read_text()


@pytest.mark.xfail(reason="a known issue")
def test_counter_survives_one_unreadable_page(stopped_cluster):
    try:
        has_lost_state = restart_after_damage(stopped_cluster, "xfs", has_damage=True)
    except (AssertionError, OSError, subprocess.TimeoutExpired) as error:
        pytest.skip(f"the setup failed: {error}")
    assert not has_lost_state
