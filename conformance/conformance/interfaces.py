"""Sends the requests of a `Worker` through the command line or a gateway."""

import base64
import http.client
import re
import tempfile
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlencode

import orjson

from .cli import Cli
from .encoding import Json
from .operations import APPEND_KINDS, Response, Status

ROUTES = {
    "append": "PUT /streams/{stream}/entries",
    "append_once": "POST /records",
    "read": "GET /entries",
    "list": "GET /streams/{stream}/entries",
    "receipt": "GET /streams/{stream}/entries/{sequence}",
}
HTTP_TIMEOUT_S = 130
REFUSAL_PATTERNS = {
    "key_conflict": "the idempotency key belongs to",
    "sequence_conflict": "with a different payload",
    "sequence_past_head": "is past the head",
}
ABSENCE_PATTERN = "has no committed entry|no entry that this key may read"


def split_complete_lines(output: bytes) -> list[str]:
    return [line.decode() for line in output.split(b"\n")[:-1]]


def encode_records(entries: list[Json]) -> bytes:
    return b"".join(orjson.dumps(entry) + b"\n" for entry in entries)


def get_parameters(request: Json) -> dict[str, object]:
    """The entries of an `append` share their recipients and their reference."""
    parameters = {name: it for name, it in request.items() if name not in ("kind", "entries")}
    if request["kind"] == "append" and "recipients" in (entry := request["entries"][0]):
        parameters |= {"to": ",".join(map(str, entry["recipients"]))}
        parameters |= {"reference": entry["reference"]}
    return parameters


@dataclass(frozen=True)
class CommandLine:
    cli: Cli
    key: str
    checkpoint_file: Path
    timeout: str = "10s"

    def execute_request(self, request: Json) -> Response:
        kind, parameters, stdin = request["kind"], get_parameters(request), b""
        with tempfile.TemporaryDirectory() as directory:
            arguments: list[object] = ["append" if kind in APPEND_KINDS else kind]
            if kind == "append_once":
                arguments, stdin = (
                    [*arguments, "--records", "-"],
                    encode_records(request["entries"]),
                )
            elif kind == "append":
                for index, entry in enumerate(request["entries"]):
                    arguments.append(path := Path(directory, str(index)))
                    path.write_bytes(base64.b64decode(entry["payload_base64"]))
            elif kind in ("find", "cutoff"):
                arguments.append(parameters.pop("reference" if kind == "find" else "time"))
            for name, value in parameters.items():
                option = "--" + name.removesuffix("_id").replace("_", "-")
                arguments.append(option if value is True else f"{option}={value}")
            arguments.append(f"--timeout={self.timeout}")
            result = self.cli.run_command(self.key, self.checkpoint_file, *arguments, stdin=stdin)
        message = result.stderr.decode()
        is_absent = kind in ("find", "receipt") and re.search(ABSENCE_PATTERN, message)
        statuses: dict[int, Status] = {0: "succeeded", 1: "succeeded" if is_absent else "refused"}
        codes = (code for code, it in REFUSAL_PATTERNS.items() if re.search(it, message))
        lines = split_complete_lines(result.stdout)
        return Response(
            statuses.get(result.returncode, "unknown"), lines, next(codes, None), message
        )


@dataclass(frozen=True)
class Gateway:
    port: int
    token: str

    def execute_request(self, request: Json) -> Response:
        kind, parameters, body = request["kind"], get_parameters(request), None
        method, route = ROUTES.get(kind, f"GET /{kind}").split()
        route = re.sub("{(.*?)}", lambda match: str(parameters.pop(match[1])), route)
        query = urlencode({name: "true" if it is True else it for name, it in parameters.items()})
        headers = {"Authorization": f"Bearer {self.token}"}
        if kind == "append":
            payloads = [entry["payload_base64"] for entry in request["entries"]]
            body = orjson.dumps({"payloads_base64": payloads})
            headers["Content-Type"] = "application/json"
        elif kind == "append_once":
            body = encode_records(request["entries"])
            headers["Content-Type"] = "application/x-ndjson"
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=HTTP_TIMEOUT_S)
        try:
            connection.request(method, f"/v1{route}?{query}".removesuffix("?"), body, headers)
            return read_response(connection.getresponse())
        except http.client.IncompleteRead as error:
            return Response("unknown", split_complete_lines(error.partial), message=repr(error))
        except (OSError, http.client.HTTPException) as error:
            return Response("unknown", message=repr(error))
        finally:
            connection.close()


def read_response(response: http.client.HTTPResponse) -> Response:
    body = response.read()
    if response.status == http.HTTPStatus.OK:
        header = response.getheader("Nuvale-Repeat-Count")
        repeat_count = None if header is None else int(header)
        return Response("succeeded", body.decode().splitlines(), repeat_count=repeat_count)
    error = orjson.loads(body)
    if error["code"] == "not_found":
        return Response("succeeded", message=error["message"])
    status: Status = "refused" if response.status < 500 else "unknown"
    return Response(status, [], error["code"], error["message"], error.get("committed_count", 0))
