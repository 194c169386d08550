"""The files in `*.streams` beside a checkpoint file that is copied after a rollback."""

import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from gateway_support import Gateway
from support import BINARY, TIMEOUT_S, LocalCluster, run_command


class FalseAccusationError(Exception):
    """A pinned read has reported that an honest node hides an entry."""


def restart_with_copy(cluster: LocalCluster, source: Path, destination: Path) -> None:
    for node_id in cluster.node_ids:
        cluster.stop_process(node_id)
    shutil.rmtree(destination, ignore_errors=True)
    run_command("cp", "-a", source, destination)
    cluster.start_all_nodes()


@pytest.mark.parametrize(
    ("arguments", "are_other_nodes_down", "writer"),
    [
        ("read", False, "append without hash"),
        ("list", False, "append without hash"),
        ("append --lines=-", False, "append without hash"),
        ("read", True, "append"),
        ("list", True, "gateway"),
        pytest.param(
            "read",
            True,
            "append without hash",
            marks=pytest.mark.xfail(
                raises=FalseAccusationError, reason="versions before 0.7.0 saved no leaf hash"
            ),
        ),
    ],
)
def test_a_copied_checkpoint_file_forgets_lost_entries(
    stopped_cluster: LocalCluster,
    tmp_path: Path,
    arguments: str,
    are_other_nodes_down: bool,
    writer: str,
) -> None:
    cluster, checkpoint_file = stopped_cluster, tmp_path / "checkpoint"
    options = [f"--cluster={cluster.cluster_file}", f"--key={cluster.get_key_file()}"]
    options.append(f"--checkpoint-file={checkpoint_file}")
    cluster.start_all_nodes()
    run_command(BINARY, "append", *options, "--lines=-", input="kept\n")
    restart_with_copy(cluster, cluster.directory / "nodes", tmp_path / "backup")
    if writer == "gateway":
        gateway = Gateway(cluster, options=[options[-1], "--node=0"]).start_process()
        assert gateway.put_entries(0, 1, b"lost\n" * 5).status == 200
        cluster.stop_process(gateway.name, signal.SIGTERM)
        for path in tmp_path.glob("checkpoint*.recent*"):
            path.unlink()
    else:
        run_command(BINARY, "append", *options, "--lines=-", input="lost\n" * 5)
    if writer == "append without hash":
        next(tmp_path.glob("*.streams/entry-0-0-5-5")).write_bytes(b"")
    restart_with_copy(cluster, tmp_path / "backup", cluster.directory / "nodes")

    other_key_file = cluster.get_key_file(1)
    other_options = [f"--cluster={cluster.cluster_file}", f"--key={other_key_file}"]
    run_command(BINARY, "append", *other_options, "--lines=-", input="other\n" * 10)
    shutil.copy(f"{other_key_file}.checkpoint", checkpoint_file)
    assert run_command(BINARY, "read", *options).count("payload_base64") == 1

    if are_other_nodes_down:
        run_command(BINARY, "read", *other_options, "--node=0")
        for node_id in cluster.node_ids[1:]:
            cluster.stop_process(node_id)
    command = [str(BINARY), *arguments.split(), *options, "--node=0"]
    result = subprocess.run(
        command, input="new\n", capture_output=True, text=True, timeout=TIMEOUT_S
    )
    if "hides this member's entry" in result.stderr:
        raise FalseAccusationError(result.stderr)
    assert result.returncode == 0, result.stderr
    assert result.stdout.count("payload_base64") == 1
    assert not list(tmp_path.glob("*.streams/entry-0-0-5-5"))
