"""Which archived blocks stay local for a voter that cannot write."""

import os

from support import LocalCluster, wait_until

# The segments of the last 192 blocks always stay local.
BLOCK_COUNT = 300


def test_peers_retain_the_blocks_that_a_voter_has_only_in_memory(
    stopped_cluster: LocalCluster,
) -> None:
    cluster, archive = stopped_cluster, stopped_cluster.directory / "archive"
    cluster.initialize_archive(archive, *cluster.node_ids)
    for node_id in cluster.node_ids:
        (cluster.directory / f"nodes/{node_id}/node.toml").write_text(
            "[storage]\nsegment_bytes = 65536\n"
            f'[archive]\nurl = "{archive.as_uri()}"\nmax_local_bytes = 1\n'
        )
    cluster.start_all_nodes()
    # The log's thread blocks when it opens one of these to create a segment.
    pipes = [cluster.directory / f"nodes/3/data/log/{index:010}.tmp" for index in range(2, 5)]
    for pipe in pipes:
        os.mkfifo(pipe)
    writer = cluster.create_client(pinned_node=1).open_stream()
    for _ in range(BLOCK_COUNT):
        writer.append(os.urandom(3000))
    wait_until(lambda: cluster.get_metrics(1)["nuvale_append_rate",], "the appends have a rate")
    # A rate covers 5 s, so node 3 has reported its last size by then.
    cluster.wait_for_metric(1, ("nuvale_append_rate",), 0)
    wait_until(
        lambda: cluster.get_metrics(1)["nuvale_archive_retained_bytes",], "node 1 retains blocks"
    )
    assert (cluster.directory / "nodes/1/data/log/0000000002.segment").exists()

    archive.rename(archive.with_suffix(".unmounted"))
    cluster.stop_process(3)
    for pipe in pipes:
        pipe.unlink()
    cluster.start_nodes([3])
    cluster.wait_for_metric(3, ("nuvale_committed_size",), BLOCK_COUNT)
