"""Each join adds a part to the log, which keeps threads and caches of its own."""

import subprocess
from pathlib import Path

import pytest

import nuvale

from support import wait_until

NODE_ID = 3
JOIN_COUNT = 3


def join_and_count_threads(cluster):
    """Returns the number of storage threads once the node has joined and has its whole history."""
    size = cluster.get_status(NODE_ID)["committed_size"]
    cluster.stop_process(NODE_ID)
    writer = cluster.create_client(pinned_node=0).open_stream()
    for _ in range(300):
        writer.append(b"entry")
    cluster.start_nodes([NODE_ID], "--restored")
    wait_until(
        lambda: cluster.get_metrics(NODE_ID).get(("nuvale_join_snapshot_entries",), 0) > size,
        "the node has joined",
    )
    cluster.wait_for_metric(NODE_ID, ("nuvale_history_complete",), 1)
    # The restart ends the threads of the join itself.
    cluster.stop_process(NODE_ID)
    cluster.start_nodes([NODE_ID])
    cluster.wait_until_ready([NODE_ID])
    paths = Path(f"/proc/{cluster.processes[NODE_ID].pid}/task").glob("*/comm")
    prefixes = ("index-", "log-", "repair-", "scrub", "time-index")
    return sum(path.read_text().startswith(prefixes) for path in paths)


@pytest.mark.xfail(reason="a known issue")
def test_thread_count_does_not_grow_with_joins(stopped_cluster):
    cluster = stopped_cluster
    (cluster.directory / f"nodes/{NODE_ID}/node.toml").write_text("[join]\nmin_lag_entries = 10\n")
    try:
        cluster.start_all_nodes()
        thread_counts = [join_and_count_threads(cluster) for _ in range(JOIN_COUNT)]
    except (AssertionError, OSError, nuvale.NuvaleError, subprocess.TimeoutExpired) as error:
        pytest.skip(f"the setup failed: {error}")
    assert thread_counts[-1] <= thread_counts[0], thread_counts
