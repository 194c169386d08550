"""Shutdown, restarts, and the layout that `deploy/` installs."""

import os
import re
import shlex
import shutil
import signal
import subprocess
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support import BINARY, REPOSITORY, LocalCluster, run_command, wait_until

DEPLOY_DIRECTORY = REPOSITORY / "deploy"
BOTH_EXECUTABLES = ["nuvale", "nuvale-enclave"]
# Processes can run under these without an account, and each is also a group ID.
NODE_USER_ID = 61_001
ENCLAVE_USER_ID = 61_002
AS_NODE = {"user": NODE_USER_ID, "group": NODE_USER_ID, "extra_groups": [ENCLAVE_USER_ID]}
AS_ENCLAVE = {"user": ENCLAVE_USER_ID, "group": ENCLAVE_USER_ID, "extra_groups": []}


def test_leader_hands_over_before_it_exits(cluster):
    leader_id = cluster.get_status(0)["leader_id"]
    record_count = len(cluster.read_log(leader_id))
    assert cluster.stop_process(leader_id, signal.SIGTERM) == 0
    # Had it only exited, it could not have logged the next view.
    records = cluster.read_log(leader_id)[record_count:]
    entered = [record for record in records if record["message"] == "entered view"]
    assert int(entered[-1]["leader"]) != leader_id
    assert cluster.create_client().open_stream().append(b"after").position == 0


def test_rolling_restart_fails_no_append(cluster):
    client, must_stop = cluster.create_client(), threading.Event()

    def append_until_stopped():
        writer, receipts = client.open_stream(), []
        while not must_stop.is_set():
            receipts += writer.append_many(b"%d" % (len(receipts) + index) for index in range(10))
        return receipts

    with ThreadPoolExecutor() as pool:
        appends = pool.submit(append_until_stopped)
        try:
            for node_id in cluster.node_ids:
                assert cluster.stop_process(node_id, signal.SIGTERM) == 0
                cluster.start_nodes([node_id])
                cluster.wait_until_ready(cluster.node_ids)
        finally:
            must_stop.set()
    expected = [(receipt.position, receipt.payload) for receipt in appends.result()]
    assert [(leaf.position, leaf.payload) for leaf in client.read()] == expected


@pytest.fixture
def root(stopped_cluster, request):
    """A file system root in which node 0 is installed. Other users may enter it."""
    if os.geteuid() != 0:
        pytest.skip("only root can run processes as other users")
    with tempfile.TemporaryDirectory(prefix="nuvale-") as name:
        root = Path(name)
        root.chmod(0o755)
        (root / "usr/local/bin").mkdir(parents=True)
        for executable_name in getattr(request, "param", BOTH_EXECUTABLES):
            shutil.copy(Path(BINARY).with_name(executable_name), root / "usr/local/bin")
        install_node(stopped_cluster, root)
        # What RuntimeDirectory and RuntimeDirectoryMode of the enclave's unit create.
        (root / "run/nuvale-enclave-0").mkdir(0o750, parents=True)
        os.chown(root / "run/nuvale-enclave-0", ENCLAVE_USER_ID, ENCLAVE_USER_ID)
        with stopped_cluster:
            yield root


def install_node(cluster, root, **options):
    variables = {"DESTDIR": root, "NODE_USER": NODE_USER_ID, "ENCLAVE_USER": ENCLAVE_USER_ID}
    assignments = [f"{name}={value}" for name, value in variables.items()]
    run_command(
        "env", *assignments, DEPLOY_DIRECTORY / "install-node", cluster.directory, 0, **options
    )


def read_unit_command(root, unit_name):
    """Returns the ExecStart of instance 0, with its paths under `root`."""
    unit = (root / f"etc/systemd/system/{unit_name}@.service").read_text().replace("\\\n", "")
    words = shlex.split(re.search("^ExecStart=(.*)", unit, re.MULTILINE)[1].replace("%i", "0"))
    return [f"{root}{word}" if word[0] == "/" else word for word in words if word[0] != "$"]


def test_node_user_cannot_read_the_enclave_key_or_counter(root):
    def can_read(path, user):
        assert (root / path).is_file()
        return subprocess.run(["test", "-r", root / path], **user).returncode == 0

    enclave_paths = ["etc/nuvale/nodes/0/enclave.key", "var/lib/nuvale-enclave/0/enclave/counter"]
    for path in enclave_paths:
        assert (can_read(path, AS_ENCLAVE), can_read(path, AS_NODE)) == (True, False)
    path = "etc/nuvale/nodes/0/host.key"
    assert (can_read(path, AS_ENCLAVE), can_read(path, AS_NODE)) == (False, True)


def test_installation_syncs_the_keys(stopped_cluster, tmp_path, monkeypatch):
    if os.geteuid() != 0:
        pytest.skip("only root can give files to other users")
    # Stands in for sync(1), and lists the files in the directories that it is given.
    (tmp_path / "sync").write_text(f'#!/bin/sh\nls -- "$@" >> {tmp_path}/synced\nexit 0\n')
    (tmp_path / "sync").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    install_node(stopped_cluster, tmp_path / "root")
    assert {"host.key", "enclave.key", "counter"} <= set((tmp_path / "synced").read_text().split())


@pytest.mark.parametrize("program", ["install", "rm"])
def test_an_interrupted_installation_can_be_repeated(
    stopped_cluster: LocalCluster, tmp_path: Path, program: str
) -> None:
    if os.geteuid() != 0:
        pytest.skip("only root can give files to other users")
    source = stopped_cluster.directory / "nodes/0/enclave/counter"
    root, content = tmp_path / "root", source.read_bytes()
    # Simulates a kill within `install`, which leaves an empty copy, or before `rm`.
    truncation = f'/usr/bin/install "$@"; truncate -s 0 {root}/var/lib/*/0/enclave/counter*'
    (tmp_path / program).write_text(
        f'#!/bin/sh\ncase "$*" in *{source}*) ;; *) exec /usr/bin/{program} "$@" ;; esac\n'
        f"{truncation if program == 'install' else ''}\nexit 137\n"
    )
    (tmp_path / program).chmod(0o755)
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
        install_node(stopped_cluster, root, expected_code=137)
    install_node(stopped_cluster, root)
    [installed] = (root / "var/lib/nuvale-enclave/0/enclave").iterdir()
    assert (installed.name, installed.read_bytes(), source.exists()) == ("counter", content, False)


def test_installation_includes_the_files_of_a_recovery_plan(stopped_cluster, tmp_path):
    if os.geteuid() != 0:
        pytest.skip("only root can give files to other users")
    expected = {
        "cluster.recovery-0.snapshot.json": (0, 0o644),
        "cluster.recovery-0.loss.json": (0, 0o644),
        "cluster.recovery-0123.loss": (0, 0o644),
        "cluster.recovery-0.blocks": (NODE_USER_ID, 0o600),
    }
    for name in expected:
        (stopped_cluster.directory / name).write_text(name)
    install_node(stopped_cluster, tmp_path / "root")
    for name, owner_and_mode in expected.items():
        path = tmp_path / "root/etc/nuvale" / name
        assert path.read_text() == name
        assert (path.stat().st_uid, path.stat().st_mode & 0o777) == owner_and_mode


def test_installation_never_rolls_a_counter_back(stopped_cluster, root):
    assert not (stopped_cluster.directory / "nodes/0/enclave/counter").exists()
    install_node(stopped_cluster, root, expected_code=2)


@pytest.mark.parametrize("root", [BOTH_EXECUTABLES, ["nuvale"]], indirect=True)
def test_node_outlives_its_separate_enclave(stopped_cluster, root):
    cluster = stopped_cluster
    enclave_command = read_unit_command(root, "nuvale-enclave")
    node = cluster.start_process(0, read_unit_command(root, "nuvale-node"), **AS_NODE)
    cluster.start_process("enclave", enclave_command, **AS_ENCLAVE)
    # Node 3 stays down, so every commit needs the vote of node 0.
    cluster.start_nodes([1, 2])
    cluster.wait_until_ready([0, 1, 2])
    writer = cluster.create_client().open_stream()
    assert writer.append(b"first").position == 0

    not_ready = (503, "the enclave is not connected\n")
    for position, signal_number in enumerate([signal.SIGKILL, signal.SIGTERM], start=1):
        cluster.stop_process("enclave", signal_number)
        wait_until(lambda: cluster.request_path(0, "/readyz") == not_ready, "the node notices")
        cluster.start_process("enclave", enclave_command, **AS_ENCLAVE)
        assert writer.append(b"after a restart").position == position
        cluster.wait_until_ready([0])
    assert node.poll() is None
    assert cluster.get_status(1)["evidence"] == []


def test_key_rotation_ends_the_evidence_alert(stopped_cluster, root):
    cluster, etc_directory = stopped_cluster, root / "etc/nuvale"
    location = ["--cluster-dir", etc_directory, "--node", 0]
    location += ["--state-dir", root / "var/lib/nuvale-enclave"]

    def start_units():
        cluster.start_process("enclave", read_unit_command(root, "nuvale-enclave"), **AS_ENCLAVE)
        cluster.start_process(0, read_unit_command(root, "nuvale-node"), **AS_NODE)
        cluster.wait_until_ready(cluster.node_ids)

    cluster.start_nodes([1, 2, 3])
    start_units()
    cluster.provoke_evidence(broken_id=0, witness_id=1)
    cluster.wait_for_metric(1, ("nuvale_broken_enclave", "0"), 1)

    (root / "next.toml").write_text(run_command(BINARY, "keygen", "rotate", *location))
    cluster.change_configuration("--rekey", root / "next.toml")
    identity = ["--cluster", etc_directory, "--key", cluster.directory / "operators/0.key"]
    run_command(BINARY, "configuration", "fetch", *identity)
    cluster.stop_process(0, signal.SIGTERM)
    cluster.stop_process("enclave", signal.SIGTERM)
    run_command(BINARY, "keygen", "activate", *location)
    os.chown(etc_directory / "nodes/0/host.key", NODE_USER_ID, NODE_USER_ID)
    os.chown(etc_directory / "nodes/0/enclave.key", ENCLAVE_USER_ID, ENCLAVE_USER_ID)
    start_units()
    wait_until(lambda: cluster.get_status(1)["epoch"] == 1, "node 1 is in the new epoch")
    metrics = cluster.get_metrics(1)
    assert ("nuvale_broken_enclave", "0") not in metrics
    assert metrics["nuvale_evidence",] >= 1


def test_systemd_accepts_the_units(tmp_path):
    if not shutil.which("systemd-analyze"):
        pytest.skip("systemd is not installed")
    for path in DEPLOY_DIRECTORY.glob("systemd/*.service"):
        unit = path.read_text().replace("/usr/local/bin/nuvale", str(BINARY))
        (tmp_path / path.name).write_text(unit)
    command = ["systemd-analyze", "verify", *tmp_path.iterdir()]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    assert "nuvale" not in result.stderr
