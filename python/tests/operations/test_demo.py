"""`nuvale demo` while its nodes are slow."""

import fcntl
import json
import os
import signal
import subprocess
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from support import BINARY, TIMEOUT_S, run_command, wait_until

# Of the demo's wait for ready nodes.
STEP_TIMEOUT_S = 20


class SteppedDemo:
    """Its stdout holds one write, so the demo blocks at the second line that is not read."""

    def __init__(self, directory):
        self.directory = directory
        self.reader, writer = os.pipe2(os.O_DIRECT | os.O_CLOEXEC)
        fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, os.sysconf("SC_PAGE_SIZE"))
        environment = os.environ | {"TMPDIR": str(directory)}
        self.process = subprocess.Popen([BINARY, "demo"], stdout=writer, env=environment)
        os.close(writer)

    def read_until(self, marker):
        text = ""
        while marker not in text:
            packet = os.read(self.reader, 65536).decode()
            assert packet, text
            text += packet
        return text

    def wait_until_blocked(self):
        path = Path(f"/proc/{self.process.pid}/wchan")
        wait_until(lambda: "pipe_write" in path.read_text(), "the demo blocks on stdout")

    def find_child(self, arguments):
        for path in Path(f"/proc/{self.process.pid}/task").glob("*/children"):
            with suppress(FileNotFoundError, ProcessLookupError):
                for pid in path.read_text().split():
                    if arguments in Path(f"/proc/{pid}/cmdline").read_text():
                        return int(pid)
        return None

    @contextmanager
    def pause_node(self, node_id):
        pid = self.find_child(f"\0--node\x00{node_id}\0")
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGCONT)

    def get_leader(self):
        [cluster_file] = self.directory.glob("*/cluster.toml")
        options = "--cluster", cluster_file, "--key", cluster_file.parent / "members/0.key"
        return json.loads(run_command(BINARY, "status", "--json", *options))["leader_id"]


@pytest.fixture
def demo(tmp_path):
    demo = SteppedDemo(tmp_path)
    yield demo
    os.close(demo.reader)
    demo.process.terminate()
    demo.process.wait(TIMEOUT_S)


def test_the_demo_waits_for_ready_nodes_before_it_shows_their_status(demo):
    demo.wait_until_blocked()
    start_time = time.monotonic()
    with demo.pause_node(6):
        demo.read_until("$ nuvale status")
        pid = wait_until(lambda: demo.find_child("\0status\0"), "the demo runs `status`")
        wait_until(lambda: demo.find_child("\0status\0") != pid, "that command ends")
    text = demo.read_until("\n2. ")
    assert "No action is needed" in text or time.monotonic() > start_time + STEP_TIMEOUT_S, text


def test_the_demo_succeeds_if_the_leader_changes_before_the_fault(demo):
    demo.read_until("rejected")
    demo.wait_until_blocked()
    leader_id = demo.get_leader()
    with demo.pause_node(leader_id):
        wait_until(lambda: demo.get_leader() not in (None, leader_id), "the leader changes")
    demo.read_until("$ nuvale fault")
    demo.wait_until_blocked()
    # The broken node, now a follower, misses the blocks of the next append.
    with demo.pause_node(leader_id):
        demo.read_until("\n5. ")
    assert "conflicting-" in demo.read_until("Done in")
    assert demo.process.wait(TIMEOUT_S) == 0
