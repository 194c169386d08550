"""A complete time range and a cutoff never change, whatever all the clocks do."""

import json
import secrets
from datetime import datetime, timedelta, timezone
from typing import Any

import pytest

from clock_support import recover_all_nodes, restart_nodes, shift_clocks
from support import BINARY, LocalCluster, run_command, wait_until


def run_client(cluster: LocalCluster, command: str, *options: object, **keywords: Any) -> list[Any]:
    identity = ["--cluster", cluster.cluster_file, "--key", cluster.get_key_file()]
    output = run_command(BINARY, command, *identity, "--timeout", "50s", *options, **keywords)
    return list(map(json.loads, output.splitlines()))


def append_lines(cluster: LocalCluster, lines: str = "entry\n") -> Any:
    """Returns the last receipt."""
    return run_client(cluster, "append", "--lines", "-", input=lines)[-1]


def get_time(offset_days: int = 0) -> str:
    time = datetime.now(timezone.utc) + timedelta(days=offset_days, milliseconds=1)
    return time.isoformat(timespec="milliseconds").replace("+00:00", "Z")


def read_range(cluster: LocalCluster, until: str) -> tuple[list[Any], Any]:
    """Returns the export of the complete range, and the checkpoint of its cutoff."""
    (proof,) = run_client(cluster, "cutoff", until)
    return run_client(cluster, "export", "--until", until), proof["checkpoint"]


def test_entries_get_the_true_time_after_all_clocks_were_a_year_ahead(
    stopped_cluster: LocalCluster,
) -> None:
    cluster, start = stopped_cluster, get_time()
    with shift_clocks("+365d"):
        cluster.start_all_nodes()
        append_lines(cluster)
        (misdated,) = run_client(cluster, "export")
    restart_nodes(cluster)
    append_lines(cluster)
    until = get_time()
    (row,), checkpoint = read_range(cluster, until)
    assert row["position"] == 1
    assert start <= row["recorded_at"] < until
    # The misdated entry keeps its time, and the cutoff counts it because it precedes a timely one.
    assert run_client(cluster, "export") == [misdated, row]
    assert misdated["recorded_at"] > get_time(364)
    assert checkpoint["size"] == 2


@pytest.mark.parametrize("restarts_after_change", [False, True])
def test_a_change_with_all_clocks_behind_adds_no_entry_to_a_complete_range(
    cluster: LocalCluster, restarts_after_change: bool
) -> None:
    append_lines(cluster)
    until = get_time()
    expected = read_range(cluster, until)
    assert len(expected[0]) == expected[1]["size"] == 1
    if restarts_after_change:
        cluster.change_configuration("--max-streams-per-member", 1999)
        (cluster.directory / "change.json").unlink()
    with shift_clocks("-1d"):
        restart_nodes(cluster)
        append_lines(cluster)
        cluster.change_configuration("--max-streams-per-member", 2000)
        append_lines(cluster)
    assert read_range(cluster, until) == expected
    restart_nodes(cluster)
    assert read_range(cluster, until) == expected
    assert len(run_client(cluster, "export", "--since", until)) == 2


def test_a_logged_change_that_commits_with_all_clocks_behind_adds_no_entry_to_a_complete_range(
    cluster: LocalCluster,
) -> None:
    append_lines(cluster)
    until = get_time()
    expected = read_range(cluster, until)
    for node_id in cluster.node_ids:
        cluster.set_fault(node_id, "withhold-votes")
    cluster.change_configuration(
        "--max-streams-per-member", 2000, submit_options=("--timeout", "2s"), expected_code=3
    )
    statuses = list(map(cluster.get_status, cluster.node_ids))
    assert all((item["epoch"], item["uncommitted_entry_count"]) == (0, 1) for item in statuses)
    with shift_clocks("-1d"):
        restart_nodes(cluster)
        assert append_lines(cluster)["certificate"]["header"]["epoch"] == 1
    assert read_range(cluster, until) == expected
    restart_nodes(cluster)
    assert read_range(cluster, until) == expected
    assert [row["position"] for row in run_client(cluster, "export", "--since", until)] == [2]


@pytest.mark.parametrize(("closing_days", "recovery_offset"), [(1, "+0d"), (0, "-1d")])
def test_a_recovery_after_wrong_clocks_adds_no_entry_to_a_complete_range(
    stopped_cluster: LocalCluster, closing_days: int, recovery_offset: str
) -> None:
    cluster = stopped_cluster
    with shift_clocks(f"+{closing_days}d"):
        cluster.start_all_nodes()
        append_lines(cluster)
        until = get_time(closing_days)
        expected = read_range(cluster, until)
    with shift_clocks(recovery_offset):
        restart_nodes(cluster)
        append_lines(cluster)
        recover_all_nodes(cluster)
        cluster.start_all_nodes()
        append_lines(cluster)
        wait_until(
            lambda: "Block times are ahead" in cluster.get_status(0)["summary"],
            "the status reports that the closed time is ahead",
        )
    with shift_clocks(f"+{closing_days}d"):
        assert read_range(cluster, until) == expected
        assert len(run_client(cluster, "export", "--since", until)) == 2
    assert len(expected[0]) == expected[1]["size"] == 1


def test_voters_without_the_history_keep_a_time_closed(cluster: LocalCluster) -> None:
    # A joined node fetches only a first page of these.
    append_lines(cluster, "".join(secrets.token_urlsafe(10_000) + "\n" for _ in range(300)))
    until = get_time()
    run_client(cluster, "cutoff", until)
    with shift_clocks("-1d"):
        restart_nodes(cluster)
        append_lines(cluster)
        for node_id in cluster.node_ids[1:]:
            settings = "[join]\nmin_lag_entries = 1\nhistory_bytes_per_second = 1"
            (cluster.directory / f"nodes/{node_id}/node.toml").write_text(settings)
            cluster.wipe_node(node_id)
            cluster.wait_for_metric(node_id, ("nuvale_state", "active"), 1)
        cluster.stop_process(0)
        assert append_lines(cluster)["recorded_at"] >= until


def test_a_client_whose_clock_is_ahead_closes_no_time(cluster: LocalCluster) -> None:
    identity = ["--cluster", cluster.cluster_file, "--key", cluster.get_key_file()]
    with shift_clocks("+2d"):
        run_command(
            *(BINARY, "cutoff", *identity, "--timeout", "3s", get_time(1)),
            expected_code=3,
            expected_error="still open",
        )
    assert append_lines(cluster)["recorded_at"] < get_time()
