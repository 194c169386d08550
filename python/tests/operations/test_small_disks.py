"""Node 0 frees or reuses the space of a small disk. Needs root."""

import os
import shutil
import signal
from contextlib import suppress

import pytest

from full_disk_support import mount_disk
from support import TIMEOUT_S, LocalCluster, wait_until

COMMITTED_SIZE = ("nuvale_committed_size",)
DISK_FULL = ("nuvale_storage_disk_full",)


def mount_data_disk(cluster, size_mib):
    return mount_disk(cluster, "data", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs")


def configure_archive(cluster):
    archive_directory = cluster.directory / "archive"
    cluster.initialize_archive(archive_directory, 0)
    (cluster.directory / "nodes/0/node.toml").write_text(
        "[storage]\nsegment_bytes = 1048576\n"
        f'[archive]\nurl = "{archive_directory.as_uri()}"\nmax_local_bytes = 10_000_000\n'
    )
    return archive_directory


def append_batches(cluster, batch_count, payloads):
    writer = cluster.create_client(pinned_node=1).open_stream()
    for _ in range(batch_count):
        writer.append_many(payloads)


def wait_for_catch_up(cluster, data_directory):
    """Requires 20 consecutive samples, because commits precede the log's writes. The defects stop
    the node for good, so the timeout restarts whenever it has committed more."""
    samples, sizes = [], [None]

    def has_caught_up():
        metrics = cluster.get_metrics(0)
        samples.append(
            metrics.get(DISK_FULL) == 0
            and metrics.get(COMMITTED_SIZE) == cluster.get_metrics(1)[COMMITTED_SIZE]
        )
        sizes.append(metrics.get(COMMITTED_SIZE))
        return sum(samples[-20:]) == 20

    def has_progressed():
        return has_caught_up() or sizes[-1] != sizes[-2]

    try:
        while sum(samples[-20:]) < 20:
            wait_until(has_progressed, "node 0 has caught up", 0.1)
    except AssertionError as error:
        readiness = cluster.request_path(0, "/readyz")
        free_bytes = shutil.disk_usage(data_directory).free
        pytest.fail(f"{error}: {readiness=}, {free_bytes=}")


def test_a_node_frees_its_disk_after_an_archive_outage_with_short_entries(stopped_cluster):
    """The 64 MiB of commits beyond the log have an index of 11 MB with these entries, and of 66 MiB
    with the shortest. The reserve is 16 MiB here, and 512 MiB on a production node."""
    cluster = stopped_cluster
    data_directory, archive_directory = mount_data_disk(cluster, 128), configure_archive(cluster)
    cluster.start_all_nodes()
    append_batches(cluster, 10, [b"entry"])
    cluster.stop_process(0, signal.SIGTERM)
    append_batches(cluster, 400, [os.urandom(200) for _ in range(2000)])
    unavailable_directory = archive_directory.rename(cluster.directory / "unavailable")
    archive_directory.touch()
    cluster.start_nodes([0])
    cluster.wait_for_metric(0, DISK_FULL, 1)
    # Without the defect, the reserve stays free and this wait times out.
    with suppress(AssertionError):
        wait_until(lambda: shutil.disk_usage(data_directory).free == 0, "free is 0", timeout_s=5)
    archive_directory.unlink()
    unavailable_directory.rename(archive_directory)
    wait_for_catch_up(cluster, data_directory)


def test_an_archiving_node_frees_the_space_of_large_blocks(stopped_cluster):
    """The disk has the same ratio to the last 192 blocks as 4 GiB has to the largest ones."""
    cluster = stopped_cluster
    data_directory = mount_data_disk(cluster, 128)
    configure_archive(cluster)
    cluster.start_all_nodes()
    append_batches(cluster, 800, [os.urandom(50_000) for _ in range(5)])
    wait_for_catch_up(cluster, data_directory)


def test_a_production_node_refuses_an_archive_on_a_disk_below_4_gib(tmp_path):
    with LocalCluster(tmp_path / "ledger", is_test_ledger=False) as cluster:
        mount_data_disk(cluster, 30)
        configure_archive(cluster)
        cluster.start_nodes([0])
        assert cluster.processes[0].wait(TIMEOUT_S) == 2
        assert "[archive] needs at least 4294967296" in (cluster.directory / "0.log").read_text()
