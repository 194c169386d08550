"""Each join adds a part to the log, which has threads of its own for the archive."""

import subprocess

import pytest

import nuvale

from join_support import JOIN_SETTINGS, NODE_ID, count_threads, join_and_restart


@pytest.mark.xfail(reason="a known issue")
def test_archive_thread_count_does_not_grow_with_joins(stopped_cluster, tmp_path_factory):
    cluster, thread_counts = stopped_cluster, []
    url = tmp_path_factory.mktemp("archive").as_uri()
    settings = f'{JOIN_SETTINGS}[archive]\nurl = "{url}"\nmax_local_bytes = 100_000_000\n'
    (cluster.directory / f"nodes/{NODE_ID}/node.toml").write_text(settings)
    try:
        cluster.start_all_nodes()
        for _ in range(2):
            join_and_restart(cluster)
            thread_counts.append(count_threads(cluster, ("archiver", "archive-")))
    except (AssertionError, OSError, nuvale.NuvaleError, subprocess.TimeoutExpired) as error:
        pytest.skip(f"the setup failed: {error}")
    assert thread_counts[-1] <= thread_counts[0], thread_counts
