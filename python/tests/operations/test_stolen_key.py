"""Follows docs/operate/stolen-key.md, and reads the security log."""

import base64
import json
import os
import re
import signal
import socket
import ssl
from pathlib import Path
from typing import Any

import pytest

import nuvale

from support import BINARY, REPOSITORY, LocalCluster, run_command, wait_until

SECRET = b"a confidential payment"


def read_security_log(cluster: LocalCluster, node_id: int) -> list[Any]:
    path = cluster.directory / f"nodes/{node_id}/data/security/security.jsonl"
    return list(map(json.loads, path.read_text().split("\n")[:-1])) if path.exists() else []


def wait_for_record(cluster: LocalCluster, node_id: int, **fields: Any) -> Any:
    def find_record() -> Any:
        records = read_security_log(cluster, node_id)
        return next((record for record in records if fields.items() <= record.items()), None)

    return wait_until(find_record, f"node {node_id} has logged {fields}")


def run_step(cluster: LocalCluster, index: int, operator_id: int = 0, **replacements: str) -> str:
    """Runs the runbook's block `index` for member 1, with the test's paths."""
    page = (REPOSITORY / "docs/operate/stolen-key.md").read_text()
    script = re.findall(r"```sh\n(.*?)```", page, re.DOTALL)[index]
    paths = {"/etc/nuvale": ".", "/var/lib/nuvale": "nodes", "2027-01-01": "2020-01-01", "17": "1"}
    for old, new in (paths | replacements).items():
        script = script.replace(old, new)
    variables = {"NUVALE_CLUSTER": "cluster.toml", "NUVALE_KEY": f"operators/{operator_id}.key"}
    environment = os.environ | variables | {"PATH": f"{BINARY.parent}:{os.environ['PATH']}"}
    return run_command("sh", "-ec", script, env=environment, cwd=cluster.directory)


def test_a_member_keeps_its_id_and_streams_after_a_theft(cluster: LocalCluster) -> None:
    cluster.change_configuration("--set-name", "1=DEUTDEFF")
    cluster.create_client(1).open_stream().append_many([SECRET] * 3)
    thief = cluster.create_client(1, pinned_node=3)
    assert [receipt.payload for receipt in thief.list_receipts(0)] == [SECRET] * 3
    forged = thief.open_stream().append(b"forged")

    key = run_step(cluster, 0).strip()
    wait_for_record(cluster, 3, event="key_blocked", key=key, party="member:1")
    with pytest.raises(nuvale.RefusedError, match="has blocked the key"):
        list(thief.list_receipts(0))
    assert cluster.create_client(0, pinned_node=3).open_stream().append(b"of another member")
    assert cluster.stop_process(3, signal.SIGTERM) == 0
    cluster.start_nodes([3])
    cluster.wait_until_ready([3])
    with pytest.raises(nuvale.RefusedError, match="has blocked the key"):
        list(thief.list_receipts(0))

    assert f'+ member 1 suspended_keys: {key} of "DEUTDEFF"' in run_step(cluster, 1)
    for operator_id in range(3):
        run_step(cluster, 2, operator_id)
    run_step(cluster, 3)
    append = [BINARY, "append", "--cluster", cluster.cluster_file, "--lines", "-"]
    options: Any = {"input": "late", "expected_code": 1, "expected_error": "not registered"}
    run_command(*append, "--key", cluster.get_key_file(1), **options)

    run_step(cluster, 4)
    run_step(cluster, 5)
    for operator_id in range(3):
        run_step(cluster, 2, operator_id, suspend="rekey")
    run_step(cluster, 3, suspend="rekey")
    receipt = json.loads(run_command(*append, "--key", cluster.directory / "new.key", input="own"))
    assert (receipt["member_id"], receipt["sequence"]) == (1, forged.sequence + 1)

    wait_for_record(cluster, 3, event="epoch_started", epoch=3, operator_ids=[0, 1, 2])
    records = list(map(json.loads, run_step(cluster, 6).splitlines()))
    # The log's interval can end between the query of the stream's head and the read of its entries.
    reads = [record for record in records if record["event"] == "read"]
    read = min(reads, key=lambda record: record["from_position"])
    assert (read["address"], read["from_position"]) == ("127.0.0.1", 1)
    assert read["entry_count"] >= 3
    run_step(cluster, 7)
    assert base64.b64encode(b"forged").decode() in (cluster.directory / "entries.jsonl").read_text()

    wait_for_record(cluster, 3, event="refused", key=key, name="DEUTDEFF")
    assert cluster.get_metrics(3)["nuvale_security_refusals_total", "call"] > 0
    records = [
        record for node_id in cluster.node_ids for record in read_security_log(cluster, node_id)
    ]
    assert any(record.get("action") == "submit_change" for record in records)
    assert not re.search(f"{SECRET.decode()}|{base64.b64encode(SECRET).decode()}", str(records))


def test_a_suspension_and_a_block_can_be_undone(cluster: LocalCluster) -> None:
    block = [BINARY, "block", "--cluster-dir", cluster.directory, "--node", 0]
    key = run_command(*block, "member:1").strip()
    wait_for_record(cluster, 0, event="key_blocked")
    cluster.change_configuration("--suspend", key.upper())
    with pytest.raises(nuvale.NuvaleError, match="not registered"):
        cluster.create_client(1).open_stream()
    (cluster.directory / "change.json").unlink()
    cluster.change_configuration("--resume", "member:1")
    assert run_command(*block, "--undo", key) == ""
    wait_for_record(cluster, 0, event="key_unblocked", key=key)
    cluster.wait_for_metric(0, ("nuvale_epoch",), 2)
    assert cluster.create_client(1, pinned_node=0).open_stream().append(b"entry").member_id == 1


def test_a_block_refuses_the_next_append_of_an_open_writer(cluster: LocalCluster) -> None:
    writer = cluster.create_client(1, pinned_node=0, timeout=10).open_stream()
    # The node authorizes the first request with the call, and later ones on another path.
    for _ in range(5):
        writer.append(b"before the block")
    run_command(BINARY, "block", "--cluster-dir", cluster.directory, "--node", 0, "member:1")
    wait_for_record(cluster, 0, event="key_blocked")
    with pytest.raises(nuvale.NuvaleError, match="blocked the key"):
        writer.append(b"after the block")


def test_a_blocked_key_gets_a_rejection_of_a_keyed_append(cluster: LocalCluster) -> None:
    warm_client = cluster.create_client(1, timeout=3)
    warm_client.append_once(b"before the block", "first")
    for node_id in cluster.node_ids:
        block = [BINARY, "block", "--cluster-dir", cluster.directory, "--node", node_id]
        run_command(*block, "member:1")
        wait_for_record(cluster, node_id, event="key_blocked")
        # Other nodes still answer the lookup, until all have the block.
        with pytest.raises(nuvale.RejectedError, match="blocked the key"):
            cluster.create_client(1, pinned_node=0, timeout=3).append_once(b"blocked", "second")
    for client in [warm_client, cluster.create_client(1, timeout=3)]:
        with pytest.raises(nuvale.RejectedError, match="blocked the key"):
            client.append_once(b"blocked", "second")


def test_the_log_names_peers_auditors_and_unknown_keys(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    wait_for_record(cluster, 0, event="connected", port="peer", party="node:1")
    cluster.create_client().open_stream().append_many([SECRET] * 5)
    options = ["--cluster", cluster.cluster_file, "--node", 0, "--key"]
    run_command(BINARY, "audit", *options, cluster.directory / "auditor.key")
    wait_for_record(
        cluster, 0, event="read", method="ReadBlocks", party="auditor:0", until_position=5
    )

    part = run_command(BINARY, "keygen", "member", "--id", 9, "--key", tmp_path / "unknown.key")
    run_command(BINARY, "read", *options, tmp_path / "unknown.key", expected_code=1)
    record = wait_for_record(cluster, 0, event="handshake_refused", party=None, address="127.0.0.1")
    assert record["key"] in part
    assert cluster.get_metrics(0)["nuvale_security_refusals_total", "handshake"] > 0


@pytest.mark.parametrize(
    ("role", "party_id", "key_file"),
    [("operator", 3, "operators/3.key"), ("auditor", 0, "auditor.key")],
)
def test_a_stolen_key_of_another_role_is_blocked_and_replaced(
    cluster: LocalCluster, role: str, party_id: int, key_file: str
) -> None:
    party = {"member:1": f"{role}:{party_id}", "member --id 1": f"{role} --id {party_id}"}

    def read_ledger(name: str, node_id: int, **expectations: Any) -> None:
        options = ["--cluster", cluster.cluster_file, "--node", node_id]
        run_command(BINARY, "read", *options, "--key", cluster.directory / name, **expectations)

    cluster.create_client().open_stream().append(SECRET)
    read_ledger(key_file, 3)
    key = run_step(cluster, 0, 0, **party).strip()
    wait_for_record(cluster, 3, event="key_blocked", key=key, party=f"{role}:{party_id}")
    read_ledger(key_file, 3, expected_code=1)

    run_step(cluster, 4, 0, **party)
    run_step(cluster, 5)
    for operator_id in range(3):
        run_step(cluster, 2, operator_id, suspend="rekey")
    run_step(cluster, 3, suspend="rekey")
    cluster.wait_for_metric(0, ("nuvale_epoch",), 1)
    read_ledger(key_file, 0, expected_code=1)
    read_ledger("new.key", 3)
    assert '"event":"connected"' in run_step(cluster, 6, 0, **party)


def test_each_address_of_a_busy_key_is_logged(cluster: LocalCluster, tmp_path: Path) -> None:
    identity = ["--cluster", cluster.cluster_file, "--key", cluster.get_key_file(1)]
    run_command(BINARY, "certificates", "--output-dir", tmp_path, *identity)
    context = ssl.create_default_context(cafile=tmp_path / "node-0.pem")
    context.load_cert_chain(tmp_path / "client.pem", tmp_path / "client.key.pem")
    context.set_alpn_protocols(["h2"])
    addresses = [f"127.0.{subnet}.{index}" for subnet in (1, 2) for index in range(1, 151)]
    for address in addresses:
        node_address = ("127.0.0.1", cluster.base_port + 1)
        connection = socket.create_connection(node_address, source_address=(address, 0))
        with context.wrap_socket(connection, server_hostname="nuvale") as stream:
            assert stream.recv(1)
    for address in addresses:
        wait_for_record(cluster, 0, event="connected", party="member:1", address=address)


def test_a_host_key_fetches_the_configuration_without_a_refusal(cluster: LocalCluster) -> None:
    identity = ["--cluster", cluster.cluster_file, "--key", cluster.directory / "nodes/3/host.key"]
    run_command(BINARY, "configuration", "fetch", *identity)
    for node_id in cluster.node_ids:
        assert cluster.get_metrics(node_id)["nuvale_security_refusals_total", "call"] == 0
