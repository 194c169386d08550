"""The gateway, the command line, the SDK and the independent verifier give a file one verdict."""

import json
import random
import re
import signal
import subprocess
import sys
from codecs import BOM_UTF8
from dataclasses import dataclass
from datetime import date, timedelta
from pathlib import Path

import pytest

import nuvale

from clock_support import restart_nodes, shift_clocks
from gateway_support import Gateway
from support import BINARY, TIMEOUT_S, LocalCluster, run_command, wait_until

CONFORMANCE_DIRECTORY = Path(__file__).parents[3] / "conformance"
RECEIPT_COUNT = 50


@dataclass
class Verifiers:
    gateway: Gateway
    path: Path

    def verify_text(self, text: bytes) -> tuple[int, list[tuple[int, int]]] | None:
        """Returns the count of bare hashes and the gaps, or `None` if the file fails."""
        cluster = self.gateway.cluster
        self.path.write_bytes(text)
        report = json.loads(self.gateway.send_request("POST", "/verify", text).body)
        gaps = [(gap["first"], gap["last"]) for gap in report["gaps"]]
        conformance = sys.executable, "-m", "conformance", "--cluster-dir", cluster.directory
        for command in [
            [BINARY, "verify", "--cluster", cluster.directory, self.path],
            [*conformance, "verify", self.path],
        ]:
            result = subprocess.run(
                list(map(str, command)), capture_output=True, text=True, cwd=CONFORMANCE_DIRECTORY
            )
            assert result.returncode == int(not report["is_valid"]), result
            if report["is_valid"]:
                omissions = result.stdout.splitlines()[1:]
                assert len(omissions) == len(gaps) + bool(report["hash_only_count"]), result
                assert all(f" {first} to {last}" in result.stdout for first, last in gaps), result
            else:
                assert "incomplete" in result.stderr, result
        verify_lines = nuvale.Cluster(cluster.cluster_file).verify_lines
        if not report["is_valid"]:
            with pytest.raises(nuvale.VerificationError, match="incomplete"):
                verify_lines(text.splitlines())
            return None
        lines = verify_lines(text.splitlines())
        assert (lines, lines.hash_only_count) == (report["line_count"], report["hash_only_count"])
        assert [(gap.first, gap.last) for gap in lines.gaps] == gaps
        return lines.hash_only_count, gaps


@pytest.fixture
def verifiers(gateway: Gateway, tmp_path: Path) -> Verifiers:
    return Verifiers(gateway, tmp_path / "lines.jsonl")


@pytest.fixture
def lines(gateway: Gateway, stream_id: int) -> list[bytes]:
    response = gateway.put_entries(stream_id, 0, b"entry\n" * RECEIPT_COUNT)
    return response.body.splitlines(keepends=True)


def remove_markers(lines: list[bytes]) -> bytes:
    return b"".join(json.dumps(json.loads(line)).encode() + b"\n" for line in lines)


def test_a_list_without_any_part_is_incomplete(verifiers: Verifiers, lines: list[bytes]) -> None:
    assert verifiers.verify_text(b"".join(lines)) == (0, [])
    assert verifiers.verify_text(b"".join(lines).strip()) == (0, [])
    windows_lines = [line.replace(b"\n", b" \r\n\r\n") for line in lines]
    assert verifiers.verify_text(BOM_UTF8 + b"".join(windows_lines)) == (0, [])
    assert verifiers.verify_text(BOM_UTF8 + b"".join(windows_lines[:-1])) is None
    for selection in [lines[:1], lines[:2], lines[1:], lines[-1:], lines[:1] + lines[2:]]:
        assert verifiers.verify_text(b"".join(selection)) is None
    assert verifiers.verify_text(b"".join(lines[:10] + lines[40:])) is None
    assert verifiers.verify_text(b"".join(lines[1:-1])) is None


def test_a_selection_verifies_with_its_gaps(verifiers: Verifiers, lines: list[bytes]) -> None:
    assert verifiers.verify_text(remove_markers(lines[:2])) == (0, [])
    selection = lines[:10] + lines[40:]
    assert verifiers.verify_text(b"".join(map(bytes.lstrip, selection))) == (0, [(10, 39)])
    assert verifiers.verify_text(remove_markers(selection[::-1])) == (0, [(10, 39)])
    options = "--cluster", verifiers.gateway.cluster.directory, "--require-complete"
    run_command(BINARY, "verify", *options, verifiers.path, expected_code=1)


def test_a_list_of_an_earlier_release_is_checked(verifiers: Verifiers, lines: list[bytes]) -> None:
    lines[1:] = map(bytes.lstrip, lines[1:])
    assert verifiers.verify_text(b"".join(lines)) == (0, [])
    assert verifiers.verify_text(b"".join(lines[:-1])) is None
    # A complete list of a time range with a gap had these bytes.
    assert verifiers.verify_text(b"".join(lines[:10] + lines[40:])) == (0, [(10, 39)])
    options = "--cluster", verifiers.gateway.cluster.directory, "--require-complete"
    run_command(BINARY, "verify", *options, verifiers.path, expected_code=1)
    assert verifiers.verify_text(b"".join(lines[:10] + lines[40:-1])) is None


def test_an_empty_response_completes_no_truncated_read(
    verifiers: Verifiers, gateway: Gateway, stream_id: int
) -> None:
    # One page has about 2 MiB.
    response = gateway.put_entries(stream_id, 0, (b"x" * 50_000 + b"\n") * 100)
    path = f"/entries?from={response.parse_positions()[0]}&count=100"
    lines = gateway.send_request("GET", path).body.splitlines(keepends=True)
    page_length = 1 + next(index for index, line in enumerate(lines) if b'"checkpoint"' in line)
    assert page_length < len(lines)
    empty_list = gateway.send_request("GET", f"/entries?from={2**40}").body
    assert verifiers.verify_text(empty_list + b"".join(lines) + empty_list) == (0, [])
    assert verifiers.verify_text(b"".join(lines[:page_length]) + empty_list) is None


def test_joined_responses_get_one_verdict(
    verifiers: Verifiers, lines: list[bytes], stream_id: int
) -> None:
    generator, verdicts = random.Random(1), []

    def fetch_part() -> bytes:
        query = f"from_sequence={generator.randrange(4)}&count={generator.randrange(1, 5)}"
        body = verifiers.gateway.send_request("GET", f"/streams/{stream_id}/entries?{query}").body
        return b"".join(line for line in body.splitlines(True) if generator.random() < 0.8)

    for _ in range(30):
        text = remove_markers(lines[-1:]) + fetch_part() + fetch_part() + fetch_part()
        verdicts.append(verifiers.verify_text(text) is None)
    assert set(verdicts) == {False, True}


def test_a_resumed_inbox_verifies_only_if_it_lacks_no_line(
    verifiers: Verifiers, gateway: Gateway, stream_id: int
) -> None:
    recipient = Gateway(gateway.cluster, gateway.cluster.get_key_file(1)).start_process()
    # Every other entry is not in the inbox, so its positions have gaps.
    paths = [f"/streams/{stream_id}/entries/{it}?to={1 + it % 2}" for it in range(14)]
    positions = [gateway.send_request("PUT", it, b"a").parse_positions()[0] for it in paths][::2]

    def fetch_inbox(start: int) -> list[bytes]:
        return recipient.send_request("GET", f"/inbox?from={start}").body.splitlines(keepends=True)

    def is_valid(lines: list[bytes]) -> bool:
        return verifiers.verify_text(b"".join(lines)) is not None

    first = fetch_inbox(positions[0])
    lines = first[:3] + fetch_inbox(positions[2] + 1)[:3] + fetch_inbox(positions[5] + 1)
    assert [json.loads(line)["position"] for line in lines] == positions
    assert is_valid(lines)
    for index in range(len(lines)):
        assert not is_valid(lines[:index] + lines[index + 1 :]), index
    assert is_valid(first[:1] + fetch_inbox(positions[0] + 1))
    assert not is_valid(first[:3] + fetch_inbox(positions[3] + 1))
    assert not is_valid(first[1:-1])
    assert is_valid([first[1].lstrip()])


def test_a_time_range_with_a_gap_is_complete(cluster: LocalCluster, tmp_path: Path) -> None:
    def append_entries() -> None:
        options = "--cluster", cluster.directory, "--key", cluster.get_key_file(), "--timeout=60s"
        run_command(BINARY, "append", *options, "--lines=-", input="entry\n" * 3)
        # This read waits until the entries' block times are final.
        run_command(BINARY, "export", *options)

    append_entries()
    with shift_clocks("+365d"):
        restart_nodes(cluster)
        append_entries()
    restart_nodes(cluster)
    append_entries()
    verifiers = Verifiers(Gateway(cluster).start_process(), tmp_path / "lines.jsonl")
    # A read by position lacks both the positions and their sequence numbers.
    for route, gaps in [("/streams/0/entries", [(3, 5)]), ("/entries", [(3, 5), (3, 5)])]:
        path = f"{route}?until={date.today() + timedelta(30)}"
        lines = verifiers.gateway.send_request("GET", path).body.splitlines(keepends=True)
        assert verifiers.verify_text(b"".join(lines)) == (0, gaps)
        assert verifiers.verify_text(b"".join(lines[: len(lines) // 2])) is None
        assert verifiers.verify_text(b"".join(lines[len(lines) // 2 :])) is None


def test_the_verdict_counts_payloads_that_were_replaced_by_hashes(
    verifiers: Verifiers, lines: list[bytes]
) -> None:
    cluster, start = verifiers.gateway.cluster, json.loads(lines[0])["position"]
    options = "--cluster", cluster.directory, "--key", cluster.directory / "auditor.key"

    def read_lines(offset: int, count: int) -> list[bytes]:
        bounds = f"--from={start + offset}", f"--count={count}"
        return [line.encode() for line in run_command(BINARY, "read", *options, *bounds).split()]

    leaves = read_lines(0, RECEIPT_COUNT)
    assert verifiers.verify_text(b"\n".join(leaves)) == (0, [])
    for index in range(10, 40):
        leaf = json.loads(leaves[index])
        leaves[index] = json.dumps({key: leaf[key] for key in ("position", "leaf_hash")}).encode()
    assert verifiers.verify_text(b"\n".join(leaves)) == (30, [(10, 39)])
    text = b"\n".join(read_lines(0, 3) + read_lines(7, 5))
    assert verifiers.verify_text(text) == (0, [(start + 3, start + 6), (3, 6)])
    text = remove_markers([lines[0], lines[9], *read_lines(1, 8)])
    assert verifiers.verify_text(text) == (0, [])


@pytest.mark.parametrize("is_killed", [False, True])
def test_the_output_of_a_failed_follower_verifies(
    cluster: LocalCluster, tmp_path: Path, is_killed: bool
) -> None:
    path, writer = tmp_path / "followed.jsonl", cluster.create_client().open_stream()
    options = ["--cluster", cluster.directory, "--key", cluster.directory / "auditor.key"]
    options += ["--page-checkpoints"] if is_killed else ["--timeout=5s"]
    with path.open("wb") as file:
        command = [BINARY, "read", "--follow", *options]
        follower = cluster.start_process("follower", command, stdout=file)
    for _ in range(3):
        writer.append_many([b"entry"] * 10)
    wait_until(lambda: path.read_text().count("payload_base64") == 30, "it prints each entry")
    if is_killed:
        last_line = re.compile(r'"checkpoint".*\n\Z')
        wait_until(lambda: last_line.search(path.read_text()), "it prints the last checkpoint")
        cluster.stop_process("follower", signal.SIGKILL)
    else:
        for node_id in cluster.node_ids:
            cluster.stop_process(node_id)
        assert follower.wait(TIMEOUT_S) == 3
    with path.open() as file:
        assert nuvale.Cluster(cluster.cluster_file).verify_lines(file) > 30
