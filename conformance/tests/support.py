"""Runs `nuvale dev` on free ports, with the binary that NUVALE_BINARY names."""

import copy
import json
import os
import random
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from conformance.cli import Cli
from conformance.encoding import Json

REPOSITORY = Path(__file__).parents[2]
BINARY = Path(os.environ.get("NUVALE_BINARY", REPOSITORY / "target/debug/nuvale"))
PORT_COUNT = 4 * 7
EVIDENCE_TIMEOUT_S = 60


@contextmanager
def reserve_ports() -> Iterator[int]:
    """Yields the first of `PORT_COUNT` free TCP ports.

    It holds the same UDP ports, so that concurrent tests skip them.
    """
    while True:
        base_port = random.randrange(31_100, 32_000 - PORT_COUNT)
        with ExitStack() as sockets:
            try:
                for port in range(base_port, base_port + PORT_COUNT):
                    reservation = sockets.enter_context(socket.socket(type=socket.SOCK_DGRAM))
                    reservation.bind(("127.0.0.1", port))
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            yield base_port
            return


def run_nuvale(*arguments: object) -> None:
    subprocess.run([BINARY, *map(str, arguments)], check=True)


@contextmanager
def run_cluster(directory: Path) -> Iterator[tuple[Cli, list[int]]]:
    """Yields a client of a test ledger, and the process IDs of its nodes."""
    options = "--test-ledger", "--members", "8"
    command = [str(BINARY), "dev", "--cluster-dir", str(directory), *options]
    with (
        reserve_ports() as port,
        subprocess.Popen([*command, f"--base-port={port}"], stdout=subprocess.PIPE) as process,
    ):
        try:
            assert process.stdout is not None
            assert process.stdout.readline() == b"ready\n"
            children = subprocess.check_output(["pgrep", "-P", str(process.pid)])
            yield Cli(BINARY, directory), list(map(int, children.split()))
        finally:
            process.terminate()


def append_entry(cli: Cli) -> Json:
    path = cli.cluster_directory / "payload"
    path.write_bytes(os.urandom(200))
    (line,) = cli.fetch_lines("members/0.key", "append", "--timeout", "60s", path)
    return json.loads(line)


def break_leader(cli: Cli) -> int:
    (line,) = cli.fetch_lines("auditor.key", "status", "--json")
    status = json.loads(line)
    options = "--cluster-dir", cli.cluster_directory, "--node", status["leader_id"]
    run_nuvale("fault", *options, "equivocate")
    return int(status["leader_id"])


def wait_for_evidence(cli: Cli, node_id: int) -> list[Json]:
    deadline = time.monotonic() + EVIDENCE_TIMEOUT_S
    while not (lines := cli.fetch_lines("auditor.key", "evidence", "--node", node_id)):
        assert time.monotonic() < deadline, f"node {node_id} has no evidence"
        time.sleep(0.1)
    return list(map(json.loads, lines))


def alter_each_value(value: Json) -> Iterator[Json]:
    """Yields one copy of `value` for each of its scalars, with that scalar altered, and one for
    each of its objects, with an unknown field."""
    if isinstance(value, dict):
        yield value | {"amount": 5}
    if isinstance(value, dict | list):
        for key in value if isinstance(value, dict) else range(len(value)):
            for item in alter_each_value(value[key]):
                altered: Json = copy.copy(value)
                altered[key] = item
                yield altered
    elif isinstance(value, bool):
        yield not value
    elif isinstance(value, int):
        yield value + 1
    elif isinstance(value, str):
        yield ("1" if value[0] == "0" else "0") + value[1:]
