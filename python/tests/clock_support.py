"""Runs nodes and commands with wrong clocks."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

import pytest

from support import LocalCluster


def restart_nodes(cluster: LocalCluster) -> None:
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
