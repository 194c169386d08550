"""Nodes and gateways as processes that a test can kill and pause. It sets the nodes' clocks."""

import http.client
import itertools
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

import numpy as np

from conformance.cli import Cli
from conformance.interfaces import Gateway

from support import BINARY, reserve_ports, run_nuvale

NODE_IDS = range(7)
OPERATOR_QUORUM = 5
PORTS_PER_NODE, MONITOR_PORT_OFFSET = 4, 2
# Only a failing run waits this long.
TIMEOUT_S = 180
CLIENT_TIMEOUT = "60s"


def wait_until(condition: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"timed out waiting until {description}"
        time.sleep(0.05)


class FaultCluster(ExitStack):
    """Leaving the context kills every process that it started."""

    def __init__(self, directory: Path) -> None:
        super().__init__()
        self.directory, self.cli = directory, Cli(BINARY, directory)
        self.processes: dict[int | str, subprocess.Popen[bytes]] = {}
        self.base_port = self.enter_context(reserve_ports())
        self.gateway_base_port = self.enter_context(reserve_ports())
        self.gateway_options: dict[str, list[str]] = {}
        options = "--members", 8, "--base-port", self.base_port
        run_nuvale("init", "--cluster-dir", directory, *options)
        library, source = directory / "clock.so", Path(__file__).with_name("clock_offset.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
        self.clock_offsets_s = [
            np.memmap(directory / f"{it}.clock", np.int64, "w+", shape=1) for it in NODE_IDS
        ]
        self.node_environment = os.environ | {"LD_PRELOAD": str(library)}

    def set_clock_offset(self, node_ids: Iterable[int], offset_s: int) -> None:
        for node_id in node_ids:
            self.clock_offsets_s[node_id][0] = offset_s

    @contextmanager
    def move_clocks(self) -> Iterator[Callable[[int], None]]:
        """Yields a function that raises the offset of the ledger's time. It ends at offset 0.

        Three clocks stay behind until then. So every voter accepts any earlier time (B4), and a
        block that is in flight during a step ends no view.
        """
        offsets_s, must_stop = [int(self.clock_offsets_s[0][0])] * 2, threading.Event()

        def alternate_offsets() -> None:
            """A node announces its range only every second, or after a correction (B1)."""
            for correction_s in itertools.cycle([0, 1]):
                self.set_clock_offset(NODE_IDS[:4], offsets_s[0] + correction_s)
                self.set_clock_offset(NODE_IDS[4:], offsets_s[1] + correction_s)
                if must_stop.wait(0.001):
                    break
            self.set_clock_offset(NODE_IDS, 0)

        with ThreadPoolExecutor() as executor:
            executor.submit(alternate_offsets)
            try:
                yield partial(offsets_s.__setitem__, 0)
            finally:
                must_stop.set()

    def create_client_directory(self, name: str, member_id: int) -> Cli:
        """Its client learns of no epoch from the files of another."""
        (directory := self.directory / name).mkdir()
        shutil.copy(self.directory / "cluster.toml", directory)
        shutil.copy(self.directory / f"members/{member_id}.key", directory / "key")
        return Cli(BINARY, directory)

    def create_gateway(self, name: str, member_id: int) -> Gateway:
        directory = self.create_client_directory(name, member_id).cluster_directory
        port = self.gateway_base_port + len(self.gateway_options)
        self.gateway_options[name] = [
            *(f"--cluster={directory}", f"--key={directory}/key", f"--timeout={CLIENT_TIMEOUT}"),
            *(f"--token-file={directory}/token", f"--listen=127.0.0.1:{port}"),
        ]
        self.start_gateway(name)
        return Gateway(port, (directory / "token").read_text().strip())

    def start_gateway(self, name: str) -> None:
        stdout = self._start_process(name, ["gateway", *self.gateway_options[name]], None).stdout
        assert stdout is not None
        assert stdout.readline() == b"ready\n"

    def start_nodes(self, node_ids: Iterable[int]) -> None:
        for node_id in node_ids:
            arguments = ["node", f"--cluster-dir={self.directory}", f"--node={node_id}"]
            variables = {"CLOCK_OFFSET_FILE": f"{self.directory}/{node_id}.clock"}
            self._start_process(node_id, arguments, self.node_environment | variables)

    def _start_process(
        self, name: int | str, arguments: list[str], environment: dict[str, str] | None
    ) -> subprocess.Popen[bytes]:
        with (self.directory / f"{name}.log").open("ab") as log:
            command = [str(BINARY), *arguments]
            process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, env=environment)
        self.processes[name] = self.enter_context(process)
        self.callback(process.kill)
        return process

    def send_signals(self, names: Iterable[int | str], signal_number: signal.Signals) -> None:
        for name in names:
            assert self.processes[name].poll() is None, f"process {name} has exited by itself"
            self.processes[name].send_signal(signal_number)

    def kill_processes(self, names: list[int] | list[str]) -> None:
        self.send_signals(names, signal.SIGKILL)
        for name in names:
            self.processes[name].wait()

    def request_path(self, node_id: int, path: str) -> bytes | None:
        """Returns the body of a response with status 200."""
        port = self.base_port + PORTS_PER_NODE * node_id + MONITOR_PORT_OFFSET
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=TIMEOUT_S)
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.read() if response.status == http.HTTPStatus.OK else None
        except OSError:
            return None
        finally:
            connection.close()

    def wait_until_ready(self) -> None:
        self.send_signals(self.processes, signal.SIGCONT)
        wait_until(lambda: all(self.request_path(it, "/readyz") for it in NODE_IDS), "readiness")

    def repeat_command(self, key: str, *arguments: object) -> None:
        def run_command() -> bool:
            result = self.cli.run_command(key, self.directory / "checkpoint", *arguments)
            print(result.stderr.decode(), end="")
            return result.returncode == 0

        wait_until(run_command, f"{arguments} succeeds")

    def wait_for_complete_copies(self) -> None:
        for node_id in NODE_IDS:
            self.repeat_command("auditor.key", "read", "--node", node_id)

    def get_leader_id(self) -> int:
        return int(json.loads(self.request_path(0, "/status") or "")["leader_id"])

    def change_configuration(self, *options: object) -> None:
        proposal, timeout = self.directory / "change.json", f"--timeout={TIMEOUT_S}s"
        arguments = "configuration", "propose", timeout, "--output", proposal
        self.cli.fetch_lines("auditor.key", *arguments, *options)
        for operator_id in range(OPERATOR_QUORUM):
            key = f"--key={self.directory}/operators/{operator_id}.key"
            run_nuvale("configuration", "sign", "--cluster", self.directory, key, proposal)
        # It is refused while nodes still recover from an earlier fault.
        self.repeat_command("operators/0.key", "configuration", "submit", timeout, proposal)
        proposal.unlink()
