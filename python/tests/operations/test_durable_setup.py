"""What `init` and `keygen` create must survive a power loss, judged by their system calls."""

import re
from pathlib import Path

import pytest

from support import BINARY, run_command


@pytest.mark.parametrize(
    "command",
    [
        "init --nodes 4 --members 2",
        "keygen node --node 9 --peer-address 127.0.0.1:7000 --client-address 127.0.0.1:7001",
    ],
)
def test_every_new_file_and_directory_is_synced(tmp_path, command):
    trace_file, unsynced_paths = tmp_path / "trace", set()
    run_command(
        *("strace", "-f", "-y", "-z", "-o", trace_file, "-e", "trace=%file,fsync", BINARY),
        *command.split(),
        *("--cluster-dir", tmp_path / "new/ledger", "--state-dir", tmp_path / "other/state"),
    )
    trace = trace_file.read_text()
    assert "/other/state/" in trace
    for line in trace.splitlines():
        if match := re.search(r'mkdir(?:at)?\(.*"(.+)"', line):
            unsynced_paths.add(Path(match[1]).parent)
        elif match := re.search(r"O_CREAT.* = \d+<(.+)>", line):
            unsynced_paths |= {Path(match[1]), Path(match[1]).parent}
        elif match := re.search(r"fsync\(\d+<(.+)>", line):
            unsynced_paths.discard(Path(match[1]))
    assert not unsynced_paths
