"""A configuration change lowers block times only if its operator asks for that."""

from clock_support import count_entries_around_change, restart_nodes, shift_clocks
from support import BINARY, LocalCluster, run_command


def test_complete_range_gains_no_entry_while_all_clocks_are_behind(stopped_cluster):
    counts = count_entries_around_change(
        stopped_cluster,
        "-1d",
        submit_options=["--timeout", "5s"],
        expected_code=1,
        expected_error="--lower-block-times",
    )
    assert counts == (1, 1)


def test_voters_that_lack_the_highest_block_time_allow_no_change(
    stopped_cluster: LocalCluster,
) -> None:
    cluster = stopped_cluster
    identity = ["--cluster", cluster.cluster_file, "--key", cluster.get_key_file()]

    def append_lines(lines: str) -> None:
        run_command(BINARY, "append", *identity, "--timeout", "50s", "--lines", "-", input=lines)

    with shift_clocks("-1d"):
        cluster.start_all_nodes()
        # A joined node fetches only a first page of these.
        append_lines(("x" * 10_000 + "\n") * 300)
    restart_nodes(cluster)
    append_lines("with the highest block time\n")
    with shift_clocks("-1d"):
        restart_nodes(cluster)
        append_lines("with an earlier header\n")
        for node_id in cluster.node_ids[1:]:
            settings = "[join]\nmin_lag_entries = 1\nhistory_bytes_per_second = 1"
            (cluster.directory / f"nodes/{node_id}/node.toml").write_text(settings)
            cluster.wipe_node(node_id)
            cluster.wait_for_metric(node_id, ("nuvale_state", "active"), 1)
        cluster.change_configuration(
            "--max-streams-per-member",
            2000,
            submit_options=["--timeout", "5s"],
            expected_code=1,
            expected_error="--lower-block-times",
        )
