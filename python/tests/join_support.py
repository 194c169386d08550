"""Makes one node join repeatedly, and counts its threads."""

from contextlib import suppress
from pathlib import Path

from support import wait_until

NODE_ID = 3
JOIN_SETTINGS = "[join]\nmin_lag_entries = 10\n"


def join_and_restart(cluster):
    """Returns once the node has joined and has its whole history."""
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


def count_threads(cluster, prefixes):
    count = 0
    for path in Path(f"/proc/{cluster.processes[NODE_ID].pid}/task").glob("*/comm"):
        with suppress(FileNotFoundError, ProcessLookupError):
            count += path.read_text().startswith(prefixes)
    return count
