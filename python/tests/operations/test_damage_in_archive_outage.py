"""An archive's outage must not hide the damage that its node knows of."""

import os
import shutil

from support import LocalCluster, wait_until


def test_a_damaged_archive_is_no_complete_copy_during_an_outage(
    stopped_cluster: LocalCluster,
) -> None:
    cluster, archive = stopped_cluster, stopped_cluster.directory / "archive"
    cluster.initialize_archive(archive, 3)
    (cluster.directory / "nodes/3/node.toml").write_text(
        "[storage]\nsegment_bytes = 65536\n"
        f'[archive]\nurl = "{archive.as_uri()}"\nmax_local_bytes = 1\n'
    )
    cluster.start_all_nodes()
    writer = cluster.create_client().open_stream()
    for _ in range(500):
        writer.append(os.urandom(3000))
    first_segment = cluster.directory / "nodes/3/data/log/0000000000.segment"
    wait_until(lambda: not first_segment.exists(), "the first segment is evicted")
    cluster.wait_for_metric(3, ("nuvale_complete_copies",), 4)

    def count_errors():
        return cluster.get_metrics(3)["nuvale_archive_errors_total", "foreign"]

    def delete_objects():
        for path in list(archive.glob("*/*/")):
            shutil.rmtree(path, ignore_errors=True)

    # With its owner object, the archive is damaged. Without its segments, it is also unreachable.
    # The deletion repeats, because an upload in progress can add a segment after it.
    wait_until(lambda: delete_objects() or count_errors(), "the archive is unreachable")
    wait_until(lambda: cluster.get_metrics(3)["nuvale_archive_damaged_files",], "damage is found")
    initial_count = count_errors()
    wait_until(lambda: count_errors() >= initial_count + 3, "three further rounds have failed")
    assert cluster.get_metrics(3)["nuvale_complete_copies",] == 3
