"""The record of one member's requests and responses, which survives a kill of its client."""

import math
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import BinaryIO, Literal

import orjson

from .encoding import Json

Status = Literal["succeeded", "refused", "unknown"]
APPEND_KINDS = ("append", "append_once")


@dataclass(frozen=True)
class Identity:
    member_id: int
    public_key: str
    interface: str


@dataclass
class Response:
    status: Status
    lines: list[str] = field(default_factory=list)
    """The complete lines of output, also of a request that failed."""
    code: str | None = None
    """The gateway's name for the cause of a refusal."""
    message: str = ""
    committed_count: int = 0
    """A number of leading entries that a failed append reports as committed."""
    repeat_count: int | None = None


@dataclass
class Operation:
    identity: Identity
    request: Json
    """Has a `kind`, and the parameters that `Worker` gives that kind."""
    invoked_s: float
    completed_s: float = math.inf
    response: Response = field(default_factory=lambda: Response("unknown"))

    def parse_lines(self) -> list[Json]:
        return list(map(orjson.loads, self.response.lines))

    def __str__(self) -> str:
        parameters = {name: value for name, value in self.request.items() if name != "entries"}
        client = f"member {self.identity.member_id} by {self.identity.interface}"
        return f"{parameters} of {client} at {self.invoked_s:.3f}"


def record_operation(
    file: BinaryIO, identity: Identity, request: Json, execute: Callable[[Json], Response]
) -> Response:
    """Writes one line before the request is sent, and one with its response."""

    def write_line(line: Json) -> None:
        file.write(orjson.dumps(line) + b"\n")
        file.flush()

    write_line({"identity": identity, "request": request, "invoked_s": time.time()})
    response = execute(request)
    write_line({"response": response, "completed_s": time.time()})
    return response


def read_operations(path: Path) -> list[Operation]:
    """Ignores an incomplete last line. A request without a response has an unknown outcome."""
    operations: list[Operation] = []
    for line in map(orjson.loads, path.read_bytes().split(b"\n")[:-1]):
        if "request" in line:
            identity = Identity(**line["identity"])
            operations.append(Operation(identity, line["request"], line["invoked_s"]))
        else:
            operations[-1].completed_s = line["completed_s"]
            operations[-1].response = Response(**line["response"])
    return operations
