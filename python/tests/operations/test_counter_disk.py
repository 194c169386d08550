"""Faults of the disk under a counter on XFS. Needs root, mkfs.btrfs and mkfs.xfs."""

import mmap
import os
import shutil
import signal
import subprocess
from contextlib import ExitStack
from pathlib import Path

from full_disk_support import run_or_skip
from support import run_command, wait_until

PAGE_BYTES = 4096
SLOTS_START = (6 << 20) + 4 * PAGE_BYTES
SLOT_BYTES = 2 * PAGE_BYTES
MIRROR_START = SLOTS_START + (256 << 10)


def unmount_disk(path):
    wait_until(lambda: subprocess.run(["umount", path]).returncode == 0, f"{path} is unmounted")


def mount_disk(resources, image, path, format_command=(), size_bytes=0):
    if format_command:
        run_command("truncate", "--size", size_bytes, image)
        run_or_skip(*format_command, "-q", image)
    run_or_skip("losetup", "--find")
    device = run_command("losetup", "--find", "--show", "--direct-io=on", image).strip()
    try:
        run_or_skip("mount", "--mkdir", device, path)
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


def test_counter_survives_one_unreadable_page(stopped_cluster):
    assert not restart_after_damage(stopped_cluster, "xfs", has_damage=True)


def read_write_counts(counter):
    """Returns the write counts of the newest slot and of the mirror."""
    with counter.open("rb") as file:
        *slot_counts, mirror_count = (
            int.from_bytes(os.pread(file.fileno(), 8, offset + 8), "little")
            for offset in (SLOTS_START, SLOTS_START + SLOT_BYTES, MIRROR_START)
        )
    return max(slot_counts), mirror_count


def is_enclave_idle(node_pid):
    """A thread in a synchronous write has the state D or R."""
    tasks = Path(f"/proc/{node_pid}/task")
    [enclave_pid] = "".join(path.read_text() for path in tasks.glob("*/children")).split()
    paths = Path(f"/proc/{enclave_pid}/task").glob("*/status")
    return all("State:\tS" in path.read_text() for path in paths)


def test_mirror_has_the_newest_released_counter_after_a_power_loss(stopped_cluster):
    cluster = stopped_cluster
    image, counter = cluster.directory / "image", cluster.directory / "nodes/0/enclave/counter"
    initial_counter = shutil.copy(counter, cluster.directory)
    with ExitStack() as mounts:
        mount_disk(mounts, image, counter.parent, ["mkfs.xfs"], 320 << 20)
        shutil.copy(initial_counter, counter)
        mounts.callback(cluster.stop_process, 0)
        cluster.start_all_nodes()
        cluster.stop_process(3)
        writer = cluster.create_client(pinned_node=0).open_stream()
        for _ in range(3):
            writer.append(b"needs the vote of node 0")
        # The stopped node requests no further write, so the enclave releases its newest counter.
        node = cluster.processes[0]
        node.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, node.pid, os.WSTOPPED)
        released_count, _ = read_write_counts(counter)
        wait_until(lambda: is_enclave_idle(node.pid), "the enclave has finished its write")
        # Discards the page cache's dirty pages and the unwritten metadata.
        run_command("xfs_io", "-x", "-c", "shutdown", counter.parent)
    mount_disk(cluster, image, counter.parent)
    assert min(read_write_counts(counter)) >= released_count > 3
