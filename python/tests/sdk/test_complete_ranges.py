"""A time range that is presented as complete never gains an entry."""

import json
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone
from itertools import pairwise
from typing import Any
from urllib.parse import urlencode

import pytest

import nuvale

from gateway_support import Gateway
from support import BINARY, LocalCluster, wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with LocalCluster(tmp_path_factory.mktemp("ranges")) as cluster:
        cluster.start_all_nodes()
        yield cluster


def get_time() -> datetime:
    return datetime.now(timezone.utc)


def run_client(
    cluster: LocalCluster, *arguments: object, key: str = "auditor.key", timeout_s: int = 60
) -> subprocess.CompletedProcess[str]:
    identity = "--cluster", cluster.directory, "--key", cluster.directory / key
    command = BINARY, *arguments, *identity, "--timeout", timeout_s
    return subprocess.run(list(map(str, command)), capture_output=True, text=True, check=False)


def read_lines(cluster: LocalCluster, *arguments: object, key: str = "auditor.key") -> list[Any]:
    result = run_client(cluster, *arguments, key=key)
    assert result.returncode == 0, result.stderr
    return list(map(json.loads, result.stdout.splitlines()))


def test_adjacent_ranges_that_end_now_have_each_entry_once(cluster: LocalCluster) -> None:
    gateway, client = Gateway(cluster).start_process(), cluster.create_client()
    times, positions = [get_time()], []
    with cluster.run_load(0):
        while len(times) < 60 or not positions:
            times.append(get_time())
            if len(times) % 2:
                leaves = client.read(since=times[-2], until=times[-1])
                positions += [leaf.position for leaf in leaves]
            else:
                query = urlencode({"since": times[-2], "until": times[-1]})
                lines = gateway.fetch_lines(f"/entries?{query}")
                positions += [line["position"] for line in lines if "position" in line]
    assert positions == [leaf.position for leaf in client.read(since=times[0], until=times[-1])]


def pin_leader(cluster: LocalCluster) -> int:
    """Keeps the view until the nodes' faults are replaced, and returns its leader."""
    for node_id in cluster.node_ids:
        cluster.set_fault(node_id, "withhold-timeouts")
    # The votes for this entry follow the timeouts that are still in flight.
    cluster.create_client().open_stream(6).append(b"before the range")
    return cluster.run_status()["leader_id"]


def expect_open_range(cluster: LocalCluster, *arguments: object, **options: Any) -> None:
    """Repeats a command whose timeout has preceded the first answer. No attempt may succeed."""

    def is_refused() -> bool:
        result = run_client(cluster, *arguments, **options)
        assert (result.returncode, result.stdout) == (3, ""), result
        return "the time range is still open" in result.stderr

    wait_until(is_refused, f"{arguments} says that the range is open")


@pytest.mark.parametrize("is_quorum_reachable", [False, True])
def test_a_range_with_an_uncommitted_entry_is_refused(
    cluster: LocalCluster, is_quorum_reachable: bool
) -> None:
    cluster.wait_until_ready(cluster.node_ids)
    leader_id = pin_leader(cluster)
    writer, since = cluster.create_client().open_stream(7), get_time()
    # A leader counts its own vote, so two nodes that only withhold theirs would not stop commits.
    offsets = range(4) if is_quorum_reachable else (1, 2)
    faulty_ids = [(leader_id + offset) % 4 for offset in offsets]
    with ThreadPoolExecutor() as executor:
        for node_id in faulty_ids:
            if is_quorum_reachable:
                cluster.set_fault(node_id, "withhold-votes")
            else:
                cluster.stop_process(node_id)
        append = executor.submit(writer.append, b"uncommitted")
        wait_until(
            lambda: cluster.get_status(leader_id)["uncommitted_entry_count"] > 0,
            "the entry is proposed",
        )
        bounds = f"--since={since}", f"--until={get_time()}"
        for node_id in set(cluster.node_ids) - set(faulty_ids):
            cluster.set_fault(node_id, "none")
        for command in ("export", "read", "list"):
            expect_open_range(cluster, command, *bounds, key="members/0.key", timeout_s=2)
        expect_open_range(cluster, "export", *bounds, "--node", leader_id, timeout_s=2)
        # Two nodes suffice to sign a close record, but not to commit that.
        expect_open_range(cluster, "cutoff", bounds[1].removeprefix("--until="), timeout_s=3)
        for node_id in faulty_ids:
            cluster.stop_process(node_id)
        cluster.start_nodes(faulty_ids)
        position = append.result().position
    rows = read_lines(cluster, "export", *bounds)
    rows += read_lines(cluster, "export", bounds[1].replace("until", "since"))
    assert [row["position"] for row in rows] == [position]


def test_a_follower_gets_exactly_its_range_and_ends_on_an_idle_ledger(
    cluster: LocalCluster,
) -> None:
    gateway, client = Gateway(cluster).start_process(), cluster.create_client()
    writer = client.open_stream(8)
    since, until = (get_time() + timedelta(seconds=seconds) for seconds in (0.5, 1.5))
    query = urlencode({"since": since, "until": until, "follow": "true"})
    with gateway.open_response("GET", f"/entries?{query}") as response:
        positions = [writer.append(b"entry").position]
        while get_time() < until - timedelta(seconds=0.4):
            positions.append(writer.append(b"entry").position)
        lines = list(map(json.loads, response))
    dated = zip(positions, client.get_block_times(positions), strict=True)
    expected = [position for position, time in dated if since <= time < until]
    assert [line["position"] for line in lines if "position" in line] == expected


def test_a_range_that_ends_in_the_future_is_said_to_be_open(cluster: LocalCluster) -> None:
    gateway, tomorrow = Gateway(cluster).start_process(), get_time() + timedelta(days=1)
    cluster.create_client().open_stream(9).append(b"entry")
    with pytest.warns(nuvale.OpenRangeWarning):
        assert len(list(cluster.create_client().list_receipts(9, until=tomorrow))) == 1
    for until, expected in [(tomorrow, "open"), (get_time(), "complete")]:
        result = run_client(cluster, "export", f"--until={until}")
        assert (result.returncode, "range is open" in result.stderr) == (
            (2, True) if expected == "open" else (0, False)
        )
        for path in "/entries", "/streams/9/entries":
            with gateway.open_response("GET", f"{path}?{urlencode({'until': until})}") as response:
                assert response.getheader("Nuvale-Time-Range") == expected


def test_a_members_export_and_listed_block_times_match_the_auditors_export(
    cluster: LocalCluster,
) -> None:
    client, other = cluster.create_client(2), cluster.create_client(3).open_stream()
    writers = [client.open_stream(stream_id) for stream_id in (5, 1, 3)]
    for index, count in enumerate([1, 3000, 2, 40, 3000, 1, 5]):
        writers[index % 3].append_many([b"own"] * count)
        other.append_many([b"of another member"] * 1500)
    rows = [row for row in read_lines(cluster, "export") if row["member_id"] == 2]
    assert len(rows) == 6049
    assert all(left["position"] < right["position"] for left, right in pairwise(rows))
    assert read_lines(cluster, "export", key="members/2.key") == rows
    assert read_lines(cluster, "export", "--member", 2) == rows

    expected = {row["position"]: row["recorded_at"] for row in rows}
    lines = read_lines(cluster, "list", "--member", 2, "--block-times")
    assert {line["receipt"]["position"]: line["block_time"] for line in lines} == expected
    gateway = Gateway(cluster, cluster.get_key_file(2)).start_process()
    lines = gateway.fetch_lines("/streams/3/entries?block_times=true")
    assert len(lines) == 3
    assert all(line["block_time"] == expected[line["receipt"]["position"]] for line in lines)


def test_an_unknown_member_is_an_error(cluster: LocalCluster) -> None:
    for arguments in [("export",), ("list",), ("list", "--stream", 0)]:
        result = run_client(cluster, *arguments, "--member", 9999)
        assert (result.returncode, "never had a member 9999" in result.stderr) == (1, True)
    gateway = Gateway(cluster, cluster.directory / "auditor.key").start_process()
    for path in "/streams", "/streams/0", "/streams/0/entries":
        assert gateway.send_request("GET", f"{path}?member_id=9999").status == 404
