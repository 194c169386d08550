"""Runs the Python and Rust examples. Build the latter with `cargo build --examples`."""

import base64
import json
import signal
import sys

import pytest

import nuvale

from support import BINARY, REPOSITORY, run_command

PYTHON_EXAMPLES = REPOSITORY / "python/examples"
RUST_EXAMPLES = BINARY.parent / "examples"
LINE_COUNT = 25_000


def get_identity(cluster):
    return [cluster.cluster_file, cluster.get_key_file()]


def write_instructions(directory):
    """Returns the path and the payloads. Equal lines are distinct instructions."""
    payloads = [b"pay %d EUR" % (index // 2) for index in range(LINE_COUNT)]
    path = directory / "instructions.txt"
    path.write_bytes(b"\xef\xbb\xbf" + b"\r\n\r\n".join(payloads))
    return path, payloads


def read_stream(client, stream_id):
    first_position = client.get_receipt(stream_id, 0).position
    min_size = client.get_receipt(stream_id, LINE_COUNT - 1).position + 1
    leaves = client.read(first_position, min_size=min_size)
    return [leaf for leaf in leaves if leaf.stream_id == stream_id]


def test_append_and_verify(shared_cluster):
    script = PYTHON_EXAMPLES / "append_and_verify.py"
    output = run_command(sys.executable, script, *get_identity(shared_cluster))
    assert output.count("pay 100 EUR") == 2


def test_follow_with_asyncio(shared_cluster):
    script = PYTHON_EXAMPLES / "follow_with_asyncio.py"
    output = run_command(sys.executable, script, *get_identity(shared_cluster))
    payloads = [line.split(": ")[1] for line in output.splitlines()]
    assert payloads == [f"b'instruction {index}'" for index in range(5)]


def test_python_bank_resumes_without_a_duplicate(shared_cluster, client, stream_id, tmp_path):
    instructions_file, payloads = write_instructions(tmp_path)
    receipts_file = tmp_path / "receipts.jsonl"
    command = [sys.executable, PYTHON_EXAMPLES / "resume_file.py", *get_identity(shared_cluster)]
    command += [stream_id, instructions_file, receipts_file]
    run_command(*command, "--crash-at", 12_345, expected_code=-signal.SIGKILL)
    with receipts_file.open("ab") as receipts:
        receipts.write(b'{"position":')
    assert "starting at sequence 10000" in run_command(*command)

    leaves = read_stream(client, stream_id)
    assert [leaf.payload for leaf in leaves] == payloads
    lines = receipts_file.read_bytes().splitlines()
    assert [json.loads(line)["position"] for line in lines] == [leaf.position for leaf in leaves]
    assert nuvale.Cluster(shared_cluster.cluster_file).verify_lines(lines) == LINE_COUNT


def test_python_bank_replaces_receipts_in_unwritten_pages(shared_cluster, stream_id, tmp_path):
    instructions_file, receipts_file = tmp_path / "instructions.txt", tmp_path / "receipts.jsonl"
    instructions_file.write_text("".join(f"pay {index}\n" for index in range(100)))
    command = [sys.executable, PYTHON_EXAMPLES / "resume_file.py", *get_identity(shared_cluster)]
    command += [stream_id, instructions_file, receipts_file]
    run_command(*command)
    # Simulates a power loss that kept the file's length and its later pages.
    with receipts_file.open("r+b") as receipts:
        receipts.seek(4096)
        receipts.write(bytes(4096))
    run_command(*command)
    lines = receipts_file.read_bytes().splitlines()
    assert nuvale.Cluster(shared_cluster.cluster_file).verify_lines(lines) == 100


def test_rust_bank_resumes_without_a_duplicate(shared_cluster, client, stream_id, tmp_path):
    instructions_file, payloads = write_instructions(tmp_path)
    command = [RUST_EXAMPLES / "resume_file", *get_identity(shared_cluster)]
    command += [stream_id, instructions_file]
    output_before_crash = run_command(*command, 12_345, expected_code=1)
    assert run_command(*command).startswith(output_before_crash)
    assert [leaf.payload for leaf in read_stream(client, stream_id)] == payloads


@pytest.mark.parametrize(
    "program",
    [[sys.executable, PYTHON_EXAMPLES / "bulk_transfer.py"], [RUST_EXAMPLES / "bulk_transfer"]],
    ids=["python", "rust"],
)
def test_bulk_transfer(shared_cluster, program):
    identity = get_identity(shared_cluster)
    lines = "".join(f"{index:5000}\n" for index in range(1000))
    receipts = run_command(*program, "append", *identity, input=lines)
    position = json.loads(receipts.splitlines()[0])["position"]
    assert run_command(*program, "read", *identity, position, 1000) == lines
    assert run_command(*program, "verify", identity[0], input=receipts) == "1000\n"


def get_programs(name):
    return [[sys.executable, PYTHON_EXAMPLES / f"{name}.py"], [RUST_EXAMPLES / name]]


@pytest.mark.parametrize("program", get_programs("bulk_transfer"), ids=["python", "rust"])
def test_bulk_transfer_splits_lines_and_prints_every_receipt(shared_cluster, program):
    def append_text(text, expected_code):
        command = [*program, "append", *get_identity(shared_cluster)]
        lines = run_command(*command, input=text, expected_code=expected_code).splitlines()
        return [base64.b64decode(json.loads(line)["payload_base64"]) for line in lines]

    assert append_text("\ufeffa\rb\r\n\nc\n\n", 0) == [b"a\rb", b"c"]
    assert append_text("a\rb\r", 1) == []
    assert append_text(f"a\n{'x' * 70_000}\nc\n", 1) == [b"a", b"c"]


@pytest.mark.parametrize("program", get_programs("resume_file"), ids=["python", "rust"])
def test_resume_file_splits_lines(shared_cluster, client, stream_id, tmp_path, program):
    path = tmp_path / "instructions.txt"
    command = [*program, *get_identity(shared_cluster), stream_id, path]
    command += [tmp_path / "receipts.jsonl"] if sys.executable in program else []
    path.write_bytes(b"a\rb\r")
    run_command(*command, expected_code=1)
    path.write_bytes(b"a\rb\nc\n")
    run_command(*command)
    assert [receipt.payload for receipt in client.list_receipts(stream_id)] == [b"a\rb", b"c"]
