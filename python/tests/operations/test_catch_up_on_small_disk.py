"""A catch-up that exceeds the disk of an archiving node. Needs root."""

import os
import signal

from full_disk_support import mount_disk
from support import wait_until


def test_an_archiving_node_catches_up_on_more_than_its_disk_holds(stopped_cluster):
    cluster, archive_directory = stopped_cluster, stopped_cluster.directory / "archive"
    mount_disk(cluster, "data", "-t", "tmpfs", "-o", "size=30m", "tmpfs")
    cluster.initialize_archive(archive_directory, 0)
    (cluster.directory / "nodes/0/node.toml").write_text(
        "[storage]\nsegment_bytes = 1048576\n"
        f'[archive]\nurl = "{archive_directory.as_uri()}"\nmax_local_bytes = 10_000_000\n'
    )
    cluster.start_all_nodes()
    writer, payloads = (
        cluster.create_client(pinned_node=1).open_stream(),
        [os.urandom(10_000) for _ in range(10)],
    )
    for _ in range(50):
        writer.append_many(payloads)
    cluster.stop_process(0, signal.SIGTERM)
    for _ in range(1000):
        writer.append_many(payloads)
    cluster.start_nodes([0])

    def has_archived_lag():
        return cluster.get_metrics(0).get(("nuvale_archive_stored_bytes",), 0) > 60_000_000

    wait_until(has_archived_lag, "node 0 has archived twice its disk's size")
