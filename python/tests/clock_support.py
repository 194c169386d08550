"""Runs nodes and commands with wrong clocks."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

import pytest

from support import BINARY, LocalCluster, run_command


def restart_nodes(cluster: LocalCluster) -> None:
    for node_id in cluster.node_ids:
        cluster.stop_process(node_id)
    cluster.start_all_nodes()


def recover_all_nodes(cluster: LocalCluster, *plan_options: object) -> None:
    """Stops the nodes, and ends their epoch with a recovery block."""
    reports = [cluster.directory / f"{node_id}.report" for node_id in cluster.node_ids]
    plan, cluster_option = cluster.directory / "plan.json", ["--cluster", cluster.cluster_file]
    for node_id in cluster.node_ids:
        cluster.stop_process(node_id)
    for node_id, report in enumerate(reports):
        node = ["--cluster-dir", cluster.directory, "--node", node_id]
        run_command(BINARY, "recovery", "export", *node, "--output", report)
    run_command(
        BINARY, "recovery", "plan", *cluster_option, *plan_options, "--output", plan, *reports
    )
    for operator_id in cluster.node_ids:
        key_file = cluster.directory / f"operators/{operator_id}.key"
        run_command(BINARY, "configuration", "sign", *cluster_option, "--key", key_file, plan)
    run_command(BINARY, "recovery", "install", *cluster_option, plan)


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
