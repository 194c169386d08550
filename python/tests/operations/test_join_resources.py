"""Each join adds a part to the log, and no thread for its local files."""

from contextlib import suppress
from pathlib import Path

from join_support import JOIN_SETTINGS, NODE_ID, count_threads, join_and_restart
from support import wait_until

JOIN_COUNT = 3
PREFIXES = ("index-", "log-", "repair-", "scrub", "time-index")


def test_thread_count_does_not_grow_with_joins(stopped_cluster):
    cluster = stopped_cluster
    (cluster.directory / f"nodes/{NODE_ID}/node.toml").write_text(JOIN_SETTINGS)
    cluster.start_all_nodes()
    # The whole history has one scrubber and one repairer.
    expected = count_threads(cluster, PREFIXES) + 2
    for _ in range(JOIN_COUNT):
        join_and_restart(cluster)
        wait_until(lambda: count_threads(cluster, PREFIXES) == expected, f"{expected} threads")


def count_epoll_descriptors(pid: int) -> int:
    """Each runtime has its own. Unlike its blocking threads, they do not depend on the load."""
    count = 0
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            count += path.readlink().name == "anon_inode:[eventpoll]"
    return count


def test_archive_thread_count_does_not_grow_with_joins(stopped_cluster, tmp_path):
    cluster = stopped_cluster
    # Nothing is written to an empty directory, so file operations take few threads.
    (tmp_path / "archive").mkdir()
    url = (tmp_path / "archive").as_uri()
    settings = f'{JOIN_SETTINGS}[archive]\nurl = "{url}"\nmax_local_bytes = 100_000_000\n'
    (cluster.directory / f"nodes/{NODE_ID}/node.toml").write_text(settings)
    cluster.start_all_nodes()
    wait_until(lambda: count_threads(cluster, "archive-io") >= 5, "the archive has a runtime")
    initial_epoll_count = count_epoll_descriptors(cluster.processes[NODE_ID].pid)
    # The current part and the whole history each have one of these.
    names, expected = ("archiver", "archive-scrub", "archive-list"), 6
    for _ in range(JOIN_COUNT):
        join_and_restart(cluster)
        wait_until(lambda: count_threads(cluster, names) == expected, f"{expected} threads")
        wait_until(lambda: count_threads(cluster, "archive-io") >= 5, "the archive has a runtime")
        assert count_epoll_descriptors(cluster.processes[NODE_ID].pid) == initial_epoll_count
    # A runtime has at least 5 threads, and all parts share one.
    assert count_threads(cluster, "archive-io") < 5 * (JOIN_COUNT + 1)
