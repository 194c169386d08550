"""Faults of the device under the log or a directory archive. Needs root and mkfs.btrfs."""

import mmap
import os
import signal
import subprocess

import pytest

from full_disk_support import fill_disk, mount_disk, run_or_skip
from support import BINARY, run_command, wait_until

PAYLOAD = b"pay 100.00 EUR to bank 1"


def mount_image(cluster, name, *format_command):
    """Returns the image and its mount point."""
    image = cluster.directory / "image"
    run_command("truncate", "--size", "128M", image)
    run_or_skip(*format_command, "-q", image)
    return image, mount_disk(cluster, name, "-o", "loop", image)


def count_found_damage(cluster):
    names = ("nuvale_storage_damage_found_total", "nuvale_archive_errors_total")
    return sum(value for series, value in cluster.get_metrics(0).items() if series[0] in names)


@pytest.mark.parametrize("name", ["data", "archive"])
def test_verification_finds_damage_below_the_page_cache(stopped_cluster, name):
    cluster = stopped_cluster
    image, path = mount_image(cluster, name, "mkfs.ext4", "-b", 4096)
    if name == "archive":
        cluster.initialize_archive(path, 0)
    archive = f'[archive]\nurl = "file://{path}"\nmax_local_bytes = 100_000_000'
    (cluster.directory / "nodes/0/node.toml").write_text(
        "[storage]\nsegment_bytes = 65536\nscrub_bytes_per_second = 0\n"
        + {"data": "[tuning]\ndirect_io = false", "archive": archive}[name]
    )
    cluster.start_all_nodes()
    writer = cluster.create_client(pinned_node=0).open_stream()
    writer.append(PAYLOAD)
    # A segment is archived once 192 blocks follow it.
    for _ in range(400):
        writer.append(os.urandom(1000))
    wait_until(lambda: any(path.rglob("0000000001.segment")), "there are two segments")
    verify = [BINARY, "status", "--verify", "--cluster", cluster.cluster_file, "--timeout", "60s"]
    verify += ["--key", cluster.directory / "operators/0.key"]
    wait_until(lambda: subprocess.run(verify).returncode == 0, "the copies are verified")
    run_command("sync", "--file-system", path)
    with image.open("r+b") as file, mmap.mmap(file.fileno(), 0) as content:
        offset = content.find(PAYLOAD)
        assert offset >= 0
        content[offset] ^= 1
    assert count_found_damage(cluster) == 0
    subprocess.run(verify)
    assert count_found_damage(cluster) > 0


def test_a_node_serves_reads_after_each_restart_on_a_full_btrfs(stopped_cluster):
    cluster = stopped_cluster
    _, path = mount_image(cluster, "data", "mkfs.btrfs")
    cluster.start_all_nodes()
    cluster.create_client(pinned_node=0).open_stream().append(PAYLOAD)
    read = [BINARY, "read", "--cluster", cluster.cluster_file, "--key", cluster.get_key_file()]
    # Each start frees a little space, which another program takes.
    for _ in range(3):
        cluster.stop_process(0, signal.SIGTERM)
        fill_disk(path)
        fill_disk(path)
        cluster.start_nodes([0])
        run_command(*read, "--node", 0, "--count", 1, "--min-size", 1, "--timeout", "50s")
