"""CLI-13: SIGINT and SIGTERM end `read --follow`, also before its first response."""

import signal
import subprocess
from pathlib import Path

import pytest

from support import BINARY, TIMEOUT_S, wait_until


def has_sigterm_handler(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(status.split("SigCgt:")[1].split()[0], 16) >> (signal.SIGTERM - 1) & 1


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
@pytest.mark.parametrize("min_size", [0, 50])
def test_a_signal_ends_a_follower(cluster, min_size, signal_number):
    identity = ["--cluster", cluster.cluster_file, "--key", cluster.get_key_file()]
    command = [BINARY, "read", "--follow", "--timeout=600", f"--min-size={min_size}", *identity]
    follower = cluster.start_process("follower", command, stdout=subprocess.DEVNULL)
    wait_until(lambda: has_sigterm_handler(follower), "the signal handlers are installed")
    assert follower.poll() is None
    follower.send_signal(signal_number)
    assert follower.wait(TIMEOUT_S) == 0


def test_a_repeated_signal_ends_a_follower_that_is_blocked_on_stdout(cluster):
    # The output exceeds the pipe's capacity, which the follower raises to 1 MiB.
    cluster.create_client().open_stream().append_many([bytes(65_000)] * 32)
    identity = ["--cluster", cluster.cluster_file, "--key", cluster.get_key_file()]
    command = [BINARY, "read", "--follow", "--timeout=600", *identity]
    follower = cluster.start_process("follower", command, stdout=subprocess.PIPE)
    assert follower.stdout.read(1)

    def send_signal_and_poll():
        follower.terminate()
        return follower.poll()

    assert wait_until(send_signal_and_poll, "the follower exits") == 3
