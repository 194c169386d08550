"""Measures envelopes, and the interfaces that read and append, on a new local ledger of 7 nodes.

Usage: python benchmarks/measure_envelopes.py PATH_OF_NUVALE ROW...

Rows, which share the ledger:
  workload=FILE    Runs `nuvale bench`. Prints latencies, CPU time, and the index's bytes per entry
  lookups          Times `GET /v1/find` for the references of old entries, and for absent ones
  inbox            Times `nuvale inbox` and `nuvale statement` for a large and a small member
  gateways=N       N callers append with keys through one gateway, and then two in round robin
  records          Times `nuvale append --records`, and its repeat
  bulk             Times bulk appends to one stream through the gateway
  reads            Times an auditor's `read`, `export` and `read --follow` of the ledger, to a pipe
  receipts=N       N callers fetch random old receipts of member 0 through the gateway
"""

import asyncio
import base64
import http.client
import json
import os
import random
import resource
import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from typing import Any

TOKEN = uuid.uuid4().hex * 2
GATEWAY_DURATION_S = 4
PAYLOAD_BYTES = 500
RECORD_COUNT = 300_000
BULK_ENTRY_COUNT = 5_000
BULK_REQUEST_COUNT = 160
BULK_CALLER_COUNT = 6
PRINTABLE_BYTES = bytes(33 + value % 94 for value in range(256))
AUTHORIZATION = {"Authorization": f"Bearer {TOKEN}"}


def list_process_tree(process_id: int) -> list[Path]:
    children = subprocess.run(["pgrep", "-P", str(process_id)], capture_output=True).stdout.split()
    descendants = [path for child in children for path in list_process_tree(int(child))]
    return [Path(f"/proc/{process_id}"), *descendants]


def read_cpu_time_s(process_id: int) -> float:
    """Of the process and its descendants."""
    texts = [(path / "stat").read_text() for path in list_process_tree(process_id)]
    tick_count = sum(int(it) for text in texts for it in text.rpartition(")")[2].split()[11:13])
    return tick_count / os.sysconf("SC_CLK_TCK")


def read_disk_bytes(process_id: int) -> int:
    """What the process and its descendants have read from block devices."""
    texts = [(path / "io").read_text() for path in list_process_tree(process_id)]
    return sum(int(text.partition("read_bytes:")[2].split()[0]) for text in texts)


def format_latencies(latencies_s: list[float]) -> str:
    percentiles = statistics.quantiles(latencies_s, n=100)
    return f"p50_ms {1000 * percentiles[49]:.1f} p99_ms {1000 * percentiles[98]:.1f}"


def build_keyed_request() -> tuple[bytes, bytes]:
    """Returns the request, and a part of its expected response."""
    head = (
        f"POST /v1/entries?to=1 HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {TOKEN}\r\n"
        f"Idempotency-Key: {uuid.uuid4()}\r\nContent-Length: {PAYLOAD_BYTES}\r\n\r\n"
    )
    return head.encode() + os.urandom(PAYLOAD_BYTES), b"idempotent-replayed: false"


def build_receipt_request(stream_id: int, length: int) -> tuple[bytes, bytes]:
    sequence = random.randrange(length)
    head = (
        f"GET /v1/streams/{stream_id}/entries/{sequence} HTTP/1.1\r\nHost: gateway\r\n"
        f"Authorization: Bearer {TOKEN}\r\n\r\n"
    )
    return head.encode(), b'"sequence":%d,' % sequence


RequestBuilder = Callable[[], tuple[bytes, bytes]]


async def call_in_turn(
    build_request: RequestBuilder, ports: list[int], end_time: float
) -> list[float]:
    """One caller, which awaits each response. Returns the latencies."""
    connections = [await asyncio.open_connection("127.0.0.1", port) for port in ports]
    latencies_s: list[float] = []
    index = random.randrange(len(ports))
    while (start_time := time.monotonic()) < end_time:
        index += 1
        (reader, writer), (request, expected) = connections[index % len(ports)], build_request()
        writer.write(request)
        response = await reader.readuntil(b"\r\n\r\n") + await reader.readline()
        if not response.startswith(b"HTTP/1.1 200") or expected not in response:
            raise RuntimeError(response)
        latencies_s.append(time.monotonic() - start_time)
    return latencies_s


def run_callers(build_request: RequestBuilder, ports: list[int], caller_count: int) -> list[float]:
    async def gather_latencies() -> list[list[float]]:
        end_time = time.monotonic() + GATEWAY_DURATION_S
        callers = (call_in_turn(build_request, ports, end_time) for _ in range(caller_count))
        return await asyncio.gather(*callers)

    return [latency for latencies in asyncio.run(gather_latencies()) for latency in latencies]


def measure_callers(
    build_request: RequestBuilder, ports: list[int], caller_count: int
) -> tuple[int, str]:
    """Returns the number of requests, and their rate and latencies."""
    process_count = min(8, caller_count)
    with ProcessPoolExecutor(process_count) as pool:
        counts = [caller_count // process_count] * process_count
        results = pool.map(partial(run_callers, build_request, ports), counts)
        latencies_s = [latency for latencies in results for latency in latencies]
    rate = len(latencies_s) / GATEWAY_DURATION_S
    return len(latencies_s), f"{rate:.0f}/s {format_latencies(latencies_s)}"


def put_lines(port: int, request_index: int) -> None:
    line_bytes = PAYLOAD_BYTES + 1
    body = bytearray(os.urandom(BULK_ENTRY_COUNT * line_bytes).translate(PRINTABLE_BYTES))
    body[PAYLOAD_BYTES::line_bytes] = b"\n" * BULK_ENTRY_COUNT
    connection = http.client.HTTPConnection("127.0.0.1", port)
    path = f"/v1/streams/9/entries?first_sequence={request_index * BULK_ENTRY_COUNT}"
    connection.request("PUT", path, body, AUTHORIZATION | {"Content-Type": "text/plain"})
    if (receipts := connection.getresponse().read()).count(b"\n") != BULK_ENTRY_COUNT:
        raise RuntimeError(receipts[-1000:])


class Ledger(ExitStack):
    def __init__(self, binary: str) -> None:
        super().__init__()
        self.binary, self.next_port = binary, random.randrange(10_000, 30_000, 100)
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        (self.directory / "token").write_text(TOKEN)

    def start_process(self, *arguments: str) -> int:
        command = [self.binary, *arguments]
        process = self.enter_context(
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        )
        self.callback(process.terminate)
        if b"ready\n" not in (process.stdout or ()):
            sys.exit(f"{command} exited before it was ready")
        return process.pid

    def start_nodes(self) -> None:
        self.process_id = self.start_process(
            "dev", f"--cluster-dir={self.directory}/ledger", f"--base-port={self.next_port}"
        )
        self.next_port += 50

    def list_identity_options(self, member_id: int) -> list[str]:
        return [
            f"--cluster={self.directory}/ledger",
            f"--key={self.directory}/ledger/members/{member_id}.key",
        ]

    def start_gateway(self, member_id: int) -> int:
        self.next_port += 1
        options = f"--token-file={self.directory}/token", f"--listen=127.0.0.1:{self.next_port}"
        checkpoint_option = f"--checkpoint-file={self.directory}/{self.next_port}.checkpoint"
        self.start_process(
            "gateway", *self.list_identity_options(member_id), *options, checkpoint_option
        )
        return self.next_port

    def run_command(self, member_id: int, *arguments: str) -> tuple[list[bytes], float]:
        """Returns the lines and the duration."""
        start_time = time.monotonic()
        with tempfile.TemporaryFile() as output:
            command = [self.binary, *arguments, *self.list_identity_options(member_id)]
            subprocess.run(command, stdout=output, check=True)
            duration_s = time.monotonic() - start_time
            output.seek(0)
            return output.readlines(), duration_s

    def get_size(self) -> int:
        [line], _ = self.run_command(0, "read", "--count=0")
        return int(json.loads(line)["checkpoint"]["size"])

    def measure_workload(self, workload_file: str) -> str:
        report_file, start_cpu_s = self.directory / "report.json", read_cpu_time_s(self.process_id)
        options = (
            f"--cluster-dir={self.directory}/ledger",
            f"--workload={workload_file}",
            f"--json={report_file}",
        )
        subprocess.run([self.binary, "bench", *options], capture_output=True, check=True)
        report = json.loads(report_file.read_text())
        total, inbox = report["total"], report["reads"]["inbox"]
        entry_count = sum(phase["acknowledged_count"] for phase in report["phases"])
        node_us = 1e6 * (read_cpu_time_s(self.process_id) - start_cpu_s) / entry_count
        runs = (self.directory / "ledger/nodes/0/data/index/envelopes").glob("*.run")
        return (
            f"appends_per_s {total['appends_per_s']:.0f} p50_ms {total['p50_ms']:.1f} "
            f"p99_ms {total['p99_ms']:.1f} "
            f"failed {total['failed_count'] + report['reads']['failed_count']} "
            f"delivered {inbox['count'] / entry_count:.3f} inbox_p50_ms {inbox['p50_ms']:.1f} "
            f"inbox_p99_ms {inbox['p99_ms']:.1f} "
            f"node_us {node_us:.1f} "
            f"generator_us {1e6 * report['generator']['cpu_time_s'] / entry_count:.1f} "
            f"index_bytes {sum(path.stat().st_size for path in runs) / self.get_size():.1f}"
        )

    def measure_lookups(self) -> str:
        lines, _ = self.run_command(200, "inbox")
        references = [
            json.loads(line)["envelope"]["reference"] for line in random.sample(lines, 100)
        ]
        connection = http.client.HTTPConnection("127.0.0.1", self.start_gateway(200))

        def time_lookup(reference: str, expected_count: int) -> float:
            start_time = time.monotonic()
            connection.request(
                "GET",
                f"/v1/find?reference={reference}",
                headers=AUTHORIZATION,
            )
            if len(found := connection.getresponse().read().splitlines()) != expected_count:
                raise RuntimeError(found)
            return time.monotonic() - start_time

        time_lookup("opens-the-connections", 0)
        present = [time_lookup(reference, 1) for reference in references]
        absent = [time_lookup(str(uuid.uuid4()), 0) for _ in references]
        command_s = statistics.median(self.run_command(200, "find", it)[1] for it in references[:9])
        return (
            f"size {self.get_size()} present {format_latencies(present)} "
            f"absent {format_latencies(absent)} command_ms {1000 * command_s:.0f}"
        )

    def measure_inbox(self) -> str:
        figures = []
        for member_id in (2, 100):
            for command in (["inbox"], ["statement", f"--until={datetime.now(UTC).isoformat()}"]):
                lines, duration_s = self.run_command(member_id, *command)
                figures.append(f"{command[0]} {len(lines)} at {len(lines) / duration_s:.0f}/s")
        return ", ".join(figures)

    def measure_gateways(self, caller_count: str) -> str:
        ports = [self.start_gateway(0), self.start_gateway(0)]
        return ", ".join(
            f"{count}: {measure_callers(build_keyed_request, ports[:count], int(caller_count))[1]}"
            for count in (1, 2)
        )

    def measure_bulk(self) -> str:
        port = self.start_gateway(5)
        start_time = time.monotonic()
        with ProcessPoolExecutor(BULK_CALLER_COUNT) as pool:
            list(pool.map(partial(put_lines, port), range(BULK_REQUEST_COUNT)))
        return f"{BULK_REQUEST_COUNT * BULK_ENTRY_COUNT / (time.monotonic() - start_time):.0f}/s"

    def measure_reads(self) -> str:
        size, figures = self.get_size(), []
        for arguments in (["read"], ["export"], ["read", "--follow", f"--count={size}"]):
            command = [self.binary, *arguments, f"--cluster={self.directory}/ledger"]
            command.append(f"--key={self.directory}/ledger/auditor.key")
            start_time = time.monotonic()
            with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
                line_count = int(subprocess.check_output(["wc", "-l"], stdin=process.stdout))
            if process.returncode != 0 or line_count < size:
                raise RuntimeError(f"{command} printed {line_count} lines, expected {size}")
            rate = size / (time.monotonic() - start_time)
            figures.append(f"{' '.join(arguments[:2])} {rate:.0f}/s")
        return f"size {size} {', '.join(figures)}"

    def measure_receipts(self, caller_count: str) -> str:
        port = self.start_gateway(0)
        connection = http.client.HTTPConnection("127.0.0.1", port)

        def fetch_json(path: str) -> Any:
            connection.request("GET", f"/v1/streams{path}", headers=AUTHORIZATION)
            return json.load(connection.getresponse())

        stream_ids = fetch_json("")["stream_ids"]
        length, stream_id = max((fetch_json(f"/{it}")["next_sequence"], it) for it in stream_ids)
        start_bytes, start_cpu_s = (
            read_disk_bytes(self.process_id),
            read_cpu_time_s(self.process_id),
        )
        build_request = partial(build_receipt_request, stream_id, length)
        count, figures = measure_callers(build_request, [port], int(caller_count))
        disk_kb = (read_disk_bytes(self.process_id) - start_bytes) / count / 1000
        node_us = 1e6 * (read_cpu_time_s(self.process_id) - start_cpu_s) / count
        return f"of {length}: {figures} disk_kb {disk_kb:.0f} node_us {node_us:.0f}"

    def measure_records(self) -> str:
        path = self.directory / "records.jsonl"
        with path.open("w") as file:
            for index in range(RECORD_COUNT):
                label, payload = (
                    str(uuid.uuid4()),
                    base64.b64encode(os.urandom(PAYLOAD_BYTES)).decode(),
                )
                record = {"idempotency_key": label, "recipients": [index % 400], "reference": label}
                print(json.dumps(record | {"payload_base64": payload}), file=file)
        rates = [
            RECORD_COUNT / self.run_command(3, "append", f"--records={path}")[1] for _ in range(2)
        ]
        return f"first {rates[0]:.0f}/s repeat {rates[1]:.0f}/s"


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Ledger(sys.argv[1]) as ledger:
        ledger.start_nodes()
        for row in sys.argv[2:]:
            name, *parameters = row.split("=", 1)
            print(f"{row}: {getattr(ledger, f'measure_{name}')(*parameters)}", flush=True)
