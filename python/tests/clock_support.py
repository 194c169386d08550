"""Makes a configuration change while the clocks of the nodes and of the operator are behind."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import datetime, timezone

import pytest

from support import BINARY, run_command


def restart_nodes(cluster):
    for node_id in cluster.node_ids:
        cluster.stop_process(node_id)
    cluster.start_all_nodes()


@contextmanager
def shift_clocks(clock_offset: str) -> Iterator[None]:
    """Applies to the processes that start within the context."""
    # A signal to the `faketime` wrapper would not reach its child, so this copies its variables.
    names = ["LD_PRELOAD", "FAKETIME", "FAKETIME_SHARED"]
    command = ["faketime", "-m", "-f", clock_offset, "sh", "-c"]
    script = "".join(f'echo "${name}"; ' for name in names) + "cat"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with (
        subprocess.Popen([*command, script], text=True, **pipes) as wrapper,
        pytest.MonkeyPatch.context() as patch,
    ):
        for name in names:
            patch.setenv(name, wrapper.stdout.readline().strip())
        patch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        yield


def count_entries_around_change(cluster, clock_offset, **change_options):
    """Returns the number of entries in one complete range, before and after the change."""
    identity = ["--cluster", cluster.cluster_file, "--key", cluster.get_key_file()]
    cluster.start_all_nodes()
    run_command(BINARY, "append", *identity, "--lines", "-", input="before\n")
    until = datetime.now(timezone.utc).isoformat()
    export = [BINARY, "export", *identity, "--format", "jsonl", "--until", until]
    first_count = len(run_command(*export).splitlines())

    with shift_clocks(clock_offset):
        restart_nodes(cluster)
        cluster.change_configuration("--max-streams-per-member", 2000, **change_options)
        run_command(BINARY, "append", *identity, "--lines", "-", input="after\n")
    restart_nodes(cluster)
    return first_count, len(run_command(*export).splitlines())
