"""Runs `nuvale gateway` for a local cluster, and calls it with the standard library."""

import base64
import http.client
import json
import ssl
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any, NamedTuple

from prometheus_client.openmetrics.parser import text_string_to_metric_families

from support import BINARY, TIMEOUT_S, LocalCluster, reserve_ports


def lower_entry_limit(cluster):
    cluster.change_configuration("--max-entry-bytes", 2000)
    for node_id in cluster.node_ids:
        cluster.wait_for_metric(node_id, ("nuvale_epoch",), 1)


class Response(NamedTuple):
    status: int
    body: bytes

    def parse_lines(self) -> list[Any]:
        assert self.status == 200, self.body
        assert self.body[-1:] in (b"", b"\n")
        return list(map(json.loads, self.body.splitlines()))

    def parse_positions(self) -> list[int]:
        return [receipt["position"] for receipt in self.parse_lines()]

    def parse_error(self) -> tuple[int, str, str | None]:
        error = json.loads(self.body)
        return self.status, error["code"], error.get("outcome")


class Gateway:
    def __init__(
        self,
        cluster: LocalCluster,
        key_file: Path | None = None,
        timeout_s: float = TIMEOUT_S,
        options: Sequence[object] = (),
        tls_context: ssl.SSLContext | None = None,
    ) -> None:
        self.cluster, self.tls_context = cluster, tls_context
        self.port = reserve_ports(1, cluster)
        self.name = f"gateway-{self.port}"
        self.token_file = cluster.directory / f"{self.name}.token"
        self.command = [
            *(BINARY, "gateway", "--cluster", cluster.cluster_file, "--timeout", timeout_s),
            *("--key", key_file or cluster.get_key_file(), "--token-file", self.token_file),
            *("--log-format", "json", "--listen", f"127.0.0.1:{self.port}", *options),
        ]

    def start_process(self, *launcher: str) -> "Gateway":
        command = [*launcher, *self.command]
        process = self.cluster.start_process(self.name, command, stdout=subprocess.PIPE)
        assert process.stdout.readline() == b"ready\n"
        self.token = self.token_file.read_text("utf-8-sig").strip()
        return self

    def create_connection(self) -> http.client.HTTPConnection:
        address = {"host": "127.0.0.1", "port": self.port, "timeout": 2 * TIMEOUT_S}
        if self.tls_context:
            return http.client.HTTPSConnection(**address, context=self.tls_context)
        return http.client.HTTPConnection(**address)

    @contextmanager
    def open_response(
        self,
        method: str,
        path: str,
        body: Any = None,
        headers: dict[str, str] | None = None,
        prefix: str = "/v1",
    ) -> Iterator[http.client.HTTPResponse]:
        with closing(self.create_connection()) as connection:
            headers = {"Authorization": f"Bearer {self.token}"} | (headers or {})
            connection.request(method, prefix + path, body, headers)
            with connection.getresponse() as response:
                yield response

    def send_request(self, *arguments: Any, **options: Any) -> Response:
        with self.open_response(*arguments, **options) as response:
            return Response(response.status, response.read())

    def send_raw_request(self, head: str, body: bytes = b"") -> Response:
        """`head` has the request line and every header but `Authorization`."""
        with closing(self.create_connection()) as connection:
            connection.send(f"{head}\r\nAuthorization: Bearer {self.token}\r\n\r\n".encode() + body)
            with http.client.HTTPResponse(connection.sock) as response:
                response.begin()
                return Response(response.status, response.read())

    def fetch_lines(self, path: str) -> list[Any]:
        return self.send_request("GET", path).parse_lines()

    def read_payloads(self, stream_id: int) -> list[bytes]:
        receipts = self.fetch_lines(f"/streams/{stream_id}/entries")
        return [base64.b64decode(receipt["payload_base64"]) for receipt in receipts]

    def put_entry(self, stream_id: int, sequence: int, payload: Any, **options: Any) -> Response:
        path = f"/streams/{stream_id}/entries/{sequence}"
        return self.send_request("PUT", path, payload, **options)

    def put_entries(
        self, stream_id: int, first_sequence: int, body: Any, media_type: str = "text/plain"
    ) -> Response:
        path = f"/streams/{stream_id}/entries?first_sequence={first_sequence}"
        return self.send_request("PUT", path, body, {"Content-Type": media_type})

    def get_metric(self, name: str, **labels: str) -> float:
        """Sums the samples of `nuvale_gateway_{name}` that have `labels`."""
        text = self.send_request("GET", "/metrics", prefix="").body.decode()
        return sum(
            sample.value
            for family in text_string_to_metric_families(text)
            for sample in family.samples
            if sample.name == f"nuvale_gateway_{name}" and labels.items() <= sample.labels.items()
        )

    def read_log_text(self) -> str:
        return (self.cluster.directory / f"{self.name}.log").read_text()

    def read_request_records(self) -> list[Any]:
        lines = self.read_log_text().split("\n")[:-1]
        return [json.loads(line) for line in lines if '"message":"request"' in line]
