"""What `init` and `keygen` create must survive a power loss, judged by their system calls."""

import os
import re
from pathlib import Path

import pytest

from support import BINARY, run_command


def find_unsynced_paths(trace):
    unsynced_paths = set()
    for line in trace.splitlines():
        if match := re.search(r'mkdir(?:at)?\(.*"(.+)"', line):
            unsynced_paths.add(Path(match[1]).parent)
        elif match := re.search(r"O_CREAT.* = \d+<(.+)>", line):
            unsynced_paths |= {Path(match[1]), Path(match[1]).parent}
        elif match := re.search(r"fsync\(\d+<(.+)>", line):
            unsynced_paths.discard(Path(match[1]))
    return unsynced_paths


@pytest.mark.parametrize(
    "command",
    [
        "init --nodes 4 --members 2",
        "keygen node --node 9 --peer-address 127.0.0.1:7000 --client-address 127.0.0.1:7001",
    ],
)
def test_every_new_file_and_directory_is_synced(tmp_path, command):
    trace_file = tmp_path / "trace"
    run_command(
        *("strace", "-ff", "-y", "-z", "-o", trace_file, "-e", "trace=%file,fsync", BINARY),
        *command.split(),
        *("--cluster-dir", tmp_path / "new/ledger", "--state-dir", tmp_path / "other/state"),
    )
    # One file per thread, because concurrent calls would split each other's lines.
    traces = [path.read_text() for path in tmp_path.glob("trace.*")]
    assert any("/other/state/" in trace for trace in traces)
    assert not [path for trace in traces for path in find_unsynced_paths(trace)]


def test_a_key_is_created_below_an_unreadable_directory(tmp_path):
    (tmp_path / "parent").mkdir(0o300)
    launcher = ["setpriv", "--bounding-set=-all"] if os.geteuid() == 0 else []
    run_command(
        *launcher, BINARY, "keygen", "member", "--id=9", "--key", tmp_path / "parent/a/b/member.key"
    )
    (tmp_path / "parent").chmod(0o700)
    assert (tmp_path / "parent/a/b/member.key").exists()
