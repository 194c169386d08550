"""Runs `nuvale gateway` for a local cluster, and calls it with the standard library."""

import http.client
import json
import subprocess
from contextlib import closing, contextmanager
from typing import NamedTuple

from support import BINARY, TIMEOUT_S, reserve_ports


class Response(NamedTuple):
    status: int
    body: bytes

    def parse_lines(self):
        assert self.status == 200, self.body
        return list(map(json.loads, self.body.splitlines()))

    def parse_error(self):
        error = json.loads(self.body)
        return self.status, error["code"], error.get("outcome")


class Gateway:
    def __init__(self, cluster, key_file=None, timeout_s=TIMEOUT_S, options=(), tls_context=None):
        self.cluster, self.tls_context = cluster, tls_context
        self.port = reserve_ports(1, cluster)
        self.name = f"gateway-{self.port}"
        self.token_file = cluster.directory / f"{self.name}.token"
        self.command = [
            *(BINARY, "gateway", "--cluster", cluster.cluster_file, "--timeout", timeout_s),
            *("--key", key_file or cluster.get_key_file(), "--token-file", self.token_file),
            *("--listen", f"127.0.0.1:{self.port}", *options),
        ]

    def start_process(self, *launcher):
        command = [*launcher, *self.command]
        process = self.cluster.start_process(self.name, command, stdout=subprocess.PIPE)
        assert process.stdout.readline() == b"ready\n"
        self.token = self.token_file.read_text("utf-8-sig").strip()
        return self

    @contextmanager
    def open_response(self, method, path, body=None, headers=None):
        address = {"host": "127.0.0.1", "port": self.port, "timeout": 2 * TIMEOUT_S}
        if self.tls_context:
            connection = http.client.HTTPSConnection(**address, context=self.tls_context)
        else:
            connection = http.client.HTTPConnection(**address)
        with closing(connection):
            headers = {"Authorization": f"Bearer {self.token}"} | (headers or {})
            connection.request(method, f"/v1{path}", body, headers)
            with connection.getresponse() as response:
                yield response

    def send_request(self, *arguments, **options):
        with self.open_response(*arguments, **options) as response:
            return Response(response.status, response.read())

    def fetch_lines(self, path):
        return self.send_request("GET", path).parse_lines()

    def put_entry(self, stream_id, sequence, payload, **options):
        path = f"/streams/{stream_id}/entries/{sequence}"
        return self.send_request("PUT", path, payload, **options)

    def put_entries(self, stream_id, first_sequence, body, media_type="text/plain"):
        path = f"/streams/{stream_id}/entries?first_sequence={first_sequence}"
        return self.send_request("PUT", path, body, {"Content-Type": media_type})
