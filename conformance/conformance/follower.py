"""Follows an inbox through the command line or a gateway, and resumes after each failure."""

import http.client
import subprocess
from collections.abc import Generator, Iterable
from contextlib import closing, suppress
from pathlib import Path

import orjson

from .encoding import Json
from .interfaces import CommandLine, Gateway
from .operations import Identity, Response, record_operation


def read_command_lines(client: CommandLine, position: int) -> Generator[bytes, None, None]:
    arguments = "inbox", "--follow", f"--from={position}", f"--timeout={client.timeout}"
    command = client.cli.build_command(client.key, client.checkpoint_file, *arguments)
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            yield from process.stdout or []
        finally:
            process.kill()


def read_gateway_lines(client: Gateway, position: int) -> Generator[bytes, None, None]:
    connection = http.client.HTTPConnection("127.0.0.1", client.port)
    with closing(connection), suppress(OSError, http.client.HTTPException):
        headers = {"Authorization": f"Bearer {client.token}"}
        connection.request("GET", f"/v1/inbox?from={position}&follow=true", headers=headers)
        if (response := connection.getresponse()).status == http.HTTPStatus.OK:
            yield from response


def follow_inbox(
    identity: Identity,
    client: CommandLine | Gateway,
    path: Path,
    final_payload_base64: str,
    steps: Iterable[object],
) -> None:
    """Records one request for each item of `steps`, until it receives the final payload."""

    def execute_request(request: Json) -> Response:
        response = Response("unknown")
        if isinstance(client, Gateway):
            lines = read_gateway_lines(client, request["from"])
        else:
            lines = read_command_lines(client, request["from"])
        with closing(lines):
            for line in filter(lambda it: it.endswith(b"\n"), lines):
                response.lines.append(line[:-1].decode())
                if orjson.loads(line)["payload_base64"] == final_payload_base64:
                    return Response("succeeded", response.lines)
        return response

    position = 0
    with path.open("xb") as file:
        for _ in steps:
            request = {"kind": "inbox", "from": position, "follow": True}
            response = record_operation(file, identity, request, execute_request)
            if response.status == "succeeded":
                return
            if response.lines:
                position = orjson.loads(response.lines[-1])["position"] + 1
