"""Long-lived clients follow the epoch file."""

import shutil
import signal
import sys

import nuvale

from gateway_support import Gateway
from support import BINARY, TIMEOUT_S, LocalCluster, run_command


def rotate_node_keys(cluster: LocalCluster, node_id: int) -> None:
    node_options, part = (
        ["--cluster-dir", cluster.directory, "--node", node_id],
        cluster.directory / "next.toml",
    )
    part.write_text(run_command(BINARY, "keygen", "rotate", *node_options))
    cluster.change_configuration("--rekey", part)
    (cluster.directory / "change.json").unlink()
    cluster.stop_process(node_id, signal.SIGTERM)
    run_command(BINARY, "keygen", "activate", *node_options)
    cluster.start_nodes([node_id])
    cluster.wait_until_ready(cluster.node_ids)


def test_idle_clients_survive_the_rotation_of_all_node_keys(cluster: LocalCluster) -> None:
    gateway, verifier = Gateway(cluster).start_process(), nuvale.Cluster(cluster.cluster_file)
    writer, reader = cluster.create_client(1).open_stream(), cluster.create_client(1)
    assert gateway.put_entry(0, 0, b"before").status == 200
    writer.append(b"before")

    for node_id in cluster.node_ids:
        rotate_node_keys(cluster, node_id)

    assert gateway.put_entry(0, 1, b"after").status == 200
    assert reader.get_receipt(0, 0).payload == b"before"
    assert verifier.verify_receipt(writer.append(b"after").to_json()).sequence == 1


def test_an_epoch_from_a_verified_receipt_is_saved(cluster: LocalCluster, tmp_path) -> None:
    verifier = nuvale.Cluster(shutil.copy(cluster.cluster_file, tmp_path))
    cluster.change_configuration("--revoke", "member:3")
    cluster.create_client().open_stream().append(b"of the counterparty")
    identity = ["--cluster", cluster.cluster_file, "--key", cluster.get_key_file()]
    verifier.verify_receipt(run_command(BINARY, "receipt", *identity, "--stream=0", "--sequence=0"))
    client = nuvale.Client(verifier, cluster.get_key_file(1), timeout=TIMEOUT_S)
    line = client.open_stream().append(b"own").to_json()
    assert nuvale.Cluster(tmp_path / "cluster.toml").verify_receipt(line).payload == b"own"


def test_epochs_are_saved_after_chdir(cluster: LocalCluster, tmp_path, monkeypatch) -> None:
    shutil.copy(cluster.cluster_file, tmp_path)
    monkeypatch.chdir(tmp_path)
    client = nuvale.Client(
        nuvale.Cluster("cluster.toml"), cluster.get_key_file(), timeout=TIMEOUT_S
    )
    monkeypatch.chdir(cluster.directory / "members")
    cluster.change_configuration("--revoke", "member:3")
    client.open_stream().append(b"entry")
    assert (tmp_path / "cluster.epochs.json").exists()


def test_a_failed_save_of_the_epochs_warns_once(cluster: LocalCluster, tmp_path, capfd) -> None:
    (tmp_path / "bank").mkdir()
    ledger = nuvale.Cluster(shutil.copy(cluster.cluster_file, tmp_path / "bank"))
    shutil.rmtree(tmp_path / "bank")
    writer = nuvale.Client(ledger, cluster.get_key_file(), timeout=TIMEOUT_S).open_stream()
    for member_id in 2, 3:
        cluster.change_configuration("--revoke", f"member:{member_id}")
        (cluster.directory / "change.json").unlink()
        writer.append(b"entry")
    assert capfd.readouterr().err.count("cannot save the epoch proofs") == 1


def test_a_process_without_stderr_gets_no_warning_in_its_files(cluster, tmp_path) -> None:
    (tmp_path / "bank").mkdir()
    shutil.copy(cluster.cluster_file, tmp_path / "bank")
    cluster.change_configuration("--revoke", "member:3")
    program = """if True:
        output = open("output", "w")
        assert output.fileno() == 2
        import nuvale, shutil, sys
        ledger = nuvale.Cluster("bank/cluster.toml")
        shutil.rmtree("bank")
        nuvale.Client(ledger, sys.argv[1], timeout=60).open_stream().append(b"entry")
    """
    command = [sys.executable, "-c", program, cluster.get_key_file()]
    run_command("sh", "-c", 'exec "$@" 2>&-', "sh", *command, cwd=tmp_path)
    assert (tmp_path / "output").read_text() == ""
