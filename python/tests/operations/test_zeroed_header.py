"""The statement store reads the header of a block that is zeroed and not yet repaired."""

import os
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from support import wait_until

SNAPSHOT_LOG_END_OFFSET = 28
DAMAGE_BYTES = 12_000
ATTEMPT_COUNT = 6
# A node stores the votes that it has received within 1.5 s.
STORE_TIMEOUT_S = 10


def is_storing_statements(data_directory):
    journal = data_directory / "statements.journal"
    initial_bytes, deadline = journal.stat().st_size, time.monotonic() + STORE_TIMEOUT_S
    while journal.stat().st_size == initial_bytes and time.monotonic() < deadline:
        time.sleep(0.1)
    return journal.stat().st_size != initial_bytes


def restart_with_damage(cluster, node_id, damage_bytes):
    """Returns whether the node stores statements after its repair. The cluster must have load."""
    data_directory = cluster.directory / f"nodes/{node_id}/data"
    snapshot = data_directory / "index/snapshot"
    previous = snapshot.exists() and snapshot.read_bytes()
    wait_until(lambda: snapshot.exists() and snapshot.read_bytes() != previous, "a new snapshot")
    cluster.stop_process(node_id)
    index, end = struct.unpack_from("<II", snapshot.read_bytes(), SNAPSHOT_LOG_END_OFFSET)
    with (data_directory / f"log/{index:010}.segment").open("r+b") as segment:
        os.pwrite(segment.fileno(), bytes(damage_bytes), end - damage_bytes)
    cluster.start_nodes([node_id])
    cluster.wait_until_ready([node_id])
    wait_until(lambda: cluster.run_status()["complete_copy_count"] == 4, "the repair has ended")
    time.sleep(1)
    return is_storing_statements(data_directory)


@contextmanager
def run_writers(cluster):
    """Two members each append one entry at a time."""
    must_stop = threading.Event()

    def append_entries(member_id):
        writer = cluster.create_client(member_id).open_stream()
        while not must_stop.wait(0.001):
            writer.append(os.urandom(200))

    with ThreadPoolExecutor() as pool:
        pool.map(append_entries, [0, 1])
        try:
            yield
        finally:
            must_stop.set()


def run_restarts(cluster, node_id, damage_bytes):
    with run_writers(cluster):
        attempts = range(ATTEMPT_COUNT)
        return all(restart_with_damage(cluster, node_id, damage_bytes) for _ in attempts)


def test_node_stores_statements_after_a_repair(cluster):
    assert run_restarts(cluster, 0, DAMAGE_BYTES)
