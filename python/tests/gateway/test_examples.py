"""The Java example, and the commands of docs/integrate/gateway.md."""

import json
import re
import shutil
import socket
import subprocess
from pathlib import Path

import pytest

from gateway_support import Gateway
from support import REPOSITORY, TIMEOUT_S, LocalCluster, run_command

needs_java = pytest.mark.skipif(not shutil.which("java"), reason="needs a JDK")


def build_java_command(gateway: Gateway, stream_id: int, payment_file: Path) -> list[object]:
    return [
        *("java", REPOSITORY / "examples/AppendPaymentFile.java"),
        *(f"http://127.0.0.1:{gateway.port}", gateway.token_file, stream_id, 0, payment_file),
    ]


@needs_java
def test_the_java_example_appends_a_file_once_across_sigkill(
    shared_cluster: LocalCluster, stream_id: int, tmp_path: Path
) -> None:
    gateway = Gateway(shared_cluster).start_process()
    payloads = [f"pay {index % 100} € to bank 1".encode() for index in range(3000)]
    payment_file = tmp_path / "payments.txt"
    payment_file.write_bytes(b"\xef\xbb\xbf" + b"\r\n".join(payloads) + b"\r\n\r\n")
    command = build_java_command(gateway, stream_id, payment_file)

    def start_example(receipt_count: int) -> tuple[subprocess.Popen[bytes], list[bytes]]:
        """The example then blocks on its full pipe."""
        process = shared_cluster.start_process("java", command, stdout=subprocess.PIPE)
        return process, [process.stdout.readline() for _ in range(receipt_count)]

    start_example(receipt_count=1000)
    shared_cluster.stop_process("java")
    assert 1000 <= len(gateway.read_payloads(stream_id)) < len(payloads)

    process, receipts = start_example(receipt_count=2000)
    shared_cluster.stop_process(gateway.name)
    gateway.start_process()
    receipts.extend(process.stdout)
    assert process.wait(TIMEOUT_S) == 0
    assert [json.loads(receipt)["sequence"] for receipt in receipts] == list(range(len(payloads)))
    assert gateway.send_request("POST", "/verify", b"".join(receipts)).status == 200
    assert gateway.read_payloads(stream_id) == payloads


@needs_java
def test_the_java_example_splits_a_file_as_the_gateway_does(
    gateway: Gateway, stream_id: int, tmp_path: Path
) -> None:
    # A request starts every 500 entries, and only the file's byte order mark may be removed.
    payloads = [b"a\rb", b"\r", b"\x85\xff", *[b"\xef\xbb\xbfc\rd"] * 997, b"\xff\xfee\rf"]
    payment_file = tmp_path / "payments.txt"
    payment_file.write_bytes(b"\xef\xbb\xbf\r\n" + b"\r\n\n".join(payloads))
    run_command(*build_java_command(gateway, stream_id, payment_file))
    assert gateway.read_payloads(stream_id) == payloads
    assert gateway.put_entries(stream_id, 0, payment_file.read_bytes()).status == 200


@needs_java
def test_the_java_example_accepts_a_byte_order_mark_without_entries(
    gateway: Gateway, stream_id: int, tmp_path: Path
) -> None:
    payment_file = tmp_path / "payments.txt"
    payment_file.write_bytes(b"\xef\xbb\xbf\r\n")
    assert run_command(*build_java_command(gateway, stream_id, payment_file)) == ""


@needs_java
def test_the_java_example_keeps_large_entries_below_the_request_limit(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    cluster.change_configuration("--max-entry-bytes", 1000000)
    gateway, payment_file = Gateway(cluster).start_process(), tmp_path / "payments.txt"
    payloads = [b"%02d" % index * 500_000 for index in range(35)]
    payment_file.write_bytes(b"\r\n".join(payloads))
    run_command(*build_java_command(gateway, 0, payment_file))
    assert gateway.read_payloads(0) == payloads


@needs_java
def test_the_java_example_rejects_a_file_with_cr_line_ends(
    gateway: Gateway, stream_id: int, tmp_path: Path
) -> None:
    payment_file = tmp_path / "payments.txt"
    payment_file.write_bytes(b"a\rb\r")
    run_command(*build_java_command(gateway, stream_id, payment_file), expected_code=1)
    assert gateway.read_payloads(stream_id) == []


@pytest.mark.skipif(not shutil.which("curl"), reason="needs curl")
def test_the_commands_of_the_manual_append_each_message_as_one_entry(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    gateway = Gateway(cluster).start_process()
    messages = [b"<Document>\r\n  <Id>%d</Id>\n</Document>\n" % index * 9 for index in range(3)]
    (tmp_path / "messages").mkdir()
    for name, message in zip(["payment", "messages/1", "messages/2"], messages, strict=True):
        (tmp_path / f"{name}.xml").write_bytes(message)
    (tmp_path / "payments.txt").write_bytes(b"a\nb\n")
    shutil.copy(gateway.token_file, tmp_path / "token")
    manual = (
        (REPOSITORY / "docs/integrate/gateway.md").read_text().replace(":7300", f":{gateway.port}")
    )
    blocks = re.findall(r"```sh\n(.*?)```", manual, re.DOTALL)
    script = "".join(block for block in blocks if "call" in block)
    run_command("env", "no_proxy=*", "bash", "-eo", "pipefail", "-c", script, cwd=tmp_path)
    payloads = [gateway.read_payloads(stream_id) for stream_id in (7, 8, 9)]
    assert payloads == [messages[:1], messages[1:], [b"a", b"b"]]

    (tmp_path / "payment.xml").write_bytes(b"a conflicting payload")
    receipts = (tmp_path / "receipts.jsonl").read_bytes()
    run_command("env", "no_proxy=*", "bash", "-ec", script, cwd=tmp_path, expected_code=22)
    assert (tmp_path / "receipts.jsonl").read_bytes() == receipts


@needs_java
def test_the_java_example_repeats_a_request_whose_response_stalls(
    shared_cluster: LocalCluster, tmp_path: Path
) -> None:
    gateway, payment_file = Gateway(shared_cluster), tmp_path / "payments.txt"
    gateway.token_file.write_text("token")
    payment_file.write_text("payment\n")
    with socket.create_server(("127.0.0.1", gateway.port)) as server:
        server.settimeout(TIMEOUT_S)
        shared_cluster.start_process("java", build_java_command(gateway, 0, payment_file))
        with server.accept()[0] as connection:
            connection.recv(1)
            connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n{")
            server.accept()[0].close()
    assert shared_cluster.stop_process("java") < 0
